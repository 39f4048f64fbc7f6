package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.Member;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimNode;

/** A node answers {@code node remove}, and so is only drained, but dies before that has ended. */
class DeathInDrainScenariosTest extends Scene {
  @Scenario
  void statusSaysToRemoveItAgainAndThatEndsTheWait() {
    String value = put(KEY);
    SimNode n = cluster.addNode();
    awaitWhole(n);
    Gate slow = stop(Gate.body(Body.ListChanges.class)).from(n);
    cluster.operator().remove(c);
    await(() -> cluster.operator().isIdle());
    assertThat(cluster.map().member(c.id()).status()).isEqualTo(Member.Status.LEAVING);

    c.destroy();
    pass(40_000);
    slow.lift();
    pass(30_000);

    assertThat(status().problems())
        .anyMatch(each -> each.remedy().endsWith("steadytail node remove " + c.name()));
    cluster.finish();
    assertThat(placement().members()).contains(n.id());
    assertEveryPairReads(KEY, value);
  }
}
