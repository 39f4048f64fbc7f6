package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Open bugs: keys wait for one node, although the other two members run on sound disks. */
class KnownOutagesTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  @Test
  void aRestartJustAfterAnotherNodeDied() throws Exception {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    centre.node(0).kill();
    centre.world.runFor(Duration.ofMillis(200));

    restart(centre.node(1));

    expectOutage(centre, 30, "node-1 can't vote until it hears from node-0");
  }

  @Test
  void aRestartSoonAfterAnotherProcessDiedIsNoOutage() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(128));
    centre.runFor(2);
    centre.node(0).kill();
    centre.world.runFor(Duration.ofMillis(2400));

    restart(centre.node(1));
    centre.runFor(10);

    assertThat(centre.status().unavailablePartitions()).isZero();
  }

  @Test
  void aDeathJustBeforeTheThirdReturns() throws Exception {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    centre.node(0).kill();
    centre.runFor(10);

    centre.node(1).kill();
    centre.node(0).start();

    expectOutage(centre, 30, "node-0 can't vote until it hears from node-1");
  }

  @Test
  void aCrashOfASurvivorAndOfTheWitnessAfterAnOrderlyStop() throws Exception {
    Datacentre centre = Datacentre.of(1, 4, SMALL);
    AtomicBoolean left = new AtomicBoolean();
    centre.node(0).node.leave(() -> left.set(true));
    centre.world.await(left::get);
    centre.node(0).kill();
    centre.runFor(20);

    restart(centre.node(1));
    restart(centre.node(3));

    // Longer than a seal stays in escrow.
    expectOutage(centre, 130, "node-1 can't vote until it hears from node-0");
  }

  private static void restart(Machine machine) {
    machine.kill();
    machine.start();
  }

  private static void expectOutage(Datacentre centre, int seconds, String wait) throws Exception {
    centre.runFor(seconds);
    var status = centre.status();

    assertThat(status.problems()).as("the dead node, and the wait").hasSizeLessThanOrEqualTo(2);
    KnownBug.expectFailure(
        wait,
        () -> assertThat(status.unavailablePartitions()).as("%s", status.problems()).isZero());
  }
}
