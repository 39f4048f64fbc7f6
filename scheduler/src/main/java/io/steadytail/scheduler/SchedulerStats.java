package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import java.util.List;
import java.util.Map;

/**
 * What a node's scheduler is doing. Counts run from the node's start.
 *
 * @param explanation what is held back and why, for people
 * @param ceilings how much of each resource background work may use in a second now
 * @param limits what the disk has been found to sustain in a second; absent until one is met
 * @param waits how many fell in each bucket: see {@link #bucketLimitNanos}
 */
public record SchedulerStats(
    Shedding shedding,
    String explanation,
    Map<Work, WorkStats> work,
    Map<Resource, Long> ceilings,
    Map<Resource, Long> limits,
    Map<Event, Long> events,
    Map<Wait, List<Long>> waits) {
  public static final int BUCKETS = 28;
  private static final int FIRST_BUCKET_SHIFT = 16;

  /** What is counted. */
  public enum Event {
    SLICES_AT_FLOOR,
    SLICES_ABOVE_FLOOR,
    HEDGES_ADMITTED,
    HEDGES_DROPPED,
    WRITES_REFUSED,
    READS_REFUSED,
    /** Times that foreground latency lowered the ceiling. */
    BACKOFFS
  }

  /**
   * One kind of work.
   *
   * @param used measured, except for network bytes, which are the slices' own estimates
   */
  public record WorkStats(double urgency, int waitingSlices, Map<Resource, Long> used) {}

  public long count(Event event) {
    return events.getOrDefault(event, 0L);
  }

  /** Where a bucket of {@link #waits} ends, in steps of half an octave. The last has no end. */
  public static long bucketLimitNanos(int bucket) {
    return (3L + bucket % 2) << (FIRST_BUCKET_SHIFT - 1 + bucket / 2);
  }

  static int bucketOf(long nanos) {
    long floored = Math.max(nanos, 1L << FIRST_BUCKET_SHIFT);
    int octave = 63 - Long.numberOfLeadingZeros(floored);
    int upperHalf = (int) (floored >> (octave - 1)) & 1;
    return Math.min(BUCKETS - 1, 2 * (octave - FIRST_BUCKET_SHIFT) + upperHalf);
  }
}
