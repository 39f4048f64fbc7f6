package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.function.Predicate;

/** A node is sealed out before it stops, and a witness lets it back in past a dead peer (R4). */
class OrderlyStopScenariosTest extends Scene {
  private SimNode witness;
  private Snapshot oldA;
  private Snapshot oldC;
  private Gate claimsOfB;
  private List<Gate> aroundB;
  private String newest;

  /** These rules must hold against snapshots that nobody notices. */
  @Override
  Blueprint blueprint() {
    return super.blueprint().withRarePulses();
  }

  @Scenario
  void aPeerMayRestartTheMomentThatANodeHasStopped() {
    String value = putMissing(a, KEY);
    stopInOrder(c);
    restart(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aNodeThatStopsJustAfterAPeerHasDiedWaitsForTheSealThatLetsItBackIn() {
    String value = putMissing(a, KEY);
    c.crash();
    pass(5);
    stopInOrder(b);
    b.start();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aSealDoesNotWaitBehindRoutineRepair() {
    stop(Gate.body(Body.ListChanges.class)).to(c).awaitCatch();
    stop(Gate.exchange(
            call -> call.body() instanceof Body.ListChanges && !call.standing().isSealing()))
        .awaitCatch();
    long startNanos = cluster.world().nowNanos();
    stopInOrder(c);

    assertThat(List.of(a, b)).allMatch(SimNode::isSealed);
    assertThat(cluster.world().nowNanos() - startNanos).isLessThan(300_000_000);
  }

  @Scenario
  void nodesThatStopTogetherDoNotWaitForEachOther() {
    List.of(a, b, c).forEach(SimNode::stop);
    pass(100);

    assertThat(List.of(a, b, c)).noneMatch(SimNode::isRunning);
    assertThat(cluster.coverage().times("replica: seals")).isZero();
  }

  /** A can't tell a dead B from one that is cut off, and would take in a C that had forgotten. */
  @Scenario
  void withoutAWitnessItWaitsForThePeerThatDied() {
    put(KEY);
    stopInOrder(c);
    b.crash();
    c.start();
    pass(3000);

    assertThat(c.behind().getFirst().stage()).isEqualTo(Stage.WAITING_FOR_PEERS);
    assertRefused(tryRead(a, c, KEY));
  }

  @Scenario
  void withAWitnessItComesBackPastThePeerThatDied() {
    addWitness();
    putMissing(a, "before");
    stopInOrder(c);
    String value = put(KEY);
    b.crash();
    c.start();

    assertThat(read(a, c, KEY)).isEqualTo(value);
    assertThat(read(a, c, "before")).isNotNull();
    String newer = put(KEY);
    awaitSeal(a, c);
    restart(a);
    assertThat(read(a, c, KEY)).isEqualTo(newer);
    b.start();
    awaitWhole(b);
    assertEveryPairReads(KEY, newer);
  }

  @Scenario
  void orThePeerComesBackFirst() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    wipeShards(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void orBothPeersRestart() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    List.of(a, b).forEach(SimNode::cutPower);
    List.of(a, b).forEach(SimNode::start);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aPeerThatWasOnlyCutOffTakesInNobodyWhoHasForgotten() {
    addWitness();
    goOnWithoutBWhileItRuns();
    forgetAndMeetOnlyB(c, a);
  }

  @Scenario
  void norItsOldPartner() {
    addWitness();
    goOnWithoutBWhileItRuns();
    forgetAndMeetOnlyB(a, c);
  }

  @Scenario
  void aWitnessThatHasRestartedGivesNoSealAgain() {
    addWitness();
    goOnWithoutBWhileItRuns();
    restart(witness);
    await(witness::hasStarted);
    forgetAndMeetOnlyB(c, a);
  }

  @Scenario
  void aPeerWithNoEscrowIsNotSealedWhileItsPartnerHasOne() {
    addWitness();
    Gate noWitnessForB = stop(PeerMessage.Pong.class).from(witness).to(b);
    Gate news = stop(Gate.exchange(call -> call.standing().escrow() != null));
    c.stop();
    stop(Gate.exchange(call -> call.standing().fence().excludesSomeone())).from(b).awaitCatch();
    news.deliver();
    noWitnessForB.lift();
    pass(1000);

    assertThat(b.isSealed()).isFalse();
  }

  @Scenario
  void aPeerThatGaveUpItsEscrowAloneTakesInNobodyWhoHasForgotten() {
    addWitness();
    put(KEY);
    stopInOrder(c);
    // A serves B's pulls but gets no answers, so it keeps the escrow that B is about to give up.
    Predicate<Message> answers =
        Gate.body(Body.Answer.class).or(PeerMessage.Pong.class::isInstance);
    Gate unanswered = stop(answers).from(b).to(a);
    Gate noWitnessForB = stop(PeerMessage.Pong.class).from(witness).to(b);
    Predicate<Message> noEscrow = Gate.exchange(call -> call.standing().escrow() == null);
    stop(noEscrow.and(Gate.body(Body.ListChanges.class))).from(b).to(a).awaitCatch().deliver();
    pass(200);
    takeCBackWithoutB();
    unanswered.lift();
    noWitnessForB.lift();
    forgetAndMeetOnlyB(a, c);
  }

  @Scenario
  void theSealOfANodeThatStaysAwayComesToNeedNoWitness() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    pass(8000);
    List.of(a, b, witness).forEach(SimNode::cutPower);
    startOnlyToGrantLeases(witness);
    List.of(a, b).forEach(SimNode::start);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void soDoesOneWhoseWitnessDies() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    witness.crash();
    startOnlyToGrantLeases(witness);
    pass(1000);
    restart(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  /** An open outage: those two can't tell this from B's snapshot beside a removed A (R13). */
  @Scenario
  void aPeerShouldComeBackWithinItsLeaseThoughHalfOfTheNodesAreDown() throws Exception {
    addWitness();
    stopInOrder(c);
    put(KEY);
    stopInOrder(b);
    witness.crash();
    b.start();
    pass(2000);

    KnownBug.expectFailure("a vote", () -> assertThat(b.isWhole()).as("a vote").isTrue());
    witness.start();
    awaitWhole(b);
  }

  @Scenario
  void aPeerWhoseProcessCrashesAlongWithTheWitnessComesBack() {
    cluster.keepEndMarks();
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    b.crash();
    witness.crash();
    b.start();
    witness.start();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aPeerThatStopsInOrderTooComesBackWithoutTheWitness() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    stopInOrder(b);
    witness.crash();
    startOnlyToGrantLeases(witness);
    b.start();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void evenIfItAnswersPingsBeforeItSaysThatItHasRestarted() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    stopInOrder(b);
    witness.crash();
    startOnlyToGrantLeases(witness);
    Gate news = stop(PeerMessage.Exchange.class).from(b);
    b.start();
    pass(1000);
    news.lift();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void andSoDoBoth() {
    addWitness();
    stopInOrder(c);
    String value = put(KEY);
    List.of(b, a).forEach(this::stopInOrder);
    witness.crash();
    startOnlyToGrantLeases(witness);
    List.of(a, b).forEach(SimNode::start);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aWaiverIsNoWayPastATermThatTheOtherOpenedAndForgot() {
    addWitness();
    put(KEY);
    stopInOrder(c);
    stopInOrder(b);
    takeCBackWithoutB();
    a.crash();
    b.start();
    forgetAndMeetOnlyB(a, c);
  }

  @Scenario
  void oneThatOpenedATermAndForgotItWaivesNothing() {
    addWitness();
    goOnWithoutBWhileItRuns();
    c.crash();
    rollBack(a, oldA);
    await(a::hasStarted);
    stopInOrder(a);
    oldA = dataOf(a).snapshot();
    forgetAndMeetOnlyB(a, c);
  }

  private void goOnWithoutBWhileItRuns() {
    put(KEY);
    stopInOrder(c);
    pass(50);
    takeCBackWithoutB();
  }

  private void takeCBackWithoutB() {
    oldA = dataOf(a).snapshot();
    oldC = dataOf(c).snapshot();
    claimsOfB = stop(PeerMessage.Claim.class).from(b);
    aroundB = List.of(separate(a, b), separate(b, c));
    c.start();
    awaitWhole(c);
    newest = putMissing(b, KEY);
  }

  private void forgetAndMeetOnlyB(SimNode forgetful, SimNode holder) {
    holder.crash();
    forgetful.crash();
    dataOf(forgetful).rollBack(forgetful.equals(a) ? oldA : oldC);
    aroundB.forEach(Gate::lift);
    claimsOfB.lift();
    forgetful.start();
    pass(3000);

    assertRefused(tryRead(b, forgetful, KEY));
    holder.start();
    // Only C is shown to have been put back, so only then does a disk count as lost.
    if (forgetful.equals(c)) {
      assertWaitsAndVouchFor(holder, forgetful);
    } else {
      assertNeedsNoOperator(holder);
    }
    assertThat(read(b, forgetful, KEY)).isEqualTo(newest);
  }

  /** Two nodes of four have no lease (R13). */
  private void startOnlyToGrantLeases(SimNode node) {
    stop(PeerMessage.class).across(node);
    stop(Control.class).across(node);
    node.start();
  }

  private void addWitness() {
    witness = cluster.addNode();
    await(witness::hasStarted);
    awaitStatus(ClusterStatus::balanced);
    assertThat(placement().members()).doesNotContain(witness.id());
  }

  private void stopInOrder(SimNode node) {
    node.stop();
    await(() -> !node.isRunning());
  }
}
