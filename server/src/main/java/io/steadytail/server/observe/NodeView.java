package io.steadytail.server.observe;

import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.scheduler.SchedulerStats;
import io.steadytail.server.node.NodeReport;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's figures with its shards added up, as {@code /stats} shows them.
 *
 * @param unready why the node should not be counted on, or null
 * @param behind how many partitions are at each stage short of whole
 * @param alone how many whole partitions have no other member to vote with
 * @param waitBucketsNanos where the buckets of the scheduler's histograms end
 */
record NodeView(
    String name,
    @Nullable String unready,
    long mapVersion,
    long leaseMillis,
    int whole,
    Map<Stage, Integer> behind,
    int notVoting,
    int alone,
    Trouble sickness,
    long missingKeys,
    Map<String, Long> feedLagMillis,
    Map<ReplicaCounters.Event, Long> replica,
    List<EngineStats> engines,
    SchedulerStats scheduler,
    List<Long> waitBucketsNanos) {

  static NodeView of(NodeReport report) {
    List<ShardStatus> shards = report.shards().stream().map(NodeReport.Shard::status).toList();
    List<Behind> lagging = shards.stream().flatMap(shard -> shard.behind().stream()).toList();
    Map<Stage, Integer> behind = new EnumMap<>(Stage.class);
    EnumSet.allOf(Stage.class).forEach(stage -> behind.put(stage, 0));
    lagging.forEach(partition -> behind.merge(partition.stage(), 1, Integer::sum));
    Map<ReplicaCounters.Event, Long> events = new EnumMap<>(ReplicaCounters.Event.class);
    shards.forEach(s -> s.counters().toMap().forEach((e, n) -> events.merge(e, n, Long::sum)));
    // A move takes no vote away, so it doesn't make the node unready.
    List<Behind> owed = lagging.stream().filter(p -> !p.stage().takesNoVote()).toList();
    Trouble sickness = ShardStatus.sickness(shards);
    int alone = shards.stream().mapToInt(ShardStatus::alone).sum();
    return new NodeView(
        report.name(),
        unready(report, sickness, owed, alone),
        report.map() == null ? 0 : report.map().version(),
        report.leaseMillis(),
        shards.stream().mapToInt(ShardStatus::whole).sum(),
        behind,
        (int) owed.stream().filter(partition -> !partition.voting()).count(),
        alone,
        sickness,
        lagging.stream().mapToLong(Behind::missingKeys).sum(),
        ShardStatus.feedLagMillis(shards),
        events,
        report.shards().stream().map(NodeReport.Shard::engine).toList(),
        report.scheduler(),
        IntStream.range(0, SchedulerStats.BUCKETS)
            .mapToObj(SchedulerStats::bucketLimitNanos)
            .toList());
  }

  /** Ready means whole and serving, so a rolling restart that waits for it strands no key. */
  private static @Nullable String unready(
      NodeReport report, Trouble sickness, List<Behind> owed, int alone) {
    Member self = report.map() == null ? null : report.map().member(report.id());
    if (self == null) {
      return "not in a cluster yet";
    }
    if (report.shards().size() < self.shards()) {
      return "opening its data";
    }
    if (report.leaseMillis() == 0) {
      return "no lease: it has yet to hear from most of the cluster";
    }
    if (sickness != Trouble.NONE) {
      return "can't store: its " + sickness.describe();
    }
    if (!owed.isEmpty()) {
      return owed.size() + " partitions are not whole yet";
    }
    if (alone > 0) {
      return alone + " partitions have no second node to serve with";
    }
    return report.warming() ? "warming up" : null;
  }
}
