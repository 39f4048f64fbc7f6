package io.steadytail.client.latency;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/**
 * A snapshot of the histogram of every kind of command. Subtract an earlier one for an interval.
 */
public record Latencies(Map<Kind, Histogram> asMap) {
  public static final Latencies NONE = of(kind -> Histogram.EMPTY);

  private static final String SECONDS = "steadytail_command_seconds";
  private static final String FAILURES = "steadytail_command_failures_total";

  static Latencies of(Function<Kind, Histogram> histograms) {
    Map<Kind, Histogram> map = new EnumMap<>(Kind.class);
    for (Kind kind : Kind.values()) {
      map.put(kind, histograms.apply(kind));
    }
    return new Latencies(Collections.unmodifiableMap(map));
  }

  public Histogram get(Kind kind) {
    return asMap.getOrDefault(kind, Histogram.EMPTY);
  }

  public Latencies plus(Latencies other) {
    return of(kind -> get(kind).plus(other.get(kind), 1));
  }

  public Latencies minus(Latencies earlier) {
    return of(kind -> get(kind).plus(earlier.get(kind), -1));
  }

  /** In Prometheus's text format, under the names that nodes and gateways use. */
  public String toPrometheus() {
    var seconds = new StringBuilder("# TYPE " + SECONDS + " histogram\n");
    var failures = new StringBuilder("# TYPE " + FAILURES + " counter\n");
    asMap.forEach(
        (kind, histogram) -> {
          String label = "{kind=\"" + kind.name().toLowerCase(Locale.ROOT) + "\"";
          long within = 0;
          for (int i = 0; i < Histogram.BUCKETS; i++) {
            within += histogram.counts().get(i);
            String edge = i == Histogram.BUCKETS - 1 ? "+Inf" : "" + Histogram.EDGES_NANOS[i] / 1e9;
            seconds.append(SECONDS + "_bucket" + label + ",le=\"" + edge + "\"} " + within + "\n");
          }
          seconds.append(SECONDS + "_count" + label + "} " + within + "\n");
          seconds.append(SECONDS + "_sum" + label + "} " + histogram.sumNanos() / 1e9 + "\n");
          failures.append(FAILURES + label + "} " + histogram.failures() + "\n");
        });
    return seconds.append(failures).toString();
  }
}
