package io.steadytail.client.tail;

import io.steadytail.client.tail.Call.Kind;

/**
 * How long to wait for a replica, learned from single requests.
 *
 * <p>It never sees an operation's latency, which hedging shortens: learning from that would feed
 * the delay back into itself. Versions are timed apart from values, so that slow disks don't delay
 * the discovery of a frozen node.
 */
public final class Patience {
  private static final long MILLI = 1_000_000;
  private static final double STEP = 0.01;
  private static final long LEAST_LATE_NANOS = MILLI;
  private static final long MOST_LATE_NANOS = 5 * MILLI;

  // A read makes one request of each kind, so these leave at most 5% of reads late.
  private static final double VALUE_QUANTILE = 0.97;
  private static final double VERSION_QUANTILE = 0.98;

  private double valueNanos = LEAST_LATE_NANOS;
  private double versionNanos = LEAST_LATE_NANOS;

  void record(Kind kind, long latencyNanos) {
    if (kind == Kind.VALUE) {
      valueNanos = stepTowards(VALUE_QUANTILE, valueNanos, latencyNanos);
    } else {
      versionNanos = stepTowards(VERSION_QUANTILE, versionNanos, latencyNanos);
      if (8.0 * latencyNanos < versionNanos) {
        // The congestion is over, and until the estimate follows a freeze would be found late.
        versionNanos = Math.max(LEAST_LATE_NANOS, versionNanos * (1 - STEP));
      }
    }
  }

  /**
   * After this, a request is worth hedging. Slow disks raise it only so far. Slow versions mean
   * that loops are congested, maybe this one, and then looking at each request often makes that
   * worse.
   */
  public long lateNanos(Kind kind) {
    long version = Math.min((long) versionNanos, 100 * MILLI);
    long value = Math.max(version, Math.min((long) valueNanos, MOST_LATE_NANOS));
    return kind == Kind.VALUE ? value : kind == Kind.UNTIMED ? 3 * value : version;
  }

  public boolean isLate(Call call, long now) {
    return now - call.sentNanos >= lateNanos(call.kind);
  }

  /** A replica that owes a reply and sends nothing for this long is passed over. */
  public long silentNanos() {
    return lateNanos(Kind.VERSION);
  }

  /** After this much silence, all the reads that wait for it are worth hedging. */
  public long frozenNanos() {
    return 2 * silentNanos();
  }

  /** A replica that answers nothing for this long, not even from memory, is taken for dead. */
  public long deadNanos() {
    return Math.clamp(4 * (long) versionNanos, 8 * MILLI, 200 * MILLI);
  }

  /** After this, a request to a live replica is taken for lost. */
  public long lostNanos() {
    return Math.max(50 * MILLI, 2 * (long) Math.max(valueNanos, versionNanos));
  }

  /** The steps up and down cancel out where the estimate is the quantile. */
  private static double stepTowards(double quantile, double estimate, long sample) {
    double step = sample > estimate ? STEP * quantile : -STEP * (1 - quantile);
    return Math.clamp(estimate * (1 + step), LEAST_LATE_NANOS, 1000.0 * MILLI);
  }
}
