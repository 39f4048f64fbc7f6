package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Violation;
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
    restartBAndCAsTheCommandBegins();
    justBeforeTheOrder(NOTHING);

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
    putABackAndWipeB(old);
    stall.lift();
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

  @Scenario
  void aPlantedLossOfAValueShowsThoughThePartitionWasNotSeenToWait() {
    put(KEY);
    pass(200);
    List.of(a, b).forEach(this::wipeShards);
    awaitOperator(a, b);
    restartBAndCAsTheCommandBegins();
    justBeforeTheOrder(this::plantLossOnC);

    assertTheEndFinds("not linearizable");
  }

  @Scenario
  void soDoesOneOfADelete() {
    put(KEY);
    b.crash();
    awaitSeal(a, c);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    pass(200);
    putABackAndWipeB(old);
    justBeforeTheOrder(this::plantLossOnC);

    assertTheEndFinds("not linearizable");
  }

  @Scenario
  void andOneOnADiskThatCallsItselfGoodAndSoHasTheLastCopyDropped() {
    put(KEY);
    pass(200);
    Snapshot old = dataOf(a).snapshot();
    put("deleted");
    delete("deleted");
    awaitPurge("deleted");
    pass(200);
    putABackAndWipeB(old);
    plantLossOnC();

    assertTheEndFinds("not linearizable");
  }

  @Scenario
  void anExcusedKeyMustStillBeServed() {
    put(KEY);
    List.of(a, b, c).forEach(this::wipeShards);
    stop(
        message ->
            message instanceof Request.Read read && KEY.equals(new String(read.key(), ISO_8859_1)));

    assertTheEndFinds("fails although the faults have ended");
  }

  private void plantLossOnC() {
    c.storeOf(0).integrity().forget(0, entryOn(c, KEY).key());
  }

  private void assertTheEndFinds(String fault) {
    assertThatThrownBy(() -> cluster.finish(true))
        .isInstanceOf(Violation.class)
        .hasMessageContainingAll(fault, KEY);
    cluster.history().excuseLoss(KEY);
  }

  /** The end of a run waits 100 ms, reads for 300 ms, and then gives the command. */
  private void restartBAndCAsTheCommandBegins() {
    after(150, () -> List.of(b, c).forEach(SimNode::crash));
    after(401, () -> List.of(b, c).forEach(SimNode::start));
  }

  private void justBeforeTheOrder(Runnable task) {
    Gate order = stop(Control.AcceptLoss.class);
    after(900, task);
    after(1000, order::deliver);
  }

  private void putABackAndWipeB(Snapshot old) {
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, old);
    wipeShards(b);
    c.start();
    awaitOperator(a, b, c);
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
