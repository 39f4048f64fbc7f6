package io.steadytail.client.latency;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How long some commands took.
 *
 * @param counts one for each of the {@link #EDGES}, and a last one for all that took longer
 * @param failures how many of them were refused or uncertain
 */
public record Histogram(List<Long> counts, long sumNanos, long failures) {
  static final long[] EDGES_NANOS =
      LongStream.of(
              50, 100, 200, 300, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 7_500, 10_000,
              15_000, 20_000, 30_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000)
          .map(micros -> micros * 1000)
          .toArray();
  static final int BUCKETS = EDGES_NANOS.length + 1;

  /** The longest time in each bucket. They include 5 ms and 20 ms. */
  public static final List<Duration> EDGES =
      Arrays.stream(EDGES_NANOS).mapToObj(Duration::ofNanos).toList();

  public static final Histogram EMPTY = new Histogram(Collections.nCopies(BUCKETS, 0L), 0, 0);

  public long count() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** How many took no longer than the last edge that is within a time. */
  public long countWithin(Duration time) {
    return IntStream.range(0, EDGES.size())
        .filter(bucket -> EDGES.get(bucket).compareTo(time) <= 0)
        .mapToLong(counts::get)
        .sum();
  }

  /**
   * The first edge that at least a share of them, such as 0.99, kept to. It is zero if there are
   * none, and twice the last edge if they passed that.
   */
  public Duration percentile(double share) {
    if (!(share > 0 && share <= 1)) {
      throw new IllegalArgumentException("a share is above 0 and at most 1, not " + share);
    }
    long wanted = (long) Math.ceil(share * count());
    return wanted == 0
        ? Duration.ZERO
        : EDGES.stream()
            .filter(edge -> countWithin(edge) >= wanted)
            .findFirst()
            .orElse(EDGES.getLast().multipliedBy(2));
  }

  Histogram plus(Histogram other, int sign) {
    return new Histogram(
        IntStream.range(0, BUCKETS)
            .mapToObj(bucket -> counts.get(bucket) + sign * other.counts.get(bucket))
            .toList(),
        sumNanos + sign * other.sumNanos,
        failures + sign * other.failures);
  }
}
