package io.steadytail.transport;

import java.util.Arrays;

/**
 * Lets a busy loop's messages gather for an eighth of a round trip, where round trips are slow.
 *
 * <p>A client of many nodes seldom has two messages for one of them in the same turn, and a slow
 * network is usually short of packets, not bytes. A fast network, or a quiet loop, never waits.
 */
final class FlushSpacing {
  private static final int GAPS_PER_ROUND_TRIP = 8;

  /** A shorter wait would cost more in timers than it saves in packets. */
  private static final long MIN_GAP_NANOS = 150_000;

  private static final long MAX_GAP_NANOS = 5_000_000;

  private long gapNanos;
  private long lastFlushNanos;

  /** Takes the round trips of the loop's links. The median ignores a few slow or nearby peers. */
  void onRoundTrips(long[] nanos) {
    Arrays.sort(nanos);
    long gap = nanos.length == 0 ? 0 : nanos[(nanos.length - 1) / 2] / GAPS_PER_ROUND_TRIP;
    gapNanos = gap < MIN_GAP_NANOS ? 0 : Math.min(gap, MAX_GAP_NANOS);
  }

  boolean isOn() {
    return gapNanos > 0;
  }

  /** How long a flush must wait. Zero means that it is taken to happen now. */
  long waitNanos(long nowNanos) {
    long since = nowNanos - lastFlushNanos;
    if (since >= 0 && since < gapNanos) {
      return gapNanos - since;
    }
    lastFlushNanos = nowNanos;
    return 0;
  }
}
