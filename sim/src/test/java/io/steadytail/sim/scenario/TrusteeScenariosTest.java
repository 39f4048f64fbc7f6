package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A member that has ended a seal needs only one of the pair for the rest of its return (R4). */
class TrusteeScenariosTest extends Scene {
  /** These rules must hold against snapshots that no pulse shows up. */
  @Override
  Blueprint blueprint() {
    return super.blueprint().withRarePulses();
  }

  @Scenario
  void theThirdComesBackThoughOneOfThePairDiesAsItLists() {
    String before = putMissing(a, "before");
    c.crash();
    awaitSeal(a, b);
    String value = put(KEY);

    Gate listings = startCUpToItsListing();
    b.crash();
    listings.lift();

    assertThat(read(a, c, KEY)).isEqualTo(value);
    assertThat(read(a, c, "before")).isEqualTo(before);
    awaitSeal(a, c);
    String newer = put(KEY);
    wipeShards(a);
    assertThat(read(a, c, KEY)).isEqualTo(newer);
  }

  @Scenario
  void soDoesOneWithAnEmptyDisk() {
    String value = putMissing(a, KEY);
    c.crash();
    dataOf(c).wipeAllBut(SpareMap.FILE);
    awaitSeal(a, b);

    Gate listings = startCUpToItsListing();
    b.crash();
    listings.lift();

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void oneWithAnOldDiskStillDropsAFailedWriteThatTheOthersNeverSaw() {
    String value = put(KEY);
    Gate repair = stopRepair();
    putOnlyOn(c, KEY);
    Snapshot withTheFailedWrite = dataOf(c).snapshot();
    wipe(c);
    awaitWhole(c);
    repair.lift();
    c.crash();
    dataOf(c).rollBack(withTheFailedWrite);
    awaitSeal(a, b);

    Gate sifting = stop(Gate.body(Body.ListVersions.class));
    c.start();
    sifting.awaitCatch();
    b.crash();
    sifting.lift();
    awaitWhole(c);

    assertThat(valueOn(c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aPeerThatHadNotPulledItsPartnerIsNotEnough() {
    Gate pullsOfA = stop(Gate.body(Body.ListChanges.class)).from(a);
    Snapshot old = dataOf(c).snapshot();
    String value = putMissing(a, KEY);
    Gate repair = stop(Gate.body(Body.ListChanges.class)).from(b).to(c);
    c.crash();
    dataOf(c).rollBack(old);
    await(b::isSealed);

    Gate listings = startCUpToItsListing();
    b.crash();
    listings.lift();
    repair.lift();

    assertCWaitsForB();
    assertNeedsNoOperator(b);
    pullsOfA.lift();
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void norIsOneThatHasStartedSince() {
    c.crash();
    awaitSeal(a, b);
    Snapshot sealedA = dataOf(a).snapshot();
    String value = put(KEY);

    Gate listings = startCUpToItsListing();
    b.crash();
    rollBack(a, sealedA);
    listings.lift();

    assertCWaitsForB();
    assertBWaitsOnlyIfItShowsUpTheSnapshotOfA();
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void norOneThatHasLostItsDiskSince() {
    c.crash();
    awaitSeal(a, b);
    String value = put(KEY);

    Gate listings = startCUpToItsListing();
    b.crash();
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    listings.lift();

    assertCWaitsForB();
    assertWaitsAndVouchFor(b, a);
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  /** See journal/bugs/snapshot-past-a-reserved-term.md. */
  @Scenario
  void aTrusteesSnapshotIsDoubtedThoughItsPartnerOnlyReservedTheNextTerm() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    Gate repair = stopRepair().from(b);
    Snapshot old = dataOf(a).snapshot();
    Gate listings = startCUpToItsListing();
    b.crash();
    listings.lift();
    awaitWhole(c);
    repair.lift();

    assertAIsDoubtedBesideAWipedC(old, b::start);
  }

  /** The same bug. */
  @Scenario
  void soIsOneFromBetweenTheReservationAndTheFence() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    Gate repair = stopRepair().from(b);
    Gate listings = startCUpToItsListing();
    Snapshot old = dataOf(a).snapshot();
    listings.deliver();
    awaitWhole(c);
    Gate apart = stop(PeerMessage.class).across(b);
    pass(20);
    repair.lift();

    assertAIsDoubtedBesideAWipedC(old, apart::lift);
  }

  private void assertAIsDoubtedBesideAWipedC(Snapshot ofA, Runnable returnOfB) {
    String written = putMissing(b, KEY);
    a.crash();
    c.crash();
    dataOf(a).rollBack(ofA);
    dataOf(c).wipeAllBut(SpareMap.FILE);
    returnOfB.run();
    a.start();
    c.start();
    awaitVoteOrDemand(a);
    pass(1000);

    assertThat(List.of(valueOn(a, KEY), valueOn(b, KEY))).doesNotContain(written);
    assertRefused(tryRead(a, b, KEY));
    assertRefused(tryRead(a, c, KEY));
    assertRefused(tryRead(b, c, KEY));
    assertThat(a.behind())
        .singleElement()
        .matches(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
    List<SimNode> named = a.behind().getFirst().nodes().stream().map(cluster::withId).toList();
    assertThat(named).contains(a, c);

    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(named);
    awaitWhole(a, b, c);
    assertThat(List.of(a, b, c))
        .allMatch(node -> node.storeOf(0).replication().lossMark(0) > 0, "records the loss");
  }

  @Scenario
  void aPauseOfTheOnePeerCostsOnlyItsOwnTime() {
    String value = put(KEY);
    c.crash();
    dataOf(c).wipeAllBut(SpareMap.FILE);
    pauseAAsCReturnsWithoutB();
    a.resume();
    pass(3000);

    assertThat(c.behind()).isEmpty();
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void soDoesACutWhileAnOldDiskIsSifted() {
    String value = put(KEY);
    Gate cut = cutAOffAsCSiftsWithoutB();
    cut.lift();

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void theDeadOneMayBeRemovedDuringTheCut() {
    String value = put(KEY);
    c.crash();
    dataOf(c).wipeAllBut(SpareMap.FILE);
    awaitSeal(a, b);
    Gate listings = startCUpToItsListing();
    b.crash();
    Gate cut = separate(a, c);
    listings.lift();
    cluster.operator().remove(b);
    await(cluster.operator()::isIdle);
    pass(1000);
    cut.lift();

    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void aSilentPeerThatComesBackWithAnOldDiskIsNotEnough() {
    c.crash();
    awaitSeal(a, b);
    Snapshot sealedA = dataOf(a).snapshot();
    String value = put(KEY);
    pauseAAsCReturnsWithoutB();
    rollBack(a, sealedA);

    assertCWaitsForB();
    assertBWaitsOnlyIfItShowsUpTheSnapshotOfA();
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aSilentPeerThatIsRemovedIsNotAwaited() {
    String value = put(KEY);
    c.crash();
    pauseAAsCReturnsWithoutB();
    a.crash();
    b.start();
    cluster.operator().remove(a);
    assertWaitsAndVouchFor(b, a);

    assertThat(saved(finish(client.get(KEY, true, PATIENT, NOTHING))).value()).isEqualTo(value);
    awaitWhole(b, c);
  }

  @Scenario
  void norIsItAwaitedForASift() {
    put(KEY);
    cutAOffAsCSiftsWithoutB();
    a.crash();
    b.start();
    cluster.operator().remove(a);

    await(() -> c.behind().getFirst().stage() == Stage.WAITING_FOR_OPERATOR);
    assertWaitsAndVouchFor(b, a, c);
    awaitWhole(b, c);
  }

  @Scenario
  void oneThatCanNoLongerCallThePairIsSealedOutAgain() {
    c.crash();
    awaitSeal(a, b);
    Gate listings = startCUpToItsListing();
    assertThat(a.isSealed()).isFalse();
    stop(PeerMessage.Ping.class).from(c);
    pass(200);
    listings.lift();

    awaitSeal(a, b);
  }

  private Gate cutAOffAsCSiftsWithoutB() {
    awaitWhole(c);
    Snapshot old = dataOf(c).snapshot();
    restart(c);
    awaitWhole(c);
    c.crash();
    dataOf(c).rollBack(old);
    awaitSeal(a, b);
    Gate sifting = stop(Gate.body(Body.ListVersions.class));
    c.start();
    sifting.awaitCatch();
    b.crash();
    Gate cut = separate(a, c);
    sifting.lift();
    pass(1000);
    return cut;
  }

  private void pauseAAsCReturnsWithoutB() {
    awaitSeal(a, b);
    Gate listings = startCUpToItsListing();
    b.crash();
    a.pause();
    listings.lift();
    pass(1000);
    assertThat(c.behind().getFirst().stage()).isEqualTo(Stage.WAITING_FOR_PEERS);
    assertThat(c.behind().getFirst().nodes()).containsExactlyInAnyOrder(a.id(), b.id());
  }

  private Gate startCUpToItsListing() {
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    return listings.awaitCatch();
  }

  /**
   * A's disk counts as lost only if the cursor that B last saved is past the snapshot, which the
   * seed decides. An operator is needed then, and only then.
   */
  private void assertBWaitsOnlyIfItShowsUpTheSnapshotOfA() {
    AtomicBoolean shownUp = new AtomicBoolean();
    cluster
        .network()
        .addFilter(
            (_, to, message, _) -> {
              if (message instanceof PeerMessage.Exchange call
                  && call.from() == b.id()
                  && to.host().equals(a.name())
                  && !a.storeOf(0).replication().hasReached(call.standing().cursor().position())) {
                shownUp.set(true);
              }
              return true;
            });
    awaitVoteOrDemand(b);
    if (shownUp.get()) {
      assertWaitsAndVouchFor(b, a);
    } else {
      assertNeedsNoOperator(b);
    }
  }

  /** Then it starts B. */
  private void assertCWaitsForB() {
    pass(3000);
    assertRefused(tryRead(a, c, KEY));
    assertThat(c.behind().getFirst().stage()).isEqualTo(Stage.WAITING_FOR_PEERS);
    assertThat(c.behind().getFirst().nodes()).containsExactly(b.id());
    b.start();
  }
}
