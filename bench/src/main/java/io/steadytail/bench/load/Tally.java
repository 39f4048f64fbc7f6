package io.steadytail.bench.load;

import io.steadytail.bench.result.Cost;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** Collects the outcomes of the requests that were due in one second. Thread-safe. */
final class Tally {
  private static final Kind[] KINDS = Kind.values();

  private final Map<Thread, Share> shares = new ConcurrentHashMap<>();
  private final LongAdder wrong = new LongAdder();

  /**
   * What one thread has counted. Only it writes here, so the threads neither share memory nor wait
   * for their own stores. A count is published after the outcome that it counts.
   */
  private static final class Share {
    final AtomicLongArray begun = new AtomicLongArray(KINDS.length);
    final AtomicLongArray ended = new AtomicLongArray(KINDS.length);
    final Histogram[] micros = new Histogram[KINDS.length];

    Share() {
      Arrays.setAll(micros, _ -> new Histogram(Latency.FAILED_MICROS, Latency.DIGITS));
    }
  }

  void begin(Kind kind) {
    increment(own().begun, kind);
  }

  void succeeded(Kind kind, long dueNanos) {
    end(kind, Math.max(0, System.nanoTime() - dueNanos) / 1000);
  }

  void failed(Kind kind) {
    end(kind, Latency.FAILED_MICROS);
  }

  void wrong() {
    wrong.increment();
  }

  long unfinished(Kind kind) {
    long unfinished = 0;
    for (Share share : shares.values()) {
      unfinished += share.begun.get(kind.ordinal()) - share.ended.get(kind.ordinal());
    }
    return unfinished;
  }

  /** Whatever has not ended by now counts as failed. */
  Window close(int second, int lookupKeys, Cost cost) {
    Map<Kind, Latency> latencies = new EnumMap<>(Kind.class);
    long operations = 0;
    long good = 0;
    for (Kind kind : KINDS) {
      Histogram micros = new Histogram(Latency.FAILED_MICROS, Latency.DIGITS);
      long begun = 0;
      for (Share share : shares.values()) {
        begun += share.begun.get(kind.ordinal());
        if (share.ended.get(kind.ordinal()) > 0) {
          micros.add(share.micros[kind.ordinal()]);
        }
      }
      long lost = begun - micros.getTotalCount();
      if (lost > 0) {
        micros.recordValueWithCount(Latency.FAILED_MICROS, lost);
      }
      Latency latency = Latency.of(micros);
      latencies.put(kind, latency);
      operations += latency.count() * weight(kind, lookupKeys);
      good += latency.succeeded() * weight(kind, lookupKeys);
    }
    return new Window(second, 1, operations, good, wrong.sum(), cost, latencies);
  }

  private void end(Kind kind, long micros) {
    Share share = own();
    share.micros[kind.ordinal()].recordValue(micros);
    increment(share.ended, kind);
  }

  private Share own() {
    return shares.computeIfAbsent(Thread.currentThread(), _ -> new Share());
  }

  private static void increment(AtomicLongArray counts, Kind kind) {
    counts.setRelease(kind.ordinal(), counts.getPlain(kind.ordinal()) + 1);
  }

  /** How many operations one request stands for. */
  static int weight(Kind kind, int lookupKeys) {
    return switch (kind) {
      case READ, HOT_READ, WRITE -> 1;
      case LOOKUP -> lookupKeys;
      case PROBE_ECHO, PROBE_DISK, GENERATOR_DELAY -> 0;
    };
  }
}
