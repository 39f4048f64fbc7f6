package io.steadytail.scheduler;

/**
 * Spreads one shard's compaction out while its loop is busy.
 *
 * <p>The budget for CPU is the node's, but shards compact one at a time, and a tenth of four loops
 * is nearly half of one. A busy loop would fall behind for the whole round. A pause never takes
 * compaction below its floor, and there is none at full urgency.
 */
final class CompactionPause {
  private static final double LEAST_SHARE = 0.07;

  /** A loop whose timers run this late pauses for as long as the slice took. */
  private static final double LATE_NANOS_PER_SLICE = 25_000;

  /** A slice that took long was probably preempted. */
  private static final long LONGEST_NANOS = 5_000_000;

  private long lateNanos;
  private long fromNanos;
  private long lengthNanos;

  /** How late a timer runs is about how long the loop's turns are. */
  void onTimer(long lateByNanos) {
    lateNanos += (Math.max(0, lateByNanos) - lateNanos) / 8;
  }

  void afterSlice(long sliceNanos, double urgency, long nowNanos) {
    double share = LEAST_SHARE + (1 - LEAST_SHARE) * urgency * urgency * urgency;
    double slices = Math.min((double) lateNanos / LATE_NANOS_PER_SLICE, 1 / share - 1);
    fromNanos = nowNanos;
    lengthNanos = Math.min(LONGEST_NANOS, (long) (slices * (double) sliceNanos));
  }

  /** Zero once it is over. */
  long leftNanos(long nowNanos) {
    return Math.clamp(lengthNanos - (nowNanos - fromNanos), 0, lengthNanos);
  }
}
