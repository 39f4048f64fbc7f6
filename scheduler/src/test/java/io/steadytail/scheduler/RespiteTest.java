package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.testkit.SimWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/refusals-out-of-order.md. */
class RespiteTest {
  private static final int READS_ALLOWED = 3_000;
  private static final double VALUES = 1e9;

  @ParameterizedTest
  @CsvSource({"7, 0.95", "8, 0.95", "9, 0.95", "7, 0.9", "8, 0.9", "9, 0.8"})
  void aRebuildTakesNoReadThatClientsNeedFromASmallDisk(long seed, double load) {
    assertThat(serve(seed, load, 0).readsRefused).isZero();
    ModelNode node = serve(seed, load, VALUES);
    assertThat(node.readsRefused).as("refused reads").isZero();
    assertThat(VALUES - node.valuesToServe).as("values copied").isGreaterThan(1_000);
  }

  @Test
  void copyingGoesOnWhileClientsAloneAskForTooMuch() {
    ModelNode node = serve(7, 1.3, VALUES);
    double left = node.valuesToServe;
    node.run(1);
    assertThat(node.readsRefused).isPositive();
    assertThat(left - node.valuesToServe).as("values copied").isGreaterThan(500);
  }

  private static ModelNode serve(long seed, double load, double valuesForAPeer) {
    SimWorld world = new SimWorld(seed);
    var disk = new KernelCap(world, 60 << 20, READS_ALLOWED);
    ModelNode node = new ModelNode(world, disk, SchedulerSettings.defaults());
    node.readsPerSecond = load * READS_ALLOWED;
    node.writesPerSecond = 500;
    node.hedgeShareOfReads = 0;
    node.run(1);
    node.valuesToServe = valuesForAPeer;
    node.run(2);
    return node;
  }
}
