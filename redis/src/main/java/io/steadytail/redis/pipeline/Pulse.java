package io.steadytail.redis.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Notices that a loop has stood still, as when its process is paused. An idle loop also sleeps, so
 * only a timer can tell.
 */
public final class Pulse {
  /** How often its loop must call {@link #beat}. */
  public static final long BEAT_NANOS = MILLISECONDS.toNanos(25);

  /** A longer gap between two beats is a standstill. */
  static final long STANDSTILL_NANOS = MILLISECONDS.toNanos(250);

  /** Time for the connections that were made during a standstill to be accepted. */
  private static final long ACCEPT_NANOS = MILLISECONDS.toNanos(1000);

  private final LongSupplier clock;
  private volatile long beatNanos;

  // The longest standstill that connections may still be arriving from.
  private long stillNanos;
  private long resumedNanos;

  /** Any thread may read the clock. */
  public Pulse(LongSupplier clock) {
    this.clock = clock;
    beatNanos = clock.getAsLong();
    resumedNanos = beatNanos;
  }

  /** {@code onStandstill} hears the length of one, before other threads can see that it is over. */
  public void beat(LongConsumer onStandstill) {
    long now = nowNanos();
    long gapNanos = now - beatNanos;
    if (now - resumedNanos > ACCEPT_NANOS + gapNanos) {
      stillNanos = 0;
    }
    if (gapNanos > STANDSTILL_NANOS) {
      stillNanos = Math.max(stillNanos, gapNanos);
      resumedNanos = now;
      onStandstill.accept(gapNanos);
    }
    beatNanos = now;
  }

  /** The length of the standstill that a connection may have met on its way here, or zero. */
  public long metByNewcomerNanos(long ageNanos) {
    return ageNanos > nowNanos() - resumedNanos ? stillNanos : 0;
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  long beatNanos() {
    return beatNanos;
  }
}
