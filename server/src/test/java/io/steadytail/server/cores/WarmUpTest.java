package io.steadytail.server.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void anIdleNodeDoesNotWaitForItsCompiler() {
    assertThat(lasts(_ -> true, 0.05)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aBusyNodeWaitsUntilItsCompilerIsMostlyQuiet() {
    assertThat(lasts(step -> step < 200 || step % 5 == 0, 0.6))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(12));
  }

  @Test
  void aCompilerThatOnlyPausesIsWaitedForUpToTheLimit() {
    assertThat(lasts(step -> step % 40 < 30, 0.6)).isEqualTo(Duration.ofSeconds(30));
  }

  private static Duration lasts(IntPredicate compilesAtStep, double busyShare) {
    var warmUp = new WarmUp();
    int step = 1;
    while (!warmUp.isOverAfter(compilesAtStep.test(step), busyShare)) {
      step++;
    }
    return WarmUp.STEP.multipliedBy(step);
  }
}
