package io.steadytail.client.tail;

import io.steadytail.client.tail.Call.Kind;

/**
 * How long to wait for a replica: one estimate, and the thresholds that follow from it.
 *
 * <p>It learns from single requests. An operation's latency, which hedging shortens, would feed the
 * delay back into itself. Waits for a disk are left out, so that slow disks don't delay the
 * discovery of a frozen node.
 */
public final class Patience {
  private static final long MILLI = 1_000_000;
  private static final long LEAST_LATE_NANOS = MILLI;
  private static final long MOST_LATE_NANOS = 100 * MILLI;
  private static final long LEAST_DEAD_NANOS = 8 * MILLI;
  private static final long LEAST_LOST_NANOS = 50 * MILLI;

  /** A read makes up to two requests, so this leaves at most 4% of reads late. */
  private static final double QUANTILE = 0.98;

  private static final double STEP = 0.02;

  private double lateNanos = LEAST_LATE_NANOS;
  private long roundNanos;

  /** The steps up and down cancel out where the estimate is the quantile. */
  void record(long latencyNanos) {
    double step = latencyNanos > lateNanos ? QUANTILE : QUANTILE - 1;
    // Far below it, the congestion is over. Until the estimate follows, a freeze is found late.
    step = 8.0 * latencyNanos < lateNanos ? -1 : step;
    lateNanos = Math.clamp(lateNanos * (1 + STEP * step), LEAST_LATE_NANOS, MOST_LATE_NANOS);
  }

  public void recordRound(long tookNanos) {
    roundNanos += (tookNanos - roundNanos) / 8;
  }

  /** How long proposers have lately taken over a conditional request. */
  public long roundNanos() {
    return roundNanos;
  }

  /** After this, a request is worth hedging, and a replica that sent nothing is passed over. */
  public long lateNanos() {
    return (long) lateNanos;
  }

  public long lateNanos(Kind kind) {
    return kind == Kind.UNTIMED ? deadNanos() / 2 : lateNanos();
  }

  /** Whether a reply is later than its replica's disk explains. */
  public boolean isLate(Call call, long now) {
    return now - call.sentNanos >= lateNanos(call.kind) + call.graceNanos;
  }

  /** After this much silence, all the reads that wait for a replica are worth hedging. */
  public long frozenNanos() {
    return 2 * lateNanos();
  }

  /** A replica that answers nothing for this long, not even from memory, is taken for dead. */
  public long deadNanos() {
    return Math.clamp(4 * lateNanos(), LEAST_DEAD_NANOS, 2 * MOST_LATE_NANOS);
  }

  /** After this, a request to a live replica is taken for lost. */
  public long lostNanos() {
    return Math.max(LEAST_LOST_NANOS, 8 * lateNanos());
  }
}
