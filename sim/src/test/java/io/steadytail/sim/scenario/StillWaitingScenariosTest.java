package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** A partition whose cost {@code accept-loss} has not printed takes no order from it (R11). */
class StillWaitingScenariosTest extends Scene {
  @Scenario
  void oneThatWaitedForASilentMemberAsksAgainWhenThatStarts() {
    String value = put(KEY);
    pass(200);
    List.of(a, b, c).forEach(SimNode::crash);
    List.of(a, b).forEach(this::wipeShards);
    awaitVoteOrDemand(a);
    var assessed = cluster.operator().admin().assessLoss(List.of(a.name(), b.name()));
    await(assessed::isDone);
    assertThat(assessed.join().cost().waitingFor()).containsExactly(c.name());
    cluster.operator().acceptLoss(List.of(a, b));
    await(cluster.operator()::isIdle);

    c.start();
    pass(3000);

    assertThat(a.isWhole()).as("went on at a cost that was never printed").isFalse();
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }
}
