package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** Starts from empty and old disks (R4, R5). */
class CatchUpScenariosTest extends Scene {
  @Scenario("model: wipe,one_peer")
  void anEmptyDiskWaitsForBothPeers() {
    Gate repair = stopRepair();
    String value = putMissing(c, KEY);
    Gate apart = separate(a, b);
    wipe(a);
    pass(3000);

    assertRefused(tryRead(a, c, KEY));
    apart.lift();
    awaitWhole(a);
    assertThat(valueOn(a, KEY)).isEqualTo(value);
    repair.from(b, c); // A and C may need A's repair to agree on a fence.
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario("pitfall 7: a primary that returns empty before anyone notices")
  void aNodeThatIsEmptyAtOnceNeverSaysAbsent() {
    stopRepair();
    String value = putMissing(c, KEY);
    cluster.network().isolate(b.name());
    wipe(a);
    for (int tries = 0; tries < 20; tries++) {
      assertRefused(tryRead(a, c, KEY));
    }
    cluster.network().heal();

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario("model: rollback,no_catchup")
  void aDiskThatLooksIntactStillCatchesUpBeforeItVotes() {
    stopRepair();
    Snapshot old = dataOf(b).snapshot();
    String value = putMissing(a, KEY);
    Gate listings = stop(Gate.body(Body.Listing.class)).to(b);
    rollBack(b, old);
    listings.awaitCatch();

    assertRefused(tryRead(a, b, KEY));
    listings.lift();
    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario("model: rollback,vouch")
  void aRunningPeerWithoutASealIsNotEnough() {
    stopRepair();
    Snapshot old = dataOf(c).snapshot();
    String value = putMissing(b, KEY);
    a.crash();
    rollBack(c, old);
    pass(3000);

    assertRefused(tryRead(b, c, KEY));
    a.start();
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario("model: wipe,no_abstain")
  void aReplicaAbstainsOnAKeyThatItKnowsItLacks() {
    String untouched = put("other");
    stopRepair();
    Snapshot old = dataOf(b).snapshot();
    String value = putMissing(c, KEY);
    Gate values = stop(Gate.body(Body.Items.class)).to(b);
    rollBack(b, old);
    values.awaitCatch();

    assertRefused(tryRead(b, c, KEY));
    assertThat(read(b, c, "other")).isEqualTo(untouched);
    wipe(b);
    pass(2000);
    assertRefused(tryRead(b, c, KEY));
    values.lift();
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario("model: wipe,no_fence")
  void anAcknowledgementFromAWipedDiskCountsNoMore() {
    stopRepair();
    Operation put = acknowledgedOnlyBy(a);
    // Peers that redial late leave it out again, and only the repair would tell it so.
    Gate rejoining = stop(Gate.exchange(_ -> true)).from(a);
    wipe(a);
    for (SimNode peer : List.of(b, c)) {
      stop(PeerMessage.Pong.class).from(a).to(peer).awaitCatch().deliver();
    }
    rejoining.deliver();
    awaitWhole(a);

    assertOneMoreCopyIsNotEnough(put, c, a, b);
  }

  @Scenario("model: wipe,no_inherit_vec")
  void aRebuiltDiskInheritsTheFencesOfOthers() {
    stopRepair();
    Operation put = acknowledgedOnlyBy(b);
    wipe(b);
    awaitWhole(b);
    wipe(c);
    awaitWhole(c);

    assertOneMoreCopyIsNotEnough(put, c, a, b);
  }

  @Scenario("model: rollback,inc_from_disk")
  void theSameOldDiskTwiceTakesTwoDifferentFences() {
    stopRepair();
    Snapshot old = dataOf(c).snapshot();
    rollBack(c, old);
    awaitWhole(c);
    Operation put = acknowledgedOnlyBy(c);
    rollBack(c, old);
    awaitWhole(c);

    assertOneMoreCopyIsNotEnough(put, a, b, c);
  }

  @Scenario("model: wipe,bounded_list")
  void aKeyOverwrittenDuringAListingIsStillListed() {
    putMany("filler", 12, 20);
    stopRepair();
    putMissing(a, KEY);
    Gate laterPages =
        stop(Gate.exchange(
                call ->
                    call.body() instanceof Body.ListChanges list && list.after().sequence() > 0))
            .from(c)
            .to(b);
    wipe(c);
    laterPages.awaitCatch();
    putOnlyOn(b, KEY);
    laterPages.deliver();

    assertThat(read(a, c, KEY)).isNotNull();
  }

  @Scenario("model: rollback,no_history")
  void aCursorIntoAHistoryThatWasRolledBackIsVoid() {
    Snapshot emptyB = dataOf(b).snapshot();
    for (int i = 0; i < 30; i++) {
      put(KEY);
    }
    pass(1000);
    stopRepair();
    Snapshot aWithAFarCursor = dataOf(a).snapshot();
    String value = putMissing(c, KEY);
    rollBack(b, emptyB);
    awaitWhole(b);
    rollBack(a, aWithAFarCursor);

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario("model: crash,wipe,need_forever")
  void aListedVersionThatVanishesIsNotAwaitedForEver() {
    stopRepair();
    putOnlyOn(b, KEY);
    Gate fetches = stop(Gate.body(Body.Fetch.class)).from(c);
    restart(c);
    fetches.awaitCatch();
    wipe(b);
    fetches.lift();
    vouchForRestartsBeside(b, c);
    awaitWhole(b, c);

    assertThat(read(a, c, KEY)).isNull();
  }

  @Scenario("pitfall 20: progress saved apart from the data")
  void powerCutsDuringCatchUpSkipNothing() {
    c.crash();
    putMany("missed", 40, 200);
    for (int keys = 3; keys < 40; keys += 6) {
      int wanted = keys;
      c.start();
      await(() -> c.hasStarted() && c.storeOf(0).size(0).values() >= wanted);
      c.cutPower();
    }
    c.start();
    awaitWhole(c);

    assertThat(c.storeOf(0).size(0).values()).isEqualTo(40);
  }

  @Scenario
  void everyAcknowledgedWriteSurvivesAPowerCutOfAllNodes() {
    stopRepair();
    Gate third = stop(Request.Write.class).to(c);
    Operation put = startPut(client, KEY);
    await(put::hasEnded);
    cluster.members().forEach(this::restart);
    third.lift();

    assertEveryPairReads(KEY, put.value());
  }

  @Scenario
  void aPausedNodeThatWasSealedOutFencesBeforeItVotes() {
    put(KEY);
    c.pause();
    await(() -> a.isSealed() && b.isSealed());
    String value = put(KEY);
    Gate news = stop(PeerMessage.class).to(c);
    c.resume();

    assertRefused(tryRead(a, c, KEY));
    news.lift();
    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  /** Starts a put that one replica acknowledges, and of which no other copy gets through. */
  private Operation acknowledgedOnlyBy(SimNode holder) {
    Gate others = stop(Request.Write.class).to(allBut(holder));
    Gate acknowledgement = stop(Reply.Stored.class);
    Operation put = startPut(client, KEY);
    acknowledgement.awaitCatch().deliver();
    others.lift();
    copies = stop(Request.Write.class);
    pass(5);
    return put;
  }

  private Gate copies;

  private void assertOneMoreCopyIsNotEnough(
      Operation put, SimNode newHolder, SimNode without, SimNode alsoWithout) {
    copies.to(without, alsoWithout);
    await(() -> valueOn(newHolder, KEY) != null);
    pass(200);

    assertThat(read(without, alsoWithout, KEY)).isNull();
    assertThat(put.hasEnded()).isFalse();
    copies.lift();
    assertEveryPairReads(KEY, saved(put).value());
  }
}
