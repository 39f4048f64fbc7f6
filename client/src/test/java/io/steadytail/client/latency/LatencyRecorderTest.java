package io.steadytail.client.latency;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  private final LatencyRecorder recorder = LatencyRecorder.forOneThread();

  @Test
  void theObjectivesAreEdges() {
    for (long nanos : new long[] {0, 5_000_000, 5_000_001, 20_000_000, 20_000_001, 1L << 40}) {
      recorder.record(Kind.READ, nanos, nanos == 1L << 40);
    }
    Histogram reads = recorder.snapshot().get(Kind.READ);

    assertThat(reads.count()).isEqualTo(6);
    assertThat(reads.countWithin(Duration.ofMillis(5))).isEqualTo(2);
    assertThat(reads.countWithin(Duration.ofMillis(20))).isEqualTo(4);
    assertThat(reads.failures()).isEqualTo(1);
    assertThat(reads.percentile(0.5)).isEqualTo(Duration.ofNanos(7_500_000));
    assertThat(reads.percentile(1)).isEqualTo(Duration.ofSeconds(5));
    assertThat(recorder.snapshot().get(Kind.READ_MANY)).isEqualTo(Histogram.EMPTY);
  }

  @Test
  void theDifferenceOfTwoSnapshotsIsWhatCameBetween() {
    recorder.record(Kind.WRITE, 1_000_000_000, true);
    Latencies before = recorder.snapshot();
    recorder.record(Kind.WRITE, 900_000, false);
    Histogram between = recorder.snapshot().minus(before).get(Kind.WRITE);

    assertThat(between.percentile(1)).isEqualTo(Duration.ofMillis(1));
    assertThat(between.sumNanos()).isEqualTo(900_000);
    assertThat(between.failures()).isZero();
  }

  @Test
  void recordingAllocatesNothing() {
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    recorder.record(Kind.READ, 1, true);
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 100_000; i++) {
      recorder.record(Kind.READ, i * 100L, i % 2 == 0);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10_000);
  }

  @Test
  void aSharedRecorderLosesNoCount() {
    var shared = LatencyRecorder.forAnyThread();
    IntStream.range(0, 1_000_000).parallel().forEach(i -> shared.record(Kind.READ, 1, false));
    assertThat(shared.snapshot().get(Kind.READ).count()).isEqualTo(1_000_000);
  }
}
