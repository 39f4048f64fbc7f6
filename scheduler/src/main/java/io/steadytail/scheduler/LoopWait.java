package io.steadytail.scheduler;

/**
 * What a request should expect to wait for a loop: how late it runs, or what its load leads to.
 *
 * <p>Clients steer by it. Lateness alone would tell them of a queue only once it has formed, and
 * they would come back as soon as it had gone. See journal/hot-loops.md.
 */
final class LoopWait {
  /** The work that arrives in one lump, which a loop that is half busy makes requests wait for. */
  private static final double LUMP_NANOS = 250_000;

  /** Past this, lateness says more. */
  private static final double MOST_BUSY_SHARE = 0.9;

  /** All clients move their requests at once, so with a shorter memory the load would swing. */
  private static final double MEMORY_NANOS = 150_000_000;

  private long lagNanos;
  private double busyShare;

  void record(long lateNanos, long workedNanos, long elapsedNanos) {
    // A single pause is over by the time it is seen, so it counts for little.
    lagNanos += (Math.min(lateNanos, 2 * lagNanos + ShardPacer.TICK_NANOS / 5) - lagNanos) / 2;
    if (elapsedNanos > 0) {
      double share = Math.clamp((double) workedNanos / elapsedNanos, 0, 1);
      busyShare += (share - busyShare) * Math.min(1, elapsedNanos / MEMORY_NANOS);
    }
  }

  void onIdle() {
    lagNanos = 0;
    busyShare = 0;
  }

  long nanos() {
    double busy = Math.min(busyShare, MOST_BUSY_SHARE);
    return Math.max(lagNanos, (long) (LUMP_NANOS * busy / (1 - busy)));
  }
}
