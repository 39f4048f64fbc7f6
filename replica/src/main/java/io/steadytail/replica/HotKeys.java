package io.steadytail.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Estimates a shard's most requested keys from a sample, with Misra and Gries's counters. Samples
 * fade with time, so a key that is left alone drops out, even on an idle shard.
 */
public final class HotKeys {
  private static final int MEAN_GAP = 64;
  private static final int COUNTERS = 64;

  /** In this time a sample's weight falls to 1/e. */
  private static final double MEMORY_SECONDS = 10;

  private final RandomGenerator random;
  private final List<Counter> counters = new ArrayList<>();
  private int untilSample;
  private double samples;
  private long fadedNanos;

  /**
   * A key in demand. Both figures are low estimates.
   *
   * @param share its part of the shard's recent requests, from 0 to 1
   * @param perSecond how many requests for it the shard has lately had
   */
  public record HotKey(byte[] key, double share, double perSecond) {}

  private static final class Counter {
    final byte[] key;
    double count = 1;

    Counter(byte[] key) {
      this.key = key;
    }
  }

  public HotKeys(RandomGenerator random, long nowNanos) {
    this.random = random;
    fadedNanos = nowNanos;
  }

  public void note(byte[] key, long nowNanos) {
    if (--untilSample < 0) {
      untilSample = random.nextInt(2 * MEAN_GAP);
      fade(nowNanos);
      sample(key);
    }
  }

  public List<HotKey> top(int limit, long nowNanos) {
    fade(nowNanos);
    return counters.stream()
        .filter(counter -> counter.count > 1)
        .sorted(Comparator.comparingDouble(counter -> -counter.count))
        .limit(limit)
        .map(
            counter ->
                new HotKey(
                    counter.key,
                    counter.count / samples,
                    counter.count * MEAN_GAP / MEMORY_SECONDS))
        .toList();
  }

  private void sample(byte[] key) {
    samples++;
    for (Counter counter : counters) {
      if (Arrays.equals(counter.key, key)) {
        counter.count++;
        return;
      }
    }
    if (counters.size() < COUNTERS) {
      counters.add(new Counter(key));
    } else {
      counters.removeIf(counter -> --counter.count <= 0);
    }
  }

  private void fade(long nowNanos) {
    double kept = Math.exp((fadedNanos - nowNanos) / 1e9 / MEMORY_SECONDS);
    fadedNanos = nowNanos;
    samples *= kept;
    for (Counter counter : counters) {
      counter.count *= kept;
    }
  }
}
