package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimWorld;
import org.junit.jupiter.api.Test;

/** An open bug of the floors, which are too high for a busy disk. */
class KnownPacingBugsTest {
  private static final int READS_ALLOWED = 3_000;

  /** See journal/bugs/refusals-out-of-order.md. */
  @Test
  void aRebuildTakesNoReadThatClientsNeedFromASmallDisk() throws Exception {
    assertThat(readsRefusedWhileServing(0)).isZero();

    long refused = readsRefusedWhileServing(1e9);
    assertThat(refused).isLessThan(1_000);
    KnownBug.expectFailure("refused reads", () -> assertThat(refused).as("refused reads").isZero());
  }

  private static long readsRefusedWhileServing(double valuesForAPeer) {
    SimWorld world = new SimWorld(7);
    var disk = new KernelCap(world, 60 << 20, READS_ALLOWED);
    ModelNode node = new ModelNode(world, disk, SchedulerSettings.defaults());
    node.readsPerSecond = 0.95 * READS_ALLOWED;
    node.writesPerSecond = 500;
    node.hedgeShareOfReads = 0;
    node.run(1);
    node.valuesToServe = valuesForAPeer;
    node.run(2);
    return node.readsRefused;
  }
}
