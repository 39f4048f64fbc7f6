package io.steadytail.client.latency;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * One loop's histograms. Recording allocates nothing, and writes to no cache line that holds
 * anything else. Any thread may take a snapshot.
 */
public final class LatencyRecorder {
  /** Two cache lines at each end, since processors fetch them in pairs. */
  private static final int PADDING = 16;

  // A kind's row has its buckets, and then these.
  private static final int SUM = Histogram.BUCKETS;
  private static final int FAILURES = SUM + 1;
  private static final int ROW = FAILURES + 1;

  private final AtomicLongArray cells =
      new AtomicLongArray(PADDING + Kind.values().length * ROW + PADDING);
  private final boolean shared;

  private LatencyRecorder(boolean shared) {
    this.shared = shared;
  }

  public static LatencyRecorder forOneThread() {
    return new LatencyRecorder(false);
  }

  /** For a loop whose calls may end on other threads now and then. Its adds are atomic. */
  public static LatencyRecorder forAnyThread() {
    return new LatencyRecorder(true);
  }

  public void record(Kind kind, long nanos, boolean failed) {
    int bucket = 0;
    while (bucket < Histogram.EDGES_NANOS.length && nanos > Histogram.EDGES_NANOS[bucket]) {
      bucket++;
    }
    int row = rowOf(kind);
    add(row + bucket, 1);
    add(row + SUM, nanos);
    if (failed) {
      add(row + FAILURES, 1);
    }
  }

  public Latencies snapshot() {
    return Latencies.of(
        kind -> {
          int row = rowOf(kind);
          return new Histogram(
              IntStream.range(row, row + Histogram.BUCKETS).mapToObj(cells::get).toList(),
              cells.get(row + SUM),
              cells.get(row + FAILURES));
        });
  }

  private void add(int cell, long amount) {
    if (shared) {
      cells.addAndGet(cell, amount);
    } else {
      cells.setOpaque(cell, cells.getPlain(cell) + amount);
    }
  }

  private static int rowOf(Kind kind) {
    return PADDING + kind.ordinal() * ROW;
  }
}
