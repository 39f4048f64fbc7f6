package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** Going on with two members, and stopping when two disks are lost (R4). */
class SealScenariosTest extends Scene {
  @Scenario
  void withOneNodeDownAnotherRestartsAndServes() {
    Gate repair = stopRepair();
    String onlyOnBAndC = putMissing(a, KEY);
    c.crash();
    repair.lift();
    awaitSeal(a, b);
    restart(b);
    assertThat(read(a, b, KEY)).isEqualTo(onlyOnBAndC);
    String newer = put(KEY);
    restart(a);

    assertThat(read(a, b, KEY)).isEqualTo(newer);
  }

  @Scenario
  void aSealedPairServesAfterBothLosePower() {
    c.crash();
    awaitSeal(a, b);
    String value = put(KEY);
    List.of(a, b).forEach(SimNode::cutPower);
    List.of(a, b).forEach(SimNode::start);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aSealedPeerRebuildsALostShardAlone() {
    c.crash();
    awaitSeal(a, b);
    String value = put(KEY);
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void agreeingThatTheThirdIsOutIsNoSealUntilThePullEnds() {
    assertNoRestartBeforeThePullEnds();
  }

  private void assertNoRestartBeforeThePullEnds() {
    stopRepair();
    Snapshot old = dataOf(b).snapshot();
    String value = putMissing(a, KEY);
    c.crash();
    stop(Gate.exchange(call -> call.standing().fence().excludesSomeone())).awaitCatch().deliver();
    pass(100);
    rollBack(b, old);
    pass(3000);

    assertRefused(tryRead(a, b, KEY));
    c.start();
    vouchForRestartsBeside(b, c);
    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aSealedPairReadsPastAWriteThatOnlyOneHolds() {
    String value = put(KEY);
    c.crash();
    awaitSeal(a, b);
    stopRepair();
    putOnlyOn(a, KEY);
    stop(Request.Settle.class);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void untilThePullEndsAReadTakesTheNewerOfTwo() {
    put(KEY);
    stopRepair();
    String onlyOnBAndC = putMissing(a, KEY);
    c.crash();
    stop(Gate.exchange(call -> call.standing().fence().excludesSomeone())).awaitCatch().deliver();
    pass(100);

    assertThat(read(a, b, KEY)).isEqualTo(onlyOnBAndC);
  }

  @Scenario
  void aSealedReplicaWithAnOldDiskGivesNoOldAnswer() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    Snapshot sealedB = dataOf(b).snapshot();
    String value = put(KEY);
    rollBack(b, sealedB);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void theReturnOfTheThirdEndsTheSeal() {
    c.crash();
    awaitSeal(a, b);
    Snapshot sealedB = dataOf(b).snapshot();
    c.start();
    awaitWhole(c);
    stopRepair();
    String value = putMissing(a, KEY);
    c.crash();
    rollBack(b, sealedB);
    pass(3000);

    assertRefused(tryRead(a, b, KEY));
    c.start();
    vouchForRestartsBeside(b, c);
    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  /** B's return has ended the seal, so only C's record shows that C holds all writes. */
  @Scenario
  void aDiskThatIsLostWhileTheThirdCatchesUpNeedsNoOperator() {
    b.crash();
    awaitSeal(a, c);
    String value = put(KEY);
    Gate catchUp = stop(Gate.body(Body.Listing.class)).to(b);
    b.start();
    catchUp.awaitCatch();
    wipeShards(a);
    pass(2000);

    assertThat(a.behind()).noneMatch(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
    catchUp.lift();
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aSecondOutageNeedsASealOfItsOwn() {
    c.crash();
    awaitSeal(a, b);
    c.start();
    awaitWhole(c);
    pass(500);

    assertNoRestartBeforeThePullEnds();
  }

  /** Its partner may believe in the seal too, and must be fenced before the third counts again. */
  @Scenario
  void aSealIsNoWayBackForTheMemberThatItLeftOut() {
    c.crash();
    awaitSeal(a, b);
    put(KEY);
    b.crash();
    c.start();
    pass(3000);

    assertThat(entryOn(c, KEY)).as("pulled without a fence").isNull();
    assertThat(c.behind().getFirst().stage()).isEqualTo(Stage.WAITING_FOR_PEERS);
    assertRefused(tryRead(a, c, KEY));
  }

  @Scenario
  void aRestartThroughASealVoidsEarlierAcknowledgements() {
    c.crash();
    awaitSeal(a, b);
    stopRepair();
    Gate copies = stop(Request.Write.class).to(b);
    Gate acknowledgement = stop(Reply.Stored.class);
    Operation put = startPut(client, KEY);
    acknowledgement.awaitCatch().deliver();
    copies.to(a, b);
    pass(5);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    awaitWhole(a);
    copies.to(a);
    await(() -> valueOn(b, KEY) != null);
    pass(200);

    assertThat(put.hasEnded()).isFalse();
    copies.lift();
    saved(put);
  }

  @Scenario
  void aNodeThatHasJustReturnedIsNotSealedOutAgain() {
    c.crash();
    awaitSeal(a, b);
    Gate slowRedial = stop(PeerMessage.Pong.class).from(c);
    c.start();
    awaitWhole(c);
    pass(80);
    slowRedial.lift();
    pass(500);

    assertThat(cluster.coverage().times("replica: seals")).isEqualTo(1);
  }

  @Scenario
  void aSealThatComesBackWithAnOldDiskIsNotTrusted() {
    c.crash();
    awaitSeal(a, b);
    Snapshot sealedA = dataOf(a).snapshot();
    c.start();
    awaitWhole(c);
    stopRepair();
    String value = putMissing(b, KEY);
    c.crash();
    b.crash();
    rollBack(a, sealedA);
    b.start();
    pass(3000);

    assertRefused(tryRead(a, b, KEY));
    c.start();
    vouchForRestartsBeside(a, b, c);
    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void ofCompetingSealsAtMostOneHolds() {
    String value = put(KEY);
    pass(200);
    Gate firstSeal = stop(Gate.exchange(call -> call.standing().fence().out() == c.id()));
    Gate gossip = stop(PeerMessage.Exchange.class);
    Gate silentC = stop(PeerMessage.Pong.class).from(c);
    Gate staleForB =
        stop(m -> m instanceof PeerMessage.Pong pong && !pong.silentNodes().isEmpty()).to(b);
    firstSeal.from(a).awaitCatch();
    silentC.lift();
    pass(50);
    staleForB.lift();
    gossip.to(a);
    Gate silentA = stop(PeerMessage.class).from(a);
    awaitSeal(b, c);

    assertThat(a.isSealed()).isFalse();
    assertThat(cluster.coverage().times("replica: competing seals")).isPositive();
    assertThat(read(b, c, KEY)).isEqualTo(value);
    String newer = put(KEY);
    restart(b);
    assertThat(read(b, c, KEY)).isEqualTo(newer);
    silentA.lift();
    firstSeal.lift();
    pass(1000);
    assertRefused(tryRead(a, b, KEY));
  }

  @Scenario
  void twoEmptyDisksWaitUntilAnOperatorAcceptsTheLoss() {
    String survivor = put("on all three");
    stopRepair();
    putMissing(c, KEY);
    List.of(a, b).forEach(SimNode::crash);
    List.of(a, b).forEach(node -> dataOf(node).wipeAllBut(SpareMap.FILE));
    List.of(a, b).forEach(SimNode::start);

    assertUnavailableUntilAccepted(a, b);
    assertEveryPairReads("on all three", survivor);
  }

  @Scenario
  void anEmptyDiskAndOneThatIsKnownToBeOldWaitToo() {
    String survivor = put("on all three");
    Snapshot old = dataOf(b).snapshot();
    put("lets the peers see B advance");
    pass(1000);
    stopRepair();
    putMissing(c, KEY);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    rollBack(b, old);
    a.start();

    assertUnavailableUntilAccepted(a, b);
    assertEveryPairReads("on all three", survivor);
  }

  @Scenario
  void aRestartForgetsNoBadDisk() {
    stopRepair();
    putMissing(c, KEY);
    Gate listings = stop(Gate.body(Body.Listing.class)).to(a);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    listings.awaitCatch();
    a.cutPower();
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    listings.lift();
    List.of(a, b).forEach(SimNode::start);

    assertUnavailableUntilAccepted(a, b);
  }

  private void assertUnavailableUntilAccepted(SimNode one, SimNode other) {
    await(() -> one.behind().stream().anyMatch(p -> p.stage() == Stage.WAITING_FOR_OPERATOR));
    pass(5000);
    assertRefused(tryRead(one, other, KEY));
    assertRefused(tryRead(one, c, KEY));
    assertRefused(tryRead(other, c, KEY));
    assertThat(one.behind().getFirst().nodes()).containsExactlyInAnyOrder(one.id(), other.id());

    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(one, other));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, null);
  }
}
