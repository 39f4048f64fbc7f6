package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimNode;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An accepted loss covers only the disks and the partitions that it named (R11). */
class AcceptanceScopeScenariosTest extends Scene {
  @Scenario
  void aNamedNodeThatLosesItsNextDiskNeedsANewOrder() {
    String value = put(KEY);
    loseDisksOfAAndB();
    Gate rebuildOfB = stop(Gate.body(Body.Listing.class)).to(b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a);
    await(cluster.operator()::isIdle);

    a.crash();
    dataOf(a).wipe();
    a.start();
    pass(500);
    rebuildOfB.lift();

    assertBothWaitUntilTheyAreNamed(value);
  }

  @Scenario
  void soDoesOneThatHadNotCaughtUp() {
    String value = put(KEY);
    loseDisksOfAAndB();
    Gate rebuilds = stop(Gate.body(Body.Listing.class)).to(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    await(cluster.operator()::isIdle);

    a.crash();
    dataOf(a).wipe();
    a.start();
    pass(500);
    rebuilds.lift();

    assertBothWaitUntilTheyAreNamed(value);
  }

  @Scenario
  void anOrderForOtherPartitionsLeavesThisOneWaiting() {
    String value = put(KEY);
    loseDisksOfAAndB();

    var order = new LossOrder(1, Set.of(a.id(), b.id()), Map.of());
    cluster.members().forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));

    assertBothWaitUntilTheyAreNamed(value);
  }

  private void loseDisksOfAAndB() {
    pass(200);
    for (SimNode node : List.of(a, b)) {
      node.crash();
      dataOf(node).wipe();
    }
    List.of(a, b).forEach(SimNode::start);
    await(() -> waits(a) && waits(b));
  }

  private void assertBothWaitUntilTheyAreNamed(String value) {
    pass(3000);
    assertThat(List.of(a, b))
        .as("%s, %s", a.behind(), b.behind())
        .allMatch(AcceptanceScopeScenariosTest::waits);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  private static boolean waits(SimNode node) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
  }
}
