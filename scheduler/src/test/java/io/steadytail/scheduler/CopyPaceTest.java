package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A node with a fast disk stores a peer's values. Its floor is about 14,000 a second. */
class CopyPaceTest {
  private final SimWorld world = new SimWorld(7);
  private final ModelNode node =
      new ModelNode(world, new KernelCap(world, 1 << 30, 200_000), SchedulerSettings.defaults());

  @Test
  void slowWindowsNowAndThenDoNotHoldItAtItsFloor() {
    node.writesPerSecond = 1_000;
    for (int i = 0; i < 3; i++) {
      node.starveLoops(Duration.ofMillis(13), Duration.ofMillis(500));
      world.runFor(Duration.ofMillis(15));
    }
    node.diskShareOfReads = 0;

    assertThat(valuesPerSecond()).isGreaterThan(60_000);
  }

  @Test
  void itLeavesBusyLoopsSomeIdleTime() {
    node.writesPerSecond = 1_000;
    node.readsPerSecond = 20_000;
    node.diskShareOfReads = 0;
    node.readCpuNanos = 41_000;
    node.storeCpuNanos = 10_000;

    // Requests take 45% of the two loops.
    assertThat(valuesPerSecond() * node.storeCpuNanos / 2e9).isBetween(0.09, 0.2);
  }

  @Test
  void itGoesOnAtItsFloorWhenRequestsLeaveItNoTime() {
    node.writesPerSecond = 1_000;
    node.readsPerSecond = 20_000;
    node.diskShareOfReads = 0;
    node.readCpuNanos = 56_000;
    node.storeCpuNanos = 10_000;

    // Requests take 60% of the two loops.
    assertThat(valuesPerSecond()).isBetween(13_000.0, 16_000.0);
  }

  private double valuesPerSecond() {
    node.valuesToStore = 1e9;
    node.run(1);
    double before = node.valuesToStore;
    node.run(1);
    return (before - node.valuesToStore) / 10;
  }
}
