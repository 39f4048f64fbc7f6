package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerStats.Event;
import java.util.Arrays;
import java.util.List;

/** What happened in a stretch of time, on one shard or on all. Tallies add up. */
final class Tally {
  static final List<Work> WORKS = List.of(Work.values());

  private static final int USED = Event.values().length;
  private static final int STALLED = USED + WORKS.size() * Resource.ALL.size();
  private static final int BLOCKED = STALLED + Direction.values().length;
  private static final int WAITS = BLOCKED + Direction.values().length;
  private static final int SLOW = WAITS + Wait.ALL.size();
  private static final int NANOS = SLOW + Wait.ALL.size();
  private static final int BUCKETS = NANOS + Wait.ALL.size();

  private final long[] sums = new long[BUCKETS + Wait.ALL.size() * SchedulerStats.BUCKETS];
  private final long[] shortestNanos = new long[Wait.ALL.size()];

  Tally() {
    clear();
  }

  void count(Event event) {
    sums[event.ordinal()]++;
  }

  long counted(Event event) {
    return sums[event.ordinal()];
  }

  void use(Work work, Resource resource, long amount) {
    sums[usedAt(work, resource)] += amount;
  }

  long used(Work work, Resource resource) {
    return sums[usedAt(work, resource)];
  }

  long usedInBackground(Resource resource) {
    long sum = 0;
    for (int work = 1; work < WORKS.size(); work++) {
      sum += used(WORKS.get(work), resource);
    }
    return sum;
  }

  long usedInAll(Resource resource) {
    return used(Work.FOREGROUND, resource) + usedInBackground(resource);
  }

  void waited(Wait wait, long nanos, boolean slow) {
    int at = wait.ordinal();
    sums[WAITS + at]++;
    sums[NANOS + at] += nanos;
    sums[SLOW + at] += slow ? 1 : 0;
    sums[BUCKETS + at * SchedulerStats.BUCKETS + SchedulerStats.bucketOf(nanos)]++;
    shortestNanos[at] = Math.min(shortestNanos[at], nanos);
  }

  long waits(Wait wait) {
    return sums[WAITS + wait.ordinal()];
  }

  double meanNanos(Wait wait) {
    return (double) sums[NANOS + wait.ordinal()] / Math.max(1, waits(wait));
  }

  long slowWaits(Wait wait) {
    return sums[SLOW + wait.ordinal()];
  }

  long shortestNanos(Wait wait) {
    return shortestNanos[wait.ordinal()];
  }

  List<Long> buckets(Wait wait) {
    int from = BUCKETS + wait.ordinal() * SchedulerStats.BUCKETS;
    return Arrays.stream(sums, from, from + SchedulerStats.BUCKETS).boxed().toList();
  }

  /** Notes that a tick found this direction stalled, and whether for long. */
  void stalled(Direction direction, boolean blocked) {
    sums[STALLED + direction.ordinal()]++;
    sums[BLOCKED + direction.ordinal()] += blocked ? 1 : 0;
  }

  boolean hasStalled(Direction direction) {
    return sums[STALLED + direction.ordinal()] > 0;
  }

  /** For how much of the time a direction was blocked. Each tick leaves one sample of loop lag. */
  double blockedShare(Direction direction) {
    return (double) sums[BLOCKED + direction.ordinal()] / Math.max(1, waits(Wait.LOOP_LAG));
  }

  void add(Tally other) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += other.sums[i];
    }
    for (int i = 0; i < shortestNanos.length; i++) {
      shortestNanos[i] = Math.min(shortestNanos[i], other.shortestNanos[i]);
    }
  }

  void clear() {
    Arrays.fill(sums, 0);
    Arrays.fill(shortestNanos, Long.MAX_VALUE);
  }

  private static int usedAt(Work work, Resource resource) {
    return USED + work.ordinal() * Resource.ALL.size() + resource.ordinal();
  }
}
