package io.steadytail.client.tail;

/**
 * How long one kind of request takes at one replica. It jumps to a peak at once, and forgets it
 * with each better reply and with time, so that a replica that was passed over is tried again.
 */
final class LatencyEstimate {
  private static final double SAMPLE_WEIGHT = 0.1;
  private static final double DECAY_NANOS = 500e6;
  private static final long DECAY_STEP_NANOS = 2_000_000;

  /**
   * A replica is held to a peak for this many times its length. Any longer, and the reads that a
   * short stall sends elsewhere would churn the other replicas' caches.
   */
  private static final double GRUDGE = 4;

  private static final double ORDINARY_NANOS = 1e6;

  /** A longer wait says no more, and would take longer to forget. */
  private static final long LONGEST_SAMPLE_NANOS = 200_000_000;

  private double peakNanos;
  private long decayedAtNanos;

  LatencyEstimate(long now) {
    decayedAtNanos = now;
  }

  void record(long latencyNanos, long now) {
    raise(latencyNanos, now);
    long sample = Math.min(latencyNanos, LONGEST_SAMPLE_NANOS);
    peakNanos += SAMPLE_WEIGHT * (sample - peakNanos);
  }

  /** Takes in a wait that has not ended, or one that the replica predicts. */
  void raise(long atLeastNanos, long now) {
    decay(now);
    peakNanos = Math.max(peakNanos, (double) Math.min(atLeastNanos, LONGEST_SAMPLE_NANOS));
  }

  double peakNanos(long now) {
    decay(now);
    return peakNanos;
  }

  private void decay(long now) {
    long elapsed = now - decayedAtNanos;
    if (elapsed >= DECAY_STEP_NANOS) {
      double kept = 1 / (1 + elapsed / DECAY_NANOS);
      peakNanos =
          kept * Math.max(Math.min(peakNanos, ORDINARY_NANOS), peakNanos - elapsed / GRUDGE);
      decayedAtNanos = now;
    }
  }
}
