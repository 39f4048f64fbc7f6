package io.steadytail.client.tail;

import java.util.Arrays;

/** The p99 of one shard's reads since the last report, for that node's scheduler. */
final class LatencyReport {
  private static final long INTERVAL_NANOS = 100_000_000;

  /** A quiet link reports rarely, so that reports stay a small part of its traffic. */
  private static final int LEAST_SAMPLES = 32;

  /** Buckets grow by a fifth or less: four for each power of two, up to about a second. */
  private final int[] buckets = new int[4 * 20];

  private int samples;
  private long reportedAtNanos;

  LatencyReport(long now) {
    reportedAtNanos = now;
  }

  void record(long latencyNanos) {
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
    Arrays.fill(buckets, 0);
    samples = 0;
    reportedAtNanos = now;
    return (4 + bucket % 4 + 1) << (bucket / 4 - 2);
  }
}
