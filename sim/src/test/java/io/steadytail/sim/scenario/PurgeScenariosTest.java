package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;

/** Deleted keys stay deleted when their tombstones go (R7, R8). */
class PurgeScenariosTest extends Scene {
  @Scenario("model: purge,no_era; pitfall 12: queued writes replayed after a purge")
  void aCopyOfAWriteThatArrivesAfterThePurgeIsRefused() {
    Gate late = putWithALateCopyFor(b);
    delete(KEY);
    awaitPurge(KEY);
    late.deliver();
    pass(5);

    assertThat(entryOn(b, KEY)).isNull();
    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: purge,slack1")
  void theVeryFirstPurgeAlreadyRefusesWritesFromTheEraOfItsProof() {
    // Eras stand still while C is out, so the first proof after its return is from the writer's
    // era.
    c.crash();
    await(() -> a.isSealed() && b.isSealed());
    List<Gate> late = List.of(stop(Request.Write.class).to(a), stop(Request.Write.class).to(b, c));
    SimClient writer = newClient();
    late.forEach(gate -> gate.from(writer));
    startPut(writer, KEY);
    late.forEach(Gate::awaitCatch);
    writer.loop().pause();
    put(KEY);
    delete(KEY);
    pass(300);
    c.start();
    await(() -> entryOn(a, KEY) == null);
    late.getFirst().deliver();
    pass(5);

    assertThat(entryOn(a, KEY)).isNull();
    writer.crash();
  }

  @Scenario("model: purge,retry_new_era")
  void aRetriedWriteKeepsItsEra() {
    SimClient stubborn = newClient();
    Gate lost = stop(Request.Write.class).from(stubborn);
    Operation old = startPut(stubborn, KEY);
    lost.awaitCatch();
    put(KEY);
    delete(KEY);
    awaitPurge(KEY);
    lost.lift();

    assertThat(finish(old).result()).isEqualTo(Result.UNCERTAIN);
    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: purge,mix_eras")
  void aReplyFromBeforeAPurgeDoesNotCombineWithOneFromAfter() {
    put(KEY);
    Gate repair = stopRepair();
    Gate missed = stop(Request.Write.class).to(b);
    delete(KEY);
    missed.lift();
    SimClient reader = newClient();
    Gate others = stop(Request.class).from(reader).to(a, c);
    Gate stale = stop(m -> m instanceof Reply.Held held && held.value() != null).from(b).to(reader);
    Operation slow = reader.get(KEY, true, PATIENT, NOTHING);
    stale.awaitCatch().deliver();
    Gate asksAgain = stop(Request.class).from(reader).to(b);
    repair.lift();
    awaitPurge(KEY);
    others.to(c);
    pass(1000);

    assertThat(slow.hasEnded()).isFalse();
    asksAgain.lift();
    assertThat(saved(slow).value()).isNull();
  }

  @Scenario("model: purge,no_floor; pitfall 6: a late tombstone outranks a re-created key")
  void aRecreatedKeyOutranksItsPurgedTombstone() {
    put(KEY);
    put(KEY);
    Gate late = stop(Request.Write.class).to(c);
    delete(KEY);
    late.lift();
    Version tombstone = entryOn(a, KEY).version();
    awaitPurge(KEY);
    String reborn = put(KEY);
    late.deliver();

    assertThat(entryOn(a, KEY).version()).isGreaterThan(tombstone);
    assertEveryPairReads(KEY, reborn);
  }

  @Scenario("model: purge,absent_is_floor")
  void theFloorDoesNotMakeAMissingCopyLookLikeADelete() {
    Gate repair = stopRepair();
    String value = putMissing(b, KEY);
    for (int i = 0; i < 5; i++) {
      put("busy");
    }
    delete("busy");
    assertThat(read(a, b, KEY)).isEqualTo(value);
    repair.lift();
    awaitPurge("busy");
    Gate values = stop(Gate.body(Body.Items.class)).to(b);
    wipe(b);
    values.awaitCatch();

    assertRefused(tryRead(a, b, KEY));
    values.lift();
    assertEveryPairReads(KEY, value);
    assertEveryPairReads("never written", null);
    assertThat(entryOn(a, "never written")).isNull();
  }

  @Scenario("model: rollback,purge,no_discard")
  void aDiskFromBeforeAPurgeIsDiscarded() {
    put(KEY);
    String kept = put("kept");
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitPurge(KEY);
    rollBack(a, old);

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }

  @Scenario("model: rollback,purge,check_purge_once")
  void aPurgeJustAsAnOldDiskReturnsIsNoticed() {
    put(KEY);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitEra(a, 2);
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(a);
    rollBack(a, old);
    listings.awaitCatch();
    pass(300);
    listings.deliver();

    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: rollback,purge,era_one_number")
  void hearingOfANewEraDoesNotMakeAnOldDiskClean() {
    put(KEY);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitPurge(KEY);
    Gate secondGreeting =
        stop(Gate.exchange(call -> call.standing().eras().admission() >= 2)).from(a);
    rollBack(a, old);
    secondGreeting.awaitCatch();
    restart(a);
    secondGreeting.lift();

    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: rollback,purge,enter_while_behind")
  void anEraEnteredWhileBehindDoesNotCountAsClean() {
    put(KEY);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitEra(a, 2);
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(a);
    rollBack(a, old);
    listings.awaitCatch();
    Snapshot behindInANewEra = dataOf(a).snapshot();
    listings.lift();
    awaitWhole(a);
    awaitPurge(KEY);
    rollBack(a, behindInANewEra);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aDiskThatKnowsItMissedAPurgeIsNotMadeCleanByLaterEras() {
    put(KEY);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitPurge(KEY);
    Gate secondGreeting = stop(Gate.exchange(call -> call.standing().eras().missedPurge())).from(a);
    rollBack(a, old);
    secondGreeting.awaitCatch();
    Snapshot aboutToDiscard = dataOf(a).snapshot();
    secondGreeting.deliver();
    put("other");
    delete("other");
    awaitPurge("other");
    rollBack(a, aboutToDiscard);

    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: rollback,purge,proof_no_r5")
  void aConfirmationFromBeforeARollbackProvesNothing() {
    Snapshot firstC = dataOf(c).snapshot();
    put(KEY);
    delete(KEY);
    awaitEra(b, 1);
    Snapshot oneEraBehind = dataOf(b).snapshot();
    awaitEra(b, 2);
    rollBack(b, oneEraBehind);
    awaitWhole(b);
    awaitPurge(KEY);
    String value = putMissing(a, KEY);
    rollBack(c, firstC);
    awaitWhole(c);

    assertEveryPairReads(KEY, value);
  }

  @Scenario("pitfall 11: a tombstone ages out before it reaches every replica")
  void aTombstoneWaitsForAReplicaThatIsAwayForAMonth() {
    put(KEY);
    c.crash();
    delete(KEY);
    cluster.members().forEach(node -> node.setClockErrorMillis(Duration.ofDays(30).toMillis()));
    pass(10_000);
    assertThat(entryOn(a, KEY).isTombstone()).isTrue();
    c.start();

    assertEveryPairReads(KEY, null);
  }

  @Scenario("pitfall 13: an old log segment outlives the tombstone")
  void aValueInOldLogIsNotReplayedAfterItsTombstoneIsPurged() {
    put(KEY);
    putMany("pins the segment", 10, 500);
    delete(KEY);
    putMany("trickle", 40, 500);
    awaitPurge(KEY);
    putMany("trickle", 40, 500);
    cluster.members().forEach(this::restart);

    assertEveryPairReads(KEY, null);
  }

  @Scenario("pitfall 15: a short-lived version is reclaimed before an older one")
  void anExpiredOverwriteDoesNotUncoverTheOlderValue() {
    put(KEY);
    c.crash();
    saved(client.put(KEY, 20, new Expiry.After(50), PATIENT, NOTHING));
    await(() -> valueOn(a, KEY) == null && valueOn(b, KEY) == null);
    putMany("churn", 40, 500);
    c.start();
    awaitWhole(c);
    awaitPurge(KEY);
    cluster.members().forEach(this::restart);

    assertEveryPairReads(KEY, null);
  }

  /** The put is acknowledged by the other two. The gate keeps this replica's copy. */
  private Gate putWithALateCopyFor(SimNode node) {
    Gate late = stop(Request.Write.class).to(node);
    put(KEY);
    late.lift();
    return late;
  }

  /** Returns when the node first tells a peer that it is in the era. */
  private void awaitEra(SimNode node, int era) {
    stop(Gate.exchange(call -> call.standing().eras().admission() >= era))
        .from(node)
        .awaitCatch()
        .deliver();
  }
}
