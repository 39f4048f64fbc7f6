package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import java.util.List;

/** Two nodes purge a tombstone while the third is away, and no disk is lost. */
class MissedPurgeScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return Blueprint.onePartition().withEagerPairs();
  }

  @Scenario
  void twoNodesRestartOnceTheThirdHasCaughtUp() {
    String kept = purgeWithoutC();
    c.start();
    awaitWhole(c);
    List.of(a, b).forEach(this::restart);

    awaitWhole(a, b, c);
    assertEveryPairReads("kept", kept);
    assertEveryPairReads(KEY, null);
  }

  /** An open bug. See journal/closed-after-a-loss.md. */
  @Scenario
  void twoNodesRestartBesideACopyThatMissedTheirPurge() throws Exception {
    String kept = purgeWithoutC();
    List<Gate> reserved = List.of(stopWordOfAReservedTerm(a), stopWordOfAReservedTerm(b));
    c.start();
    reserved.forEach(Gate::awaitCatch);
    List.of(a, b).forEach(this::restart);
    reserved.forEach(Gate::lift);
    await(() -> c.isWhole() || waitsForOperator(c));
    pass(1000);

    KnownBug.expectFailure(
        "whole nodes",
        () -> assertThat(List.of(a, b, c)).as("whole nodes").allMatch(SimNode::isWhole));
    assertThat(waitsForOperator(c)).isTrue();
    cluster.operator().acceptLoss(List.of(a, b, c));
    awaitWhole(a, b, c);
    assertEveryPairReads("kept", kept);
    assertEveryPairReads(KEY, null);
  }

  /** Its seal has then ended, but C's new term is not open. */
  private Gate stopWordOfAReservedTerm(SimNode node) {
    return stop(Gate.exchange(call -> call.standing().reserved() > call.standing().fence().term()))
        .from(node)
        .to(c);
  }

  private static boolean waitsForOperator(SimNode node) {
    return node.behind().stream().anyMatch(it -> it.stage() == Stage.WAITING_FOR_OPERATOR);
  }

  private String purgeWithoutC() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    delete(KEY);
    await(() -> entryOn(a, KEY) == null && entryOn(b, KEY) == null);
    return kept;
  }
}
