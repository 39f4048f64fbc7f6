package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.wire.Control;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;

/** How the end of a run judges a wait for the operator, and what is left after the command. */
class AftermathScenariosTest extends BehindScene {
  @Scenario("seed 510052155 of 0.4.0")
  void aLossIsExcusedThoughTwoMembersRestartAsTheCommandBegins() {
    put(KEY);
    List.of(a, b, c).forEach(this::wipeShards);
    awaitOperator(a, b, c);
    Gate order = stop(Control.AcceptLoss.class);
    after(150, () -> List.of(b, c).forEach(SimNode::crash));
    after(401, () -> List.of(b, c).forEach(SimNode::start));
    after(1000, order::deliver);

    cluster.finish(true);

    assertEveryPairReads(KEY, null);
  }

  @Scenario("seed 510039447 of 0.4.0")
  void aKeyIsNotDeletedBecauseAGoodDiskThatPurgedWhileBehindLacksIt() {
    c.crash();
    String value = put(KEY);
    Gate stall = stop(valueOf(KEY)).to(c);
    c.start();
    stall.awaitCatch();
    Snapshot old = dataOf(a).snapshot();
    put("deleted");
    delete("deleted");
    awaitPurgeAlongWithTheOthers("deleted", c);
    List.of(a, b, c).forEach(SimNode::crash);
    stall.lift();
    rollBack(a, old);
    wipeShards(b);
    c.start();
    awaitOperator(a, b, c);
    assertThat(valueOn(c, KEY)).isNull();

    cluster.finish(true);

    assertThat(valueOn(c, KEY)).isEqualTo(value);
  }

  @Scenario("seed 510039846 of 0.4.0")
  void aNodeThatLeftAProxyMayAskForTheOperatorOnceItsPartnerIsWiped() {
    assertNothingIsLostAfterAProxyAnd(() -> wipeShards(c));
  }

  @Scenario("seed 530010595 of 0.4.0")
  void orOnceItsPartnerIsRemoved() {
    assertNothingIsLostAfterAProxyAnd(
        () -> {
          c.destroy();
          cluster.operator().remove(c);
        });
  }

  /** A is let back in before B's process ends, so B restarts under a fence of all three. */
  private void assertNothingIsLostAfterAProxyAnd(Runnable lossOfC) {
    dataOf(a).hang(true);
    String value = put(KEY);
    awaitSeal(b, c);
    Gate farewell = stop(Gate.body(Body.Farewell.class));
    b.leaveAndLinger();
    farewell.awaitCatch().deliver();
    dataOf(a).hang(false);
    await(() -> valueOn(a, KEY) != null && a.isWhole());
    List.of(a, b, c).forEach(SimNode::crash);
    cluster.noteLoss(c);
    lossOfC.run();
    List.of(a, b).forEach(SimNode::start);
    awaitOperator(b);

    cluster.finish();

    assertEveryPairReads(KEY, value);
  }

  private void after(int millis, Runnable task) {
    cluster.world().schedule(Duration.ofMillis(millis).toNanos(), task);
  }

  private void awaitOperator(SimNode... nodes) {
    for (SimNode node : nodes) {
      await(() -> node.behind().stream().anyMatch(it -> it.stage() == Stage.WAITING_FOR_OPERATOR));
    }
  }
}
