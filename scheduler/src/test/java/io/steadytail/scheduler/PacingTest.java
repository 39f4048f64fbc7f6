package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.scheduler.model.Trial;
import io.steadytail.scheduler.model.Trial.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The scheduler against models of disks, in virtual time. */
class PacingTest {
  private static final long SEED = 1;

  @ParameterizedTest
  @EnumSource(names = {"SERVE_CATCH_UP", "STORE_CATCH_UP", "DRAIN_DEBT", "SHARED_QUEUE"})
  void backlogIsGoneInThreeMinutesAndReadsStayFast(Trial trial) {
    Result result = trial.run(SchedulerSettings.defaults(), SEED);

    assertThat(result.seconds()).isLessThan(180);
    assertThat(result.slowWindows()).isZero();
    assertThat(result.refused()).isZero();
  }

  @Test
  void withoutTheThrottleCatchUpBreaksTheTail() {
    Result result = Trial.SERVE_CATCH_UP.run(SchedulerSettings.unthrottled(), SEED);

    assertThat(result.tail().p99()).isGreaterThan(20);
  }

  @Test
  void capThatFallsAndRisesIsFollowed() {
    Result result = Trial.CHANGING_CAP.run(SchedulerSettings.defaults(), SEED);

    // Finding each of the two caps, and one test of the lower, may cost a window each.
    assertThat(result.slowWindows()).isLessThanOrEqualTo(3);
    assertThat(result.seconds()).isLessThan(150);
    assertThat(result.refused()).isZero();
  }

  @Test
  void noiseIsNotTakenForACap() {
    Result result = Trial.NOISY_DISK.run(SchedulerSettings.defaults(), SEED);

    assertThat(result.node().scheduler.stats().limits()).isEmpty();
    assertThat(result.seconds()).isLessThan(20);
    assertThat(result.refused()).isZero();
  }

  @Test
  void fastDiskGetsAllTheCleaningThatItNeeds() {
    Result result = Trial.FAST_DISK.run(SchedulerSettings.defaults(), SEED);

    assertThat(result.peakDebt()).isLessThan(0.3);
    assertThat(result.node().debtBytes).isLessThan(5e7);
    assertThat(result.refused()).isZero();
  }
}
