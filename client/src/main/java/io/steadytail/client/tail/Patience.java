package io.steadytail.client.tail;

/**
 * How long to wait for a replica, learned from single requests for values.
 *
 * <p>It never sees an operation's latency, which hedging shortens: learning from that would feed
 * the delay back into itself.
 */
public final class Patience {
  private static final long MILLI = 1_000_000;

  /** A read makes two requests, so this leaves about 5% of reads late. */
  private static final double QUANTILE = 0.97;

  private static final double STEP = 0.01;
  private static final long LEAST_LATE_NANOS = MILLI;
  private static final long MOST_LATE_NANOS = 5 * MILLI;

  private double quantileNanos = LEAST_LATE_NANOS;

  /** Moves the estimate by steps that cancel out at the quantile. */
  void record(long latencyNanos) {
    double step = latencyNanos > quantileNanos ? STEP * QUANTILE : -STEP * (1 - QUANTILE);
    quantileNanos = Math.clamp(quantileNanos * (1 + step), LEAST_LATE_NANOS, 1000.0 * MILLI);
  }

  /** After this, a request is worth hedging, and a replica that has sent nothing is passed over. */
  public long lateNanos() {
    return Math.min((long) quantileNanos, MOST_LATE_NANOS);
  }

  /** A replica that answers nothing for this long, not even from memory, is taken for dead. */
  public long deadNanos() {
    return Math.clamp(4 * (long) quantileNanos, 8 * MILLI, 100 * MILLI);
  }

  /** After this, a request to a live replica is taken for lost. */
  public long lostNanos() {
    return Math.max(50 * MILLI, 2 * (long) quantileNanos);
  }
}
