package io.steadytail.client.tail;

import java.util.Arrays;

/** The p99 of one shard's reads since the last report, for that node's scheduler. */
final class LatencyReport {
  private static final long INTERVAL_NANOS = 200_000_000;
  private static final long STALE_NANOS = 2_000_000_000;

  /** A link too quiet to gather these while they are fresh reports nothing. */
  private static final int LEAST_SAMPLES = 32;

  /** Buckets grow by a fifth or less: four for each power of two, up to about a second. */
  private final int[] buckets = new int[4 * 20];

  private int samples;
  private long reportedAtNanos;

  LatencyReport(long now) {
    reportedAtNanos = now;
  }

  void record(long latencyNanos, long now) {
    if (now - reportedAtNanos > STALE_NANOS) {
      reset(now);
    }
    int micros = Math.clamp(latencyNanos / 1000, 4, (1 << 20) - 1);
    int power = 31 - Integer.numberOfLeadingZeros(micros);
    buckets[4 * power + ((micros >> (power - 2)) & 3)]++;
    samples++;
  }

  boolean isDue(long now) {
    return samples >= LEAST_SAMPLES && now - reportedAtNanos >= INTERVAL_NANOS;
  }

  int takeMicros(long now) {
    int bucket = buckets.length - 1;
    for (int above = buckets[bucket]; above <= samples / 100; above += buckets[bucket]) {
      bucket--;
    }
    reset(now);
    return (4 + bucket % 4 + 1) << (bucket / 4 - 2);
  }

  private void reset(long now) {
    Arrays.fill(buckets, 0);
    samples = 0;
    reportedAtNanos = now;
  }
}
