package io.steadytail.server.observe;

import static io.steadytail.server.observe.Snapshots.by;
import static io.steadytail.server.observe.Snapshots.one;
import static io.steadytail.server.observe.Snapshots.word;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Trouble;
import io.steadytail.scheduler.Resource;
import io.steadytail.scheduler.SchedulerStats;
import io.steadytail.server.node.NodeReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** A node's report as Prometheus metrics. docs/reference/metrics.md lists them. */
final class NodeMetrics {
  private final NodeView node;
  private final Snapshots all = new Snapshots();

  private NodeMetrics(NodeView node) {
    this.node = node;
  }

  static MetricSnapshots of(NodeReport report) {
    NodeMetrics metrics = new NodeMetrics(NodeView.of(report));
    metrics.addReplicas();
    metrics.addEngine();
    metrics.addScheduler(report.scheduler());
    return metrics.all.build();
  }

  private void addReplicas() {
    all.gauge(
        "ready",
        "1 if every partition here is whole and served",
        one(node.unready() == null ? 1 : 0));
    all.gauge("map_version", "The newest map that this node has", one(node.mapVersion()));
    all.gauge(
        "lease_seconds",
        "For how long it may vote, unless most nodes renew its lease",
        one(node.leaseMillis() / 1000));
    Map<Labels, Number> partitions = by("stage", node.behind());
    partitions.put(Labels.of("stage", "whole"), node.whole());
    all.gauge("partitions", "Partitions here, by what they are doing", partitions);
    all.gauge("partitions_not_voting", "Partitions that abstain here", one(node.notVoting()));
    all.gauge("partitions_alone", "Partitions with no second node in reach", one(node.alone()));
    all.gauge(
        "cannot_store", "1 while it steps aside", one(node.sickness() == Trouble.NONE ? 0 : 1));
    all.gauge("missing_keys", "Values that catch-up has yet to fetch", one(node.missingKeys()));
    Map<Labels, Number> lags = new HashMap<>();
    node.feedLagMillis().forEach((name, lag) -> lags.put(Labels.of("consumer", name), lag / 1e3));
    all.gauge("feed_lag_seconds", "How far behind each named consumer is here", lags);
    all.counter("replica_events", "What the replicas have done", by("event", node.replica()));
  }

  private void addEngine() {
    all.gauge("values", "Values held", sum(EngineStats::values));
    all.gauge("tombstones", "Tombstones held", sum(EngineStats::tombstones));
    all.gauge("live_bytes", "Keys and values held", sum(EngineStats::liveBytes));
    all.gauge("disk_bytes", "All files", sum(EngineStats::diskBytes));
    all.gauge("garbage_bytes", "Log that cleaning owes", sum(EngineStats::garbageBytes));
    all.gauge("runs", "Index runs", sum(EngineStats::runs));
    all.gauge("index_bytes", "Memory used by the index", sum(EngineStats::indexBytes));
    double fullest = node.engines().stream().mapToDouble(EngineStats::indexShare).max().orElse(0);
    all.gauge("index_share", "How full the memory for keys is", Map.of(Labels.EMPTY, fullest));
    all.gauge("disk_full", "Shards that are out of disk space", sum(e -> e.diskFull() ? 1 : 0));
    all.counter("ingested_bytes", "Keys and values accepted", sum(EngineStats::ingestedBytes));
    all.counter("written_bytes", "Everything written to the disk", sum(EngineStats::writtenBytes));
    all.counter("cache_hits", "Values found in the cache", sum(EngineStats::cacheHits));
    all.counter("cache_misses", "Values asked of the disk", sum(EngineStats::valueReads));
    all.counter(
        "damaged_values", "Values that failed their checksum", sum(EngineStats::damagedValues));
    all.counter("disk_errors", "Disk operations that failed", sum(EngineStats::diskErrors));
  }

  private void addScheduler(SchedulerStats stats) {
    all.gauge(
        "shedding",
        "0 nothing, 1 background work above its floor, 2 hedges, 3 writes, 4 reads",
        one(stats.shedding().ordinal()));
    all.gauge("urgency", "How pressing work is, from 0 to 1", byWork(stats, w -> w.urgency()));
    all.gauge(
        "ceiling", "What background work may use in a second", by("resource", stats.ceilings()));
    all.gauge("device_limit", "What the disk sustains in a second", by("resource", stats.limits()));
    all.counter("scheduler_events", "What the scheduler has decided", by("event", stats.events()));
    for (Resource resource : Resource.values()) {
      boolean cpu = resource == Resource.CPU_NANOS;
      all.counter(
          "work_" + (cpu ? "cpu_seconds" : word(resource)),
          "Used by each kind of work",
          byWork(stats, work -> work.used().getOrDefault(resource, 0L) / (cpu ? 1e9 : 1)));
    }
    stats.waits().forEach((wait, counts) -> histogram(word(wait) + "_seconds", counts));
  }

  private void histogram(String name, List<Long> counts) {
    List<Double> limits = new ArrayList<>();
    node.waitBucketsNanos().forEach(nanos -> limits.add(nanos / 1e9));
    limits.set(limits.size() - 1, Double.POSITIVE_INFINITY);
    HistogramDataPointSnapshot point =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(ClassicHistogramBuckets.of(limits, counts))
            .build();
    all.add(
        HistogramSnapshot.builder()
            .name(Snapshots.PREFIX + name)
            .help("A foreground wait that the scheduler watches")
            .dataPoint(point)
            .build());
  }

  private Map<Labels, Number> sum(ToLongFunction<EngineStats> figure) {
    return one(node.engines().stream().mapToLong(figure).sum());
  }

  private static Map<Labels, Number> byWork(
      SchedulerStats stats, Function<SchedulerStats.WorkStats, Number> figure) {
    Map<Work, Number> figures = new HashMap<>();
    stats.work().forEach((work, its) -> figures.put(work, figure.apply(its)));
    return by("work", figures);
  }
}
