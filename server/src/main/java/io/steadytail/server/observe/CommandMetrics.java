package io.steadytail.server.observe;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.steadytail.client.latency.Histogram;
import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.Latencies;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The latencies at a process's Redis ports, as Prometheus metrics. */
final class CommandMetrics {
  private static final List<Double> EDGES_SECONDS =
      Stream.concat(
              Histogram.EDGES.stream().map(edge -> edge.toNanos() / 1e9),
              Stream.of(Double.POSITIVE_INFINITY))
          .toList();

  private CommandMetrics() {}

  static MetricSnapshots of(Latencies latencies) {
    HistogramSnapshot.Builder seconds =
        HistogramSnapshot.builder()
            .name(Snapshots.PREFIX + "command_seconds")
            .help("From a command's arrival until its reply is written");
    Map<Kind, Long> failures = new EnumMap<>(Kind.class);
    latencies
        .asMap()
        .forEach(
            (kind, histogram) -> {
              failures.put(kind, histogram.failures());
              seconds.dataPoint(
                  HistogramDataPointSnapshot.builder()
                      .labels(Labels.of("kind", Snapshots.word(kind)))
                      .classicHistogramBuckets(
                          ClassicHistogramBuckets.of(EDGES_SECONDS, histogram.counts()))
                      .sum(histogram.sumNanos() / 1e9)
                      .build());
            });
    var all = new Snapshots();
    all.add(seconds.build());
    all.counter(
        "command_failures",
        "Commands that were refused or uncertain",
        Snapshots.by("kind", failures));
    return all.build();
  }
}
