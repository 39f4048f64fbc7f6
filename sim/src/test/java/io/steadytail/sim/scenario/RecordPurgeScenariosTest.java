package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Conditional writes stay right while their records and tombstones are purged (C9, C10). */
class RecordPurgeScenariosTest extends RoundScene {
  @Scenario
  void aKeyAtRestKeepsItsValueAndLosesItsRecord() {
    int bytes = append(a).bytes() + append(b).bytes();
    awaitNoRecords();

    assertThat(foundBy(append(c))).isEqualTo(bytes);
  }

  @Scenario
  void aConditionalDeleteLeavesNothingBehind() {
    append(a);
    saved(hold(b, _ -> new Command.Delete(null, true)).release().operation());
    awaitPurge(KEY);
    awaitNoRecords();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aLargePutFromBeforeAPurgeIsNotAcknowledgedByAVersionThatNeverSawIt() {
    SimClient slow = newClient();
    Gate upload = stop(Request.Write.class).from(slow);
    Operation large = slow.put(KEY, 70_000, Expiry.NEVER, Duration.ofMinutes(10), NOTHING);
    upload.awaitCatch();
    slow.loop().pause();
    delete("other");
    pass(125_000);
    awaitPurge("other");
    assertThat(foundBy(append(a))).isLessThanOrEqualTo(0);
    upload.lift();
    cluster.network().reset(slow.name());
    slow.loop().resume();

    assertThat(finish(large).result()).isEqualTo(Operation.Result.UNCERTAIN);
  }

  @Scenario("model: purge,absent_is_zero")
  void aKeyThatIsMadeAnewOutranksItsPurgedTombstone() {
    put(KEY);
    delete(KEY);
    Version tombstone = entryOn(a, KEY).version();
    awaitPurge(KEY);
    append(a);

    assertThat(entryOn(a, KEY).version()).isGreaterThan(tombstone);
  }

  @Scenario("model: purge,absent_is_floor")
  void aWriteInFlightBelowTheFloorIsNotOverrun() {
    SimClient writer = newClient();
    Write append = holdAppend(a);
    Gate inFlight = stop(Request.Write.class).from(writer);
    Operation put = startPut(writer, KEY);
    inFlight.awaitCatch();
    pass(5);
    Gate eras = stop(Gate.exchange(call -> call.standing().eras().admission() > 0));
    delete("raises the floor");
    eras.awaitCatch();
    eras.lift();
    Gate purge = stop(Gate.body(Body.ListChanges.class));
    Gate slow = stop(PROPOSAL).from(a);
    append.release();
    slow.awaitCatch();
    inFlight.deliver();
    saved(put);
    slow.deliver();
    purge.lift();

    assertThat(foundBy(append)).isEqualTo(-1);
    assertEveryPairReads(KEY, put.value());
  }

  @Scenario("model: purge,no_flush")
  void aFloorDoesNotSettleOverAWriteThatOnlyOneReplicaHolds() {
    assertNoFloorSettlesDuring(stop(Gate.body(Body.Items.class)).from(c));
  }

  @Scenario
  void aFloorDoesNotSettleOverAWriteThatOneReplicaLacks() {
    assertNoFloorSettlesDuring(stop(Gate.body(Body.Items.class)).to(b));
  }

  @Scenario("model: purge,late_floor")
  void aWriteThatBeginsWhileAFloorSettlesRanksAboveIt() {
    cluster.members().forEach(node -> node.setClockErrorMillis(60_000));
    pass(100);
    Gate repair = stopRepair();
    delete("from the future");
    Version tombstone = entryOn(a, "from the future").version();
    cluster.members().forEach(node -> node.setClockErrorMillis(0));
    pass(200);
    Gate lastEra = stop(Gate.exchange(call -> call.standing().eras().admission() >= 2));
    repair.lift();
    lastEra.awaitCatch();
    put(KEY);

    assertThat(entryOn(a, KEY).version().counter()).isGreaterThan(tombstone.counter());
  }

  @Scenario("model: purge,no_proposal_era")
  void aProposalThatArrivesAfterThePurgeIsRefused() {
    Gate late = stop(PROPOSAL).to(c);
    append(a);
    late.lift();
    delete(KEY);
    awaitPurge(KEY);
    late.deliver();
    pass(20);

    assertThat(recordOn(c)).isNull();
  }

  @Scenario
  void soIsOneThatArrivesAfterItsRecordAloneIsPurged() {
    put(KEY);
    delete("settles a floor");
    awaitPurge("settles a floor");
    append(a);
    awaitNoRecords();
    Gate late = stop(PROPOSAL).to(c);
    append(a);
    late.lift();
    awaitNoRecords();
    late.deliver();
    pass(20);

    assertThat(recordOn(c)).isNull();
  }

  /** The floor has yet to settle, so only its era tells that the proposal is old. */
  @Scenario
  void andOneThatArrivesOnceThePurgeHasRuledOutWritesInFlight() {
    stop(PROPOSAL).to(b);
    Gate late = stop(PROPOSAL).to(c);
    startAppend(a);
    late.awaitCatch();
    stop(PREPARE);
    Predicate<Message> ofLastEra = Gate.exchange(call -> call.standing().eras().admission() >= 2);
    AtomicInteger votes = count(VOTED, c, a);
    Gate lastEra = stop(ofLastEra).from(c);
    delete("raises the floor");
    lastEra.awaitCatch();
    votes.set(0);

    late.deliver();
    pass(20);

    assertThat(votes).as("C's votes").hasValue(0);
  }

  @Scenario("model: purge,no_proposal_era")
  void aCommitThatArrivesAfterThePurgeIsRefused() {
    Gate late = stop(COMMIT).to(c);
    append(a);
    late.lift();
    delete(KEY);
    awaitPurge(KEY);
    late.deliver();
    pass(20);

    assertThat(entryOn(c, KEY)).isNull();
  }

  @Scenario("model: purge,no_request_era")
  void aRepeatThatArrivesAfterItsReceiptIsPurgedIsRefused() {
    Write once = holdAppend(b);
    Gate late = appendOnceWithARepeatFor(once, b);
    awaitNoRecords();
    late.deliver();
    pass(50);

    assertEveryPairReads(once.bytes());
  }

  @Scenario("model: purge,ttl,purge_open_record")
  void aRecordStaysForAsLongAsItIsOpen() {
    int first = putBytes();
    Gate votes = stop(VOTED);
    Write chosen = startAppend(a);
    votes.awaitCatch();
    Gate rounds = stop(PREPARE);
    delete("keeps the eras going");
    awaitPurge("keeps the eras going");
    pass(500);

    assertThat(recordOn(b)).isNotNull();
    votes.lift();
    rounds.lift();
    assertThat(foundBy(chosen)).isEqualTo(first);
  }

  @Scenario("model: purge,purge_past_record")
  void aTombstoneStaysForAsLongAsItsKeyHasARecord() {
    putBytes();
    Gate votes = stop(VOTED);
    startAppend(a);
    votes.awaitCatch();
    stop(PREPARE);
    delete(KEY);
    delete("keeps the eras going");
    awaitPurge("keeps the eras going");
    pass(500);

    assertThat(entryOn(b, KEY)).isNotNull();
  }

  @Scenario
  void anOldDiskDoesNotBringBackAProposalWhoseKeyHasBeenPurged() {
    Gate slow = stop(COMMIT).to(c);
    append(a);
    await(() -> recordOn(c) != null);
    Snapshot withOpenRecord = dataOf(c).snapshot();
    slow.deliver();
    delete(KEY);
    awaitPurge(KEY);
    rollBack(c, withOpenRecord);
    awaitWhole(c);
    pass(3000);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aSiftedDiskKeepsAKeyThatIsBelowTheFloorButAboveEveryPurge() {
    delete("purged");
    awaitPurge("purged");
    stopRepair();
    String onlyCopy = putOnlyOn(c, KEY);
    Version version = entryOn(c, KEY).version();
    delete("raises the floor");
    pass(200);
    cluster.members().forEach(SimNode::crash);
    Eras eras = SavedStates.markDamaged(this, c);
    assertThat(version.counter()).isBetween(eras.settled() + 1, eras.floor());
    cluster.members().forEach(SimNode::start);
    vouchForRestartsBeside(c, a, b);
    awaitWhole(c);

    assertThat(valueOn(c, KEY)).isEqualTo(onlyCopy);
  }

  @Scenario
  void aPartitionThatAnOlderReleasePurgedSettlesBeforeAKeyIsMadeAnew() {
    put(KEY);
    delete(KEY);
    Version tombstone = entryOn(a, KEY).version();
    awaitPurge(KEY);
    pass(500);
    cluster.members().forEach(SimNode::crash);
    cluster.members().forEach(node -> SavedStates.putInFormat(this, node, 2));
    Gate repair = stopRepair();
    cluster.members().forEach(SimNode::start);
    awaitWhole(a, b, c);

    assertRefused(finish(startAppend(a).operation()));
    assertThat(entryOn(a, KEY)).isNull();
    repair.deliver(); // A call that was lost would hold the pulls up for ten seconds more.
    pass(2000);
    append(a);
    assertThat(entryOn(a, KEY).version()).isGreaterThan(tombstone);
  }

  /** The gate keeps a write that only C got from spreading. */
  private void assertNoFloorSettlesDuring(Gate stuck) {
    AtomicInteger settled =
        count(Gate.exchange(call -> call.standing().eras().settled() > 0), a, c);
    putOnlyOn(c, KEY);
    delete("raises the floor");
    pass(45_000);

    assertThat(settled).hasValue(0);
    stuck.lift();
    awaitPurge("raises the floor");
  }

  private void awaitNoRecords() {
    await(() -> cluster.members().stream().allMatch(node -> recordOn(node) == null));
  }
}
