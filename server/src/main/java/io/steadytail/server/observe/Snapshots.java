package io.steadytail.server.observe;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Collects figures as Prometheus metrics. */
final class Snapshots {
  static final String PREFIX = "steadytail_";

  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  void gauge(String name, String help, Map<Labels, Number> points) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    points.forEach(
        (at, n) -> gauge.dataPoint(new GaugeDataPointSnapshot(n.doubleValue(), at, null)));
    all.metricSnapshot(gauge.build());
  }

  void counter(String name, String help, Map<Labels, Number> points) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    points.forEach(
        (at, n) -> counter.dataPoint(new CounterDataPointSnapshot(n.doubleValue(), at, null, 0)));
    all.metricSnapshot(counter.build());
  }

  void add(MetricSnapshot metric) {
    all.metricSnapshot(metric);
  }

  MetricSnapshots build() {
    return all.build();
  }

  static Map<Labels, Number> one(long value) {
    return Map.of(Labels.EMPTY, value);
  }

  static Map<Labels, Number> by(String label, Map<? extends Enum<?>, ? extends Number> all) {
    Map<Labels, Number> points = new HashMap<>();
    all.forEach((constant, value) -> points.put(Labels.of(label, word(constant)), value));
    return points;
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
