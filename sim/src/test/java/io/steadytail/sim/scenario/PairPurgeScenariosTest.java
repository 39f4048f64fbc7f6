package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** A sealed pair that is short of room purges without the third, and no key returns (R7, R8). */
class PairPurgeScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return Blueprint.onePartition().withEagerPairs();
  }

  @Scenario
  void theThirdDropsWhatWasDeletedWhileItWasDown() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    delete(KEY);
    awaitPurgeByThePair();
    c.start();

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }

  @Scenario
  void aRemovedPartnerKeepsOutWhatWasPurgedSinceASnapshot() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    awaitSeal(a, b);
    var old = dataOf(b).snapshot();
    delete(KEY);
    awaitPurgeByThePair();
    a.pause();
    rollBack(b, old);
    c.start();
    cluster.operator().remove(a);
    await(() -> a.isRetired() && cluster.operator().isIdle());
    a.resume();
    pass(3000);
    assertWaitsAndVouchFor(b, a);
    awaitWhole(b, c);

    assertThat(valueOn(b, KEY)).isNull();
    await(() -> valueOn(c, KEY) == null);
    assertThat(valueOn(b, "kept")).isEqualTo(kept);
  }

  /** C's disk is good, so only B salvages. */
  @Scenario
  void andWhatOnlyTheThirdStillHolds() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    delete(KEY);
    awaitPurgeByThePair();

    List.of(a, b).forEach(SimNode::crash);
    c.start();
    goOnWithRemovedAAndEmptyB();

    assertThat(valueOn(b, KEY)).isNull();
    await(() -> valueOn(c, KEY) == null);
    assertThat(valueOn(b, "kept")).isEqualTo(kept);
  }

  @Scenario
  void aRemovedMembersOldSnapshotDeletesNoLaterKey() {
    put(KEY);
    delete(KEY);
    awaitPurge(KEY);
    Snapshot old = dataOf(a).snapshot();
    var append = new Command.Append(client.newValue("later", 30));
    saved(client.change("later", List.of(append), PATIENT, NOTHING));
    pass(500);
    String later = valueOn(c, "later");

    List.of(a, b).forEach(SimNode::crash);
    dataOf(a).rollBack(old);
    goOnWithRemovedAAndEmptyB();

    assertThat(valueOn(b, "later")).isNotNull().isEqualTo(later);
  }

  @Scenario
  void norDoesItsDamagedDiskDeleteAKeyThatItHasLost() {
    String damaged = "a key that damage takes";
    String value = put(damaged);
    delete(KEY);
    awaitPurge(KEY);
    put("later");

    List.of(a, b).forEach(SimNode::crash);
    SavedStates.damage(this, a, damaged);
    goOnWithRemovedAAndEmptyB();

    assertThat(valueOn(b, damaged)).isEqualTo(value);
  }

  private void goOnWithRemovedAAndEmptyB() {
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();
    cluster.operator().remove(a);
    await(() -> a.isRetired() && cluster.operator().isIdle());
    a.start();
    await(a::hasStarted);
    pass(1000);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(b, c);
  }

  @Scenario
  void soDoesOneThatIsTooFullToComeBack() {
    put(KEY);
    String kept = put("kept");
    dataOf(c).capacity(0);
    awaitSeal(a, b);
    stop(Request.Write.class).to(c);
    Gate apart = stop(PeerMessage.Exchange.class).from(c);
    delete(KEY);
    awaitPurgeByThePair();
    assertThat(valueOn(c, KEY)).isNotNull();
    apart.lift();
    await(() -> entryOn(c, KEY) == null);

    assertThat(valueOn(c, "kept")).isEqualTo(kept);
    assertThat(List.of(a, b)).allMatch(SimNode::isSealed);
  }

  @Scenario
  void aThirdThatRunsIsNotMadeCleanByHearingOfThePairsEra() {
    put(KEY);
    List<Gate> apart = cutOffTheThird();
    Gate missed = stop(Request.Write.class).to(c);
    delete(KEY);
    missed.lift();
    Predicate<Message> inPurgeEra = Gate.exchange(call -> call.standing().eras().admission() >= 2);
    Gate unconfirmed = stop(inPurgeEra).from(a, b).to(a, b);
    // Both make their proofs in era 0, and purge in era 2.
    Gate nextEra = stop(Gate.exchange(call -> call.standing().eras().admission() == 1));
    await(() -> a.isSealed() && b.isSealed());
    pass(1000);
    nextEra.deliver();
    // C hears the pair in the very era of the purge, just before it, and at no other time.
    Gate mute = stop(PeerMessage.Exchange.class).from(c);
    Gate earlier = stop(inPurgeEra.negate().and(PeerMessage.Exchange.class::isInstance)).to(c);
    Gate news = stop(inPurgeEra).to(c);
    apart.forEach(Gate::lift);
    news.awaitCatch().deliver();
    pass(5);
    earlier.lift();
    Gate deaf = stop(PeerMessage.Exchange.class).to(c);
    unconfirmed.deliver();
    awaitPurgeByThePair();
    mute.lift();
    deaf.lift();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aTombstoneThatIsYoungerThanThePairsProofStays() {
    c.crash();
    awaitSeal(a, b);
    Gate lastEra = stop(Gate.exchange(call -> call.standing().eras().admission() >= 2));
    delete("older");
    lastEra.awaitCatch();
    delete(KEY);
    Gate purge = stop(Gate.exchange(call -> call.standing().eras().purged() > 0)).from(a);
    lastEra.deliver();
    purge.awaitCatch().deliver();
    pass(20);

    assertThat(entryOn(a, KEY)).isNotNull();
  }

  @Scenario
  void aLateWriteThatTheThirdAdmitsDoesNotBringTheKeyBack() {
    List<Gate> apart = cutOffTheThird();
    Gate late = stop(Request.Write.class).to(c);
    put(KEY);
    late.lift();
    Gate missed = stop(Request.Write.class).to(c);
    delete(KEY);
    awaitPurgeByThePair();
    missed.lift();
    late.deliver();
    pass(10);
    assertThat(valueOn(c, KEY)).isNotNull();
    apart.forEach(Gate::lift);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void oneOfThePairStillRebuildsTheOther() {
    put(KEY);
    c.crash();
    String kept = put("kept");
    delete(KEY);
    awaitPurgeByThePair();
    wipeShards(b);

    assertThat(read(a, b, "kept")).isEqualTo(kept);
    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void aTombstoneThatOnlyOneOfThePairHoldsWaitsForTheOther() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    Gate repair = stop(Gate.body(Body.ListChanges.class)).from(b);
    pass(10);
    Gate missed = stop(Request.Write.class).to(b);
    finish(client.delete(KEY, Duration.ofMillis(120), NOTHING));
    missed.lift();
    assertThat(valueOn(a, KEY)).isNull();
    // Were A to purge now, B's disk would hold the value and yet be clean in the purge's era.
    for (int waits = 0; waits < 300 && entryOn(a, KEY) != null; waits++) {
      pass(10);
    }
    assertThat(entryOn(a, KEY)).as("the tombstone").isNotNull();
    assertThat(valueOn(b, KEY)).isNotNull();
    Snapshot withTheValue = dataOf(b).snapshot();
    wipeShards(b);
    repair.lift();
    assertThat(read(a, b, KEY)).isNull();
    awaitWhole(b);
    rollBack(b, withTheValue);

    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void ifOneOfThePairIsLostAsTheThirdReturnsTheOtherIsEnough() {
    put(KEY);
    c.crash();
    String kept = put("kept");
    delete(KEY);
    awaitPurgeByThePair();
    Gate sifting = stop(Gate.body(Body.ListVersions.class));
    c.start();
    sifting.awaitCatch();
    wipe(b);
    sifting.lift();
    awaitWhole(b, c);

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }

  private List<Gate> cutOffTheThird() {
    return List.of(separate(a, c), separate(b, c));
  }

  private void awaitPurgeByThePair() {
    await(() -> entryOn(a, KEY) == null && entryOn(b, KEY) == null);
  }
}
