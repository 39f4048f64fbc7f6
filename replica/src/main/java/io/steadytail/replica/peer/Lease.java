package io.steadytail.replica.peer;

import io.steadytail.core.Loop;

/**
 * The moment until which a node may vote (R13), by two clocks. Whichever gets there first ends it,
 * since either may miss the time for which a machine was suspended, and the wall clock may be set
 * back.
 *
 * @param mapIsConfirmed since this process began, most nodes have shown that they had no newer map
 */
public record Lease(long endBootNanos, long endWallMillis, boolean mapIsConfirmed) {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** One that has ended by any wall clock. */
  public static final Lease NONE = new Lease(0, Long.MIN_VALUE / 2, false);

  public static Lease endingNow(Loop loop) {
    return new Lease(loop.bootNanos(), loop.wallMillis(), false);
  }

  public Lease longerBy(long millis) {
    return new Lease(
        endBootNanos + millis * NANOS_PER_MILLI, endWallMillis + millis, mapIsConfirmed);
  }

  public Lease withMapConfirmed() {
    return new Lease(endBootNanos, endWallMillis, true);
  }

  /** Zero once it has ended. */
  public long millisLeft(Loop loop) {
    long byBoot = (endBootNanos - loop.bootNanos()) / NANOS_PER_MILLI;
    return Math.max(0, Math.min(byBoot, endWallMillis - loop.wallMillis()));
  }
}
