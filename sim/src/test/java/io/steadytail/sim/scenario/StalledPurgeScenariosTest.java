package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** Purging goes on through any one ordinary fault, and through a move (R7). */
class StalledPurgeScenariosTest extends BehindScene {
  private static final int STEPS = 40;

  @Scenario
  void aTombstoneGoesInThatTimeWithNoFault() {
    delete(KEY);
    assertPurgedDespite(() -> {});
  }

  @Scenario
  void itGoesThoughOneLinkIsBroken() {
    separate(a, b);
    delete(KEY);

    assertPurgedDespite(() -> {});
  }

  @Scenario
  void itGoesThoughOneNodeRestartsInEveryEra() {
    delete(KEY);

    assertPurgedDespite(() -> restart(c));
  }

  @Scenario
  void itGoesOnAllThreeDuringARebuild() {
    String last = fill();
    Gate stall = stallRebuild();
    Gate sifts = stop(Gate.exchange(call -> call.standing().eras().missedPurge())).from(c);
    deleteMissing(c, KEY);
    awaitPurgeAlongWithTheOthers(KEY, c);

    assertThat(c.isWhole()).isFalse();
    stall.lift();
    awaitWhole(c);
    sifts.lift();
    assertEveryPairReads(KEY, null);
    assertEveryPairReads(LAST, last);
  }

  @Scenario
  void itGoesWhileANodeThatWasAwayFetchesItsValues() {
    put(KEY);
    pass(200);
    c.crash();
    delete(KEY);
    String last = put(LAST);
    Gate stall = stop(valueOf(LAST)).to(c);
    c.start();
    stall.awaitCatch();
    awaitPurgeAlongWithTheOthers(KEY, c);

    assertThat(c.behind()).singleElement().matches(behind -> behind.voting() && !behind.knownBad());
    stall.lift();
    assertEveryPairReads(KEY, null);
    assertEveryPairReads(LAST, last);
  }

  @Scenario
  void itGoesOnTheNewcomerTooDuringAMove() {
    SimNode n = addSpare();
    String last = fill();
    Gate stall = stallMove(n);
    stop(Gate.exchange(call -> call.standing().eras().missedPurge())).from(n);
    delete(KEY);
    awaitPurgeAlongWithTheOthers(KEY, n);

    assertThat(placement().members()).doesNotContain(n.id());
    stall.lift();
    awaitPromotion(n);
    assertEveryPairReads(KEY, null);
    assertEveryPairReads(LAST, last);
  }

  @Scenario
  void whileThereIsRoomItWaitsForASlowNewcomerWhichThenNeedsNoSift() {
    SimNode n = addSpare();
    fill();
    Gate stall = stallMove(n);
    Gate slow = stop(TOMBSTONE_LISTING).from(n);
    stop(Gate.exchange(call -> call.standing().eras().missedPurge())).from(n);
    delete(KEY);

    assertTombstoneStays(a, KEY);
    slow.lift();
    awaitPurgeOn(KEY, a, b, c);
    stall.lift();
    awaitPromotion(n);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void itGoesWhileADeadNodeIsReplaced() {
    SimNode n = addSpare();
    String last = fill();
    c.crash();
    Gate stall = stallMove(n);
    delete(KEY);
    awaitPurgeOn(KEY, a, b);

    assertThat(placement().members()).doesNotContain(n.id());
    stall.lift();
    awaitPromotion(n);
    assertEveryPairReads(KEY, null);
    assertEveryPairReads(LAST, last);
  }

  private void assertPurgedDespite(Runnable faultInEachEra) {
    for (int step = 0; step < STEPS; step++) {
      faultInEachEra.run();
      awaitWhole(c);
      pass((int) blueprint().replica().eraInterval().toMillis());
    }
    assertThat(List.of(a, b, c))
        .allSatisfy(node -> assertThat(entryOn(node, KEY)).as("the tombstone").isNull());
  }
}
