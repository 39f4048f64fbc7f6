package io.steadytail.redis.pipeline;

import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.Latencies;
import io.steadytail.client.latency.LatencyRecorder;

/** What one loop's Redis clients have done. Only {@link #latencies} is for other threads. */
public final class Traffic {
  /** What is counted. */
  public enum Event {
    CONNECTIONS,
    COMMANDS,
    HITS,
    MISSES
  }

  /** Keeps the counts off the cache lines of other loops. */
  private static final int PADDING = 16;

  private final long[] counts = new long[PADDING + Event.values().length + PADDING];
  private final LatencyRecorder recorder = LatencyRecorder.forOneThread();

  public void count(Event event) {
    counts[PADDING + event.ordinal()]++;
  }

  public long total(Event event) {
    return counts[PADDING + event.ordinal()];
  }

  public Latencies latencies() {
    return recorder.snapshot();
  }

  void time(Kind kind, long nanos, boolean failed) {
    recorder.record(kind, nanos, failed);
  }
}
