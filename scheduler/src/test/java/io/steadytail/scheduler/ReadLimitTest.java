package io.steadytail.scheduler;

import static io.steadytail.scheduler.model.Device.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.scheduler.model.ModelNode.Tail;
import io.steadytail.testkit.SimWorld;
import org.junit.jupiter.api.Test;

/** A node that has met its disk's cap of 10,000 reads a second serves a peer's rebuild. */
class ReadLimitTest {
  private final SimWorld world = new SimWorld(7);
  private final ModelNode node =
      new ModelNode(world, new KernelCap(world, 60 * MIB, 10_000), SchedulerSettings.defaults());

  @Test
  void slicesThatReadMoreThanTheyDeclareDoNotFillTheDisk() {
    node.declaredShareOfReads = 0.25;
    meetTheCapBeside(8_000);

    assertMeetsTheObjective(node.run(6));
  }

  @Test
  void largeSlicesDoNotFillTheDisk() {
    node.valuesPerSlice = 1_024;
    meetTheCapBeside(8_000);

    assertMeetsTheObjective(node.run(6));
  }

  @Test
  void aBurstOfClientsGetsTheDiskAtOnce() {
    meetTheCapBeside(2_000);
    for (long second = 0; second < 60; second++) {
      world.schedule(second * 1_000_000_000, () -> node.readsPerSecond = 9_000);
      world.schedule(second * 1_000_000_000 + 400_000_000, () -> node.readsPerSecond = 2_000);
    }
    double before = node.valuesToServe;

    assertMeetsTheObjective(node.run(6));
    assertThat((before - node.valuesToServe) / 60).isGreaterThan(2_000);
  }

  @Test
  void copyingGoesOnWhenClientsLeaveItNothing() {
    meetTheCapBeside(9_200);
    double before = node.valuesToServe;
    node.run(2);

    assertThat((before - node.valuesToServe) / 20).isGreaterThan(200);
  }

  @Test
  void copyingDoesNotTakeTheShareThatCleaningIsOwed() {
    meetTheCapBeside(8_900);
    node.debtLimitBytes = 40e9;
    node.debtBytes = 22e9;
    double before = node.valuesToServe;

    assertMeetsTheObjective(node.run(2));
    assertThat((before - node.valuesToServe) / 20).isBetween(250.0, 500.0);
  }

  private void meetTheCapBeside(int readsPerSecond) {
    node.readsPerSecond = readsPerSecond;
    node.writesPerSecond = 2_000;
    node.hedgeShareOfReads = 0;
    node.run(1);
    node.valuesToServe = 1e9;
    node.run(3);
  }

  private void assertMeetsTheObjective(Tail tail) {
    assertThat(tail.p99()).isLessThan(5);
    assertThat(tail.p999()).isLessThan(20);
    assertThat(node.readsRefused).isZero();
  }
}
