package io.steadytail.server.observe;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.latency.Histogram;
import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.Latencies;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.Resource;
import io.steadytail.scheduler.SchedulerStats;
import io.steadytail.scheduler.Wait;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a process has done in each step of the last ten minutes, for the page. Thread-safe. */
final class History {
  static final Duration STEP = Duration.ofSeconds(2);
  private static final int STEPS = 300;

  private static final List<Double> COMMAND_EDGES_MILLIS =
      Histogram.EDGES.stream().map(edge -> edge.toNanos() / 1e6).toList();
  private static final List<Double> WAIT_EDGES_MILLIS =
      IntStream.range(0, SchedulerStats.BUCKETS - 1)
          .mapToObj(bucket -> SchedulerStats.bucketLimitNanos(bucket) / 1e6)
          .toList();

  /**
   * Counts since the process started.
   *
   * @param scheduler null in a gateway
   */
  record Reading(Latencies commands, @Nullable SchedulerStats scheduler) {}

  /** What was gained since the sample before. Zeros at the end of a histogram are left out. */
  record Sample(
      long step,
      double seconds,
      Map<Kind, List<Long>> commands,
      Map<Kind, Long> failures,
      Map<Wait, List<Long>> waits,
      Map<Work, Long> bytes) {}

  /**
   * What the page is sent. It counts in steps, so no clocks need agree.
   *
   * @param life differs after a restart, when the steps begin again
   * @param step the one that is under way
   */
  record Excerpt(
      UUID life,
      long step,
      List<Double> commandEdgesMillis,
      List<Double> waitEdgesMillis,
      List<Sample> samples) {}

  private final UUID life = UUID.randomUUID();
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final long startNanos;
  private Reading last;
  private long lastNanos;

  History(Reading first, long nowNanos) {
    startNanos = nowNanos;
    last = first;
    lastNanos = nowNanos;
  }

  /** Call it at the end of each step. A second call in one step, as after a pause, does nothing. */
  synchronized void add(Reading now, long nowNanos) {
    long step = stepAt(nowNanos) - 1;
    if (step < stepAt(lastNanos)) {
      return;
    }
    var sample =
        new Sample(
            step,
            (nowNanos - lastNanos) / 1e9,
            new EnumMap<>(Kind.class),
            new EnumMap<>(Kind.class),
            new EnumMap<>(Wait.class),
            new EnumMap<>(Work.class));
    now.commands()
        .minus(last.commands())
        .asMap()
        .forEach((kind, gained) -> note(sample, kind, gained));
    if (now.scheduler() != null && last.scheduler() != null) {
      note(sample, now.scheduler(), last.scheduler());
    }
    samples.add(sample);
    samples.removeIf(old -> old.step() <= step - STEPS);
    last = now;
    lastNanos = nowNanos;
  }

  synchronized Excerpt from(long step, long nowNanos) {
    return new Excerpt(
        life,
        stepAt(nowNanos),
        COMMAND_EDGES_MILLIS,
        WAIT_EDGES_MILLIS,
        samples.stream().filter(sample -> sample.step() >= step).toList());
  }

  private long stepAt(long nanos) {
    return (nanos - startNanos) / STEP.toNanos();
  }

  private static void note(Sample sample, Kind kind, Histogram gained) {
    if (gained.count() > 0 || gained.failures() > 0) {
      sample.commands().put(kind, trimmed(gained.counts()));
      sample.failures().put(kind, gained.failures());
    }
  }

  private static void note(Sample sample, SchedulerStats now, SchedulerStats before) {
    for (Wait wait : List.of(Wait.CLIENT_TAIL, Wait.DISK_READ)) {
      List<Long> gained =
          IntStream.range(0, SchedulerStats.BUCKETS)
              .mapToObj(bucket -> count(now, wait, bucket) - count(before, wait, bucket))
              .toList();
      sample.waits().put(wait, trimmed(gained));
    }
    for (Work work : now.work().keySet()) {
      sample.bytes().put(work, bytes(now, work) - bytes(before, work));
    }
  }

  private static long count(SchedulerStats stats, Wait wait, int bucket) {
    return requireNonNull(stats.waits().get(wait)).get(bucket);
  }

  private static long bytes(SchedulerStats stats, Work work) {
    Map<Resource, Long> used = requireNonNull(stats.work().get(work)).used();
    return Math.max(
        used.getOrDefault(Resource.READ_BYTES, 0L) + used.getOrDefault(Resource.WRITE_BYTES, 0L),
        used.getOrDefault(Resource.NETWORK_BYTES, 0L));
  }

  private static List<Long> trimmed(List<Long> counts) {
    int end = counts.size();
    while (end > 0 && counts.get(end - 1) == 0) {
      end--;
    }
    return List.copyOf(counts.subList(0, end));
  }
}
