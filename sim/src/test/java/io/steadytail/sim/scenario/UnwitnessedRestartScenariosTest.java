package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A member that restarts may be a snapshot from just before its last writes. If the only other disk
 * that can have held those is lost, the partition waits for an operator (R4).
 */
class UnwitnessedRestartScenariosTest extends Scene {
  @Scenario
  void aSnapshotFromTheMomentAtWhichTheThirdDied() {
    put(KEY);
    c.crash();
    loseAWriteOfAAndB(dataOf(b).snapshot());
    List.of(a, b, c).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  @Scenario
  void aThirdThatRanOnButWasCutOffIsNoWitness() {
    put(KEY);
    Gate apart = cutOffC();
    loseAWriteOfAAndB(dataOf(b).snapshot());
    apart.lift();
    List.of(a, b).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  @Scenario
  void aSnapshotBesideAPartnerThatIsRemoved() {
    put(KEY);
    c.crash();
    loseAWriteOfAAndB(dataOf(b).snapshot());
    List.of(b, c).forEach(SimNode::start);
    cluster.addNode();
    cluster.operator().remove(a);
    await(() -> cluster.map().isRemoved(a.id()));
    assertBWaitsAndAccept();
  }

  /** The snapshot says that A is left out, but C knows of a term that it never reserved. */
  @Scenario
  void aSnapshotFromJustBeforeTheLostNodeCameBack() {
    put(KEY);
    a.crash();
    awaitSeal(b, c);
    Gate repair = stopRepair().from(c);
    Snapshot old = dataOf(b).snapshot();
    a.start();
    awaitWhole(a);
    Gate apart = cutOffC();
    loseAWriteOfAAndB(old);
    List.of(apart, repair).forEach(Gate::lift);
    List.of(a, b).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  @Scenario
  void theSameIfTheThirdOnlyReservedThatTerm() {
    put(KEY);
    a.crash();
    awaitSeal(b, c);
    Gate repair = stopRepair().from(c);
    Snapshot old = dataOf(b).snapshot();
    bringBackAsCDies(a, () -> {});
    loseAWriteOfAAndB(old);
    repair.lift();
    List.of(a, b, c).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  @Scenario
  void aSnapshotThatHadReservedTheTermButNotSeenItOpen() {
    put(KEY);
    a.crash();
    awaitSeal(b, c);
    Gate repair = stopRepair().from(c);
    List<Snapshot> old = new ArrayList<>();
    bringBackAsCDies(a, () -> old.add(dataOf(b).snapshot()));
    loseAWriteOfAAndB(old.getFirst());
    repair.lift();
    List.of(a, b, c).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  /** C's seal holds every write of the snapshot's term, but none of the next. */
  @Scenario
  void aSnapshotOfANodeThatWasSealedOutAndCameBackAsTheThirdDied() {
    put(KEY);
    b.crash();
    awaitSeal(a, c);
    Snapshot old = dataOf(b).snapshot();
    bringBackAsCDies(b, () -> {});
    loseAWriteOfAAndB(old);
    List.of(a, b, c).forEach(SimNode::start);
    assertBWaitsAndAccept();
  }

  @Scenario
  void aPairNeedsNoOperatorIfTheEmptyThirdReachesThemBeforeTheyMeet() {
    a.crash();
    awaitSeal(b, c);

    assertThePairNeedsNoOperatorIfItMeetsLast(List.of());
  }

  /** Without a seal, only the fence that left A out says that it has had no part in a write. */
  @Scenario
  void norDoesOneThatHadYetToSeal() {
    Predicate<Message> listing =
        Gate.exchange(
            call ->
                call.body() instanceof Body.Listing && call.standing().fence().excludesSomeone());
    List<Gate> sealing = List.of(stop(listing).from(b), stop(listing).from(c));
    a.crash();
    sealing.forEach(Gate::awaitCatch);

    assertThePairNeedsNoOperatorIfItMeetsLast(sealing);
  }

  @Scenario
  void aPowerCutThatKillsADiskLosesNothingOnceTheAdviceIsTaken() {
    put("deleted");
    delete("deleted");
    stopRepair();
    String onB = putMissing(c, KEY);
    String onC = putMissing(b, "other");
    List.of(a, b, c).forEach(SimNode::cutPower);
    wipeShards(a);
    List.of(b, c).forEach(SimNode::start);
    await(b::hasStarted);
    awaitStatus(now -> now.problems().stream().anyMatch(p -> p.remedy().contains("loses nothing")));
    assertThat(status().problems().getFirst().remedy())
        .contains("restarted", "snapshot", "steadytail accept-loss", a.name(), b.name(), c.name());
    vouchForRestartsBeside(a, b, c);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, onB);
    assertEveryPairReads("other", onC);
    assertEveryPairReads("deleted", null);
  }

  @Scenario
  void aPowerCutDuringARebuildNeedsNoOperator() {
    String value = put(KEY);
    Gate rebuild = stop(Gate.body(Body.Listing.class)).to(a);
    wipeShards(a);
    rebuild.awaitCatch();
    pass(100);
    List.of(a, b, c).forEach(SimNode::cutPower);
    rebuild.lift();
    List.of(a, b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void norDoesANodeThatWasSealedOutAndReturnsBesideAnEmptyDisk() {
    b.crash();
    awaitSeal(a, c);
    String value = put(KEY);
    b.start();
    wipeShards(a);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  private void assertThePairNeedsNoOperatorIfItMeetsLast(List<Gate> untilTheCrash) {
    String value = put(KEY);
    List.of(b, c).forEach(SimNode::crash);
    untilTheCrash.forEach(Gate::lift);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    Gate apart = stop(PeerMessage.Exchange.class).from(b, c).to(b, c);
    List.of(a, b, c).forEach(SimNode::start);
    apart.awaitCatch();
    pass(1000);
    apart.lift();

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  /** C reserves the term of the node that was left out, and never hears that it has opened. */
  private void bringBackAsCDies(SimNode leftOut, Runnable beforeAnyoneHears) {
    Gate opening = stop(Gate.exchange(call -> call.standing().presence().fenced())).from(leftOut);
    leftOut.start();
    opening.awaitCatch();
    c.crash();
    beforeAnyoneHears.run();
    opening.deliver();
    awaitWhole(leftOut);
  }

  private Gate cutOffC() {
    Gate apart = stop(PeerMessage.class).across(c);
    pass(20);
    return apart;
  }

  /** C's seal is in escrow, so A may take B back in a term that C never reserved. */
  @Scenario
  void aSnapshotOfAStoppedNodeThatCameBackThroughAnEscrow() {
    stopBUnderAnEscrow();
    Snapshot old = dataOf(b).snapshot();
    loseAWriteOfTheNextTerm(b, old);
  }

  @Scenario
  void aSnapshotOfTheSurvivorThatTookItBack() {
    stopBUnderAnEscrow();
    Snapshot old = dataOf(a).snapshot();
    loseAWriteOfTheNextTerm(a, old);
  }

  private void stopBUnderAnEscrow() {
    SimNode witness = cluster.addNode();
    await(witness::hasStarted);
    awaitStatus(ClusterStatus::balanced);
    put(KEY);
    b.stop();
    await(() -> !b.isRunning());
    pass(50);
  }

  private void loseAWriteOfTheNextTerm(SimNode restored, Snapshot old) {
    Gate apart = stop(PeerMessage.class).across(c);
    b.start();
    awaitWhole(b);
    putMissing(c, KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(restored == a ? b : a).wipeAllBut(SpareMap.FILE);
    dataOf(restored).rollBack(old);
    apart.lift();
    List.of(a, b).forEach(SimNode::start);
    assertWaitsAndAccept(restored);
  }

  private void loseAWriteOfAAndB(Snapshot ofB) {
    putMissing(c, KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    dataOf(b).rollBack(ofB);
  }

  private void assertBWaitsAndAccept() {
    assertWaitsAndAccept(b);
  }

  private void assertWaitsAndAccept(SimNode restored) {
    awaitVoteOrDemand(restored);
    pass(1000);
    assertThat(restored.behind())
        .as("the snapshot's state")
        .singleElement()
        .matches(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR && !copy.voting());
    assertRefused(tryRead(restored, c, KEY));
    cluster.history().excuseLoss(KEY);
    cluster
        .operator()
        .acceptLoss(restored.behind().getFirst().nodes().stream().map(cluster::withId).toList());
    awaitWhole(restored, c);
    await(() -> c.storeOf(0).replication().lossMark(0) > 0);
  }
}
