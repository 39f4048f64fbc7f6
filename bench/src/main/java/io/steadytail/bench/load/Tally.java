package io.steadytail.bench.load;

import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Collects the outcomes of the requests that were due in one second. Thread-safe. */
final class Tally {
  private static final Kind[] KINDS = Kind.values();

  private final LongAdder[] begun = new LongAdder[KINDS.length];

  /** For each kind, a histogram for each thread, so that the client's loops share no memory. */
  private final List<Map<Thread, AtomicHistogram>> ended = new ArrayList<>();

  private final LongAdder wrong = new LongAdder();

  Tally() {
    for (int i = 0; i < KINDS.length; i++) {
      begun[i] = new LongAdder();
      ended.add(new ConcurrentHashMap<>());
    }
  }

  void begin(Kind kind) {
    begun[kind.ordinal()].increment();
  }

  void succeeded(Kind kind, long dueNanos) {
    ownHistogram(kind).recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
  }

  void failed(Kind kind) {
    ownHistogram(kind).recordValue(Latency.FAILED_MICROS);
  }

  void wrong() {
    wrong.increment();
  }

  long unfinished(Kind kind) {
    long unfinished = begun[kind.ordinal()].sum();
    for (AtomicHistogram ofThread : ended.get(kind.ordinal()).values()) {
      unfinished -= ofThread.getTotalCount();
    }
    return unfinished;
  }

  /** Whatever has not ended by now counts as failed. */
  Window close(int second, int lookupKeys, double clientCpuSeconds, double serverCpuSeconds) {
    Map<Kind, Latency> latencies = new EnumMap<>(Kind.class);
    long operations = 0;
    long good = 0;
    for (Kind kind : KINDS) {
      Histogram micros = new Histogram(Latency.FAILED_MICROS, Latency.DIGITS);
      ended.get(kind.ordinal()).values().forEach(micros::add);
      long lost = begun[kind.ordinal()].sum() - micros.getTotalCount();
      if (lost > 0) {
        micros.recordValueWithCount(Latency.FAILED_MICROS, lost);
      }
      Latency latency = Latency.of(micros);
      latencies.put(kind, latency);
      operations += latency.count() * weight(kind, lookupKeys);
      good += latency.succeeded() * weight(kind, lookupKeys);
    }
    return new Window(
        second, 1, operations, good, wrong.sum(), clientCpuSeconds, serverCpuSeconds, latencies);
  }

  private AtomicHistogram ownHistogram(Kind kind) {
    return ended
        .get(kind.ordinal())
        .computeIfAbsent(
            Thread.currentThread(),
            _ -> new AtomicHistogram(Latency.FAILED_MICROS, Latency.DIGITS));
  }

  /** How many operations one request stands for. */
  static int weight(Kind kind, int lookupKeys) {
    return switch (kind) {
      case READ, HOT_READ, WRITE -> 1;
      case LOOKUP -> lookupKeys;
      case PROBE_ECHO, PROBE_DISK -> 0;
    };
  }
}
