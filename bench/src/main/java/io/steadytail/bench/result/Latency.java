package io.steadytail.bench.result;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/**
 * The latencies of one kind of request. A failed request counts as {@link #FAILED_MICROS}.
 *
 * @param histogram microseconds, in HdrHistogram's compressed form
 */
public record Latency(
    long count,
    long failed,
    double p50Millis,
    double p99Millis,
    double p999Millis,
    double maxMillis,
    byte[] histogram) {
  public static final long FAILED_MICROS = 1_000_000_000;
  public static final int DIGITS = 2;

  public static Latency of(AbstractHistogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Latency(
        micros.getTotalCount(),
        micros.getCountAtValue(FAILED_MICROS),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3,
        Arrays.copyOf(buffer.array(), length));
  }

  public static Latency sum(List<Latency> parts) {
    Histogram sum = new Histogram(FAILED_MICROS, DIGITS);
    for (Latency part : parts) {
      try {
        sum.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(part.histogram), 0));
      } catch (DataFormatException e) {
        throw new IllegalArgumentException("a histogram is damaged", e);
      }
    }
    return of(sum);
  }

  /** Formats milliseconds, with "inf" for a failure. */
  public static String show(double millis) {
    return millis * 1e3 >= FAILED_MICROS
        ? "inf"
        : (millis < 100 ? "%.2f" : "%.0f").formatted(millis);
  }

  public long succeeded() {
    return count - failed;
  }
}
