package io.steadytail.transport;

/**
 * The gap between a loop's flushes that its rate of calls is worth.
 *
 * <p>Any busy loop may wait 0.4 ms. One near its limit waits up to twice that if its packets would
 * still be small, so that more links don't make more packets for each call.
 */
final class LoadPace {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long WINDOW_NANOS = 10_000_000;

  /** So the gap begins at 10,000 calls a second. */
  private static final long NANOS_PER_CALL_A_SECOND = 15;

  private static final long USUAL_GAP_NANOS = 400_000;

  /** So the gap passes the usual one at 50,000 calls a second. */
  private static final long MOST_NANOS_PER_CALL_A_SECOND = 8;

  private static final long CALLS_PER_FULL_PACKET = 20;

  static final long MAX_GAP_NANOS = 800_000;

  private long windowStartNanos;
  private long calls;
  private long perSecond;

  void onCall() {
    calls++;
  }

  /** Whether there have been calls lately. */
  boolean isOn() {
    return calls > 0 || perSecond > 0;
  }

  void measure(long nowNanos) {
    long window = nowNanos - windowStartNanos;
    if (window >= WINDOW_NANOS || window < 0) {
      perSecond = Math.max(0, calls * SECOND_NANOS / window);
      windowStartNanos = nowNanos;
      calls = 0;
    }
  }

  /** The wait after a flush of so many packets. */
  long gapNanos(int packets) {
    long toFill = nanosFor(CALLS_PER_FULL_PACKET * packets);
    return Math.max(
        Math.min(perSecond * NANOS_PER_CALL_A_SECOND, USUAL_GAP_NANOS),
        Math.min(perSecond * MOST_NANOS_PER_CALL_A_SECOND, toFill));
  }

  /** About how long it takes for so many calls to come. */
  long nanosFor(long count) {
    return count * SECOND_NANOS / Math.max(1, perSecond);
  }
}
