package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import org.junit.jupiter.api.Test;

class CompactionPauseTest {
  private static final long SLICE_NANOS = 100_000;

  @Test
  void aPunctualLoopDoesNotPause() {
    assertThat(shareOfLoop(0, 0.3)).isOne();
  }

  @Test
  void theLaterALoopRunsTheLessOfItCompactionGets() {
    assertThat(shareOfLoop(100_000, 0.3)).isBetween(0.19, 0.21);
    assertThat(shareOfLoop(1_000_000, 0.3)).isBetween(0.09, 0.1);
  }

  @Test
  void compactionKeepsItsFloorAndAtFullUrgencyIsNotHeldAtAll() {
    for (double urgency = 0; urgency <= 1; urgency += 0.01) {
      double floorNanos = Floors.of(Work.COMPACTION, Resource.CPU_NANOS, urgency, 0, 0, 1);
      assertThat(shareOfLoop(50_000_000, urgency)).isGreaterThan(floorNanos / 1e9);
    }
    assertThat(shareOfLoop(50_000_000, 1)).isOne();
  }

  @Test
  void aPreemptedSliceDoesNotCauseALongPause() {
    CompactionPause pause = pauseOfLoopLateBy(1_000_000);
    pause.afterSlice(100_000_000, 0, -7);
    assertThat(pause.leftNanos(-7)).isPositive();
    assertThat(pause.leftNanos(5_000_000)).isZero();
  }

  private static double shareOfLoop(long lateNanos, double urgency) {
    CompactionPause pause = pauseOfLoopLateBy(lateNanos);
    pause.afterSlice(SLICE_NANOS, urgency, 0);
    return (double) SLICE_NANOS / (double) (SLICE_NANOS + pause.leftNanos(0));
  }

  private static CompactionPause pauseOfLoopLateBy(long nanos) {
    var pause = new CompactionPause();
    for (int i = 0; i < 100; i++) {
      pause.onTimer(nanos);
    }
    return pause;
  }
}
