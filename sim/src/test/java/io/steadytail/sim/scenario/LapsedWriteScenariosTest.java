package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;

/** A failed write that no voter holds any more, but some other copy does (R1). */
class LapsedWriteScenariosTest extends Scene {
  @Scenario
  void anOldCopyBringsBackNoFailedWriteOverALaterConditionalOne() {
    putMany("other", 10, 20);
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    repair.lift();
    awaitWhole(a, b, c);
    String later = appendToNothing();
    rollBack(b, old);

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void norOneThatHadTakenAFenceOfWhichNobodyHeard() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Gate unheard = stop(Gate.exchange(call -> call.standing().presence().fenced())).from(b);
    restart(b);
    unheard.awaitCatch();
    b.crash();
    unheard.lift();
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    repair.lift();
    awaitWhole(a, b, c);
    String later = appendToNothing();
    rollBack(b, old);

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void norThroughASealedPeer() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    repair.lift();
    awaitWhole(a, b, c);
    String later = appendToNothing();
    c.crash();
    awaitSeal(a, b);
    rollBack(b, old);
    awaitWhole(b);
    c.start();

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void norWhenThePeersHaveJustLostPower() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    repair.lift();
    awaitWhole(a, b, c);
    String later = appendToNothing();
    restart(a);
    restart(c);
    rollBack(b, old);
    vouchForRestartsBeside(b, a, c);

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void anOldCopyKeepsTheWriteThatOnlyOnePeerShares() {
    Gate repair = stopRepair();
    put(KEY);
    String value = putMissing(c, KEY);
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    awaitWhole(b);
    rollBack(b, old);
    repair.lift();

    assertEveryoneEndsWith(value);
  }

  @Scenario
  void anEmptyDiskThatHasNotFencedEndsNoReservation() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Snapshot real = runEmptyWithoutFencing();
    repair.lift();
    pass(300);

    assertTheWriteIsWaitedForUntil(() -> rollBack(b, real));
  }

  @Scenario
  void norDoesARestartBesideIt() {
    stopRepair();
    putOnlyOn(b, KEY);
    Snapshot real = runEmptyWithoutFencing();
    List.of(a, c).forEach(this::restart);
    vouchForRestartsBeside(b, a, c);
    awaitWhole(a, c);
    String later = appendToNothing();
    rollBack(b, real);

    await(() -> b.behind().stream().anyMatch(copy -> copy.stage() == Stage.SET_ASIDE));
    assertThat(read(a, c, KEY)).isEqualTo(later);
  }

  @Scenario
  void norOneBesideADiskThatHasYetToBeSifted() {
    delete("purged");
    awaitPurge("purged");
    stopRepair();
    putOnlyOn(b, KEY);
    cluster.members().forEach(SimNode::crash);
    SavedStates.markDamaged(this, b);
    Gate fence = stop(Gate.body(Body.Hello.class)).from(b);
    cluster.members().forEach(SimNode::start);
    vouchForRestartsBeside(b, a, c);
    await(cluster.operator()::isIdle);
    pass(3000);

    assertTheWriteIsWaitedForUntil(fence::lift);
  }

  @Scenario
  void aValueThatWasFetchedBeforeAStartIsNotStoredAfterIt() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    Gate late = stop(Gate.body(Body.Items.class)).from(b).to(a);
    Gate otherWay = stop(Gate.body(Body.Items.class)).to(c);
    repair.lift();
    late.awaitCatch();
    stopRepair();
    otherWay.lift();
    restart(c);
    awaitWhole(c);
    late.deliver();
    pass(20);

    assertThat(valueOn(a, KEY)).isNull();
  }

  @InRounds
  @Scenario
  void norIsOneThatARoundWasShownBeforeAStart() {
    stopRepair();
    Gate roundsOfA = stop(Request.Change.class).to(a);
    Gate end = stop(Gate.body(Body.Commit.class)).to(a);
    Gate closing = stop(Gate.body(Body.Prepare.class)).from(a);
    String appended = appendToNothing();
    putOnlyOn(a, KEY);
    Gate late = stop(Gate.body(Body.Commit.class)).from(a);
    List.of(roundsOfA, end, closing).forEach(Gate::lift);
    late.awaitCatch();
    pass(5);
    stop(Gate.body(Body.Items.class)).from(a);
    restart(c);
    pass(200);

    late.deliver();
    pass(20);

    assertThat(valueOn(b, KEY)).isEqualTo(appended);
  }

  @Scenario
  void aFullNodeThatIsLeftOutTakesNoFailedPutFromOneOfThePair() {
    assertTheFullNodeUndoesNothingAfter(() -> putOnlyOn(a, KEY));
  }

  @Scenario
  void norAFailedDelete() {
    assertTheFullNodeUndoesNothingAfter(this::deleteOnlyOnA);
  }

  @Scenario
  void norOneInPlaceOfADamagedValue() {
    assertTheFullNodeUndoesNothingAfter(
        () -> {
          deleteOnlyOnA();
          Damage.toValue(this, c, KEY);
        });
  }

  @Scenario
  void norOneThatTheOtherPassedWithAFailedWriteOfItsOwnAfterARebuild() {
    saved(client.put(KEY, 400, Expiry.NEVER, PATIENT, NOTHING));
    putMany("seals the segment", 40, 500);
    Gate repair = leaveOutFullC();
    Gate question = stop(Gate.body(Body.ListVersions.class)).from(c).to(b);
    deleteOnlyOnA();
    question.awaitCatch();
    stop(Gate.body(Body.ListChanges.class)).from(c);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    await(a::isSealed);
    awaitWhole(a);
    putOnlyOn(b, KEY);
    question.deliver();
    pass(20);

    assertThat(valueOn(c, KEY)).isEqualTo("v400");
    repair.lift();
  }

  @Scenario
  void aReadRepairPutsNoFailedWriteOnANodeThatIsLeftOut() {
    saved(client.put(KEY, 400, Expiry.NEVER, PATIENT, NOTHING));
    Gate cut = stop(Gate.exchange(call -> !isFetchOrItems(call.body()))).across(c);
    Gate silence = stop(PeerMessage.Pong.class).from(c);
    awaitSeal(a, b);
    Gate repair = stopRepair();
    putOnlyOn(a, KEY);

    Gate valueOfB =
        stop(message -> message instanceof Reply.Held held && held.value() != null).from(b);
    Gate versionsOfC = stop(Request.Read.class).to(c);
    Gate copyOfB = stop(Gate.body(Body.Items.class)).to(b);
    for (int reads = 0; c.count(Event.SETTLES) == 0; reads++) {
      assertThat(reads).as("reads that asked C for no repair").isLessThan(100);
      finish(client.get(KEY, true, Duration.ofMillis(200), NOTHING));
    }
    pass(20);
    c.crash();
    a.crash();
    List.of(cut, silence, valueOfB, copyOfB, versionsOfC).forEach(Gate::lift);

    assertThatCUndoesNothingAfterALosesItsDisk(repair);
  }

  @Scenario
  void itTakesASmallerValueOfAKeyThatChangesBeforeEachFetch() {
    saved(client.put(KEY, 400, Expiry.NEVER, PATIENT, NOTHING));
    leaveOutFullC().lift();
    Gate fetch = stop(Gate.body(Body.Fetch.class)).from(c);
    put(KEY);
    fetch.awaitCatch();
    String newer = put(KEY);
    fetch.deliver();
    stop(Gate.body(Body.ListChanges.class)).from(c);
    pass(100);

    assertThat(valueOn(c, KEY)).isEqualTo(newer);
  }

  @Scenario
  void itTakesAFailedDeleteOnceBothHoldIt() {
    put(KEY);
    Gate repair = leaveOutFullC();
    deleteOnlyOnA();
    pass(2000);
    repair.lift();
    await(() -> valueOn(c, KEY) == null);

    assertThat(List.of(a, b)).allMatch(SimNode::isSealed);
  }

  @Scenario
  void aNodeThatIsAwayDuringAnUpgradeIsWaitedFor() {
    Gate repair = stopRepair();
    String failed = putOnlyOn(c, KEY);
    c.crash();
    repair.lift();
    awaitSeal(a, b);
    pass(100);
    List.of(a, b).forEach(SimNode::crash);
    List.of(a, b).forEach(node -> SavedStates.putInFormat(this, node, 3));
    List.of(a, b).forEach(SimNode::start);
    awaitWhole(a, b);

    assertRefused(finish(startAppend(client.newValue(KEY, 30), Duration.ofSeconds(1))));
    put("other");
    saved(appendTo("other"));
    c.start();
    awaitWhole(c);
    assertThat(read(a, c, KEY)).isEqualTo(failed);
  }

  @Scenario
  void aNewcomerBringsNoFailedWriteThatItsSourceHasSinceLost() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    SimNode n = addSpare();
    Gate lastSource = stop(Gate.body(Body.Listing.class)).from(c).to(n);
    cluster.operator().remove(c);
    await(() -> valueOn(n, KEY) != null);
    makeTheMembersForget();
    String later = appendToNothing();
    assertThat(placement().phase()).isEqualTo(Phase.COPYING);
    lastSource.lift();
    repair.lift();
    await(() -> placement().members().contains(n.id()));

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void norOneThatHasLapsedWhileItCopied() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    SimNode n = addSpare();
    Gate lastSource = stop(Gate.body(Body.Listing.class)).from(c).to(n);
    cluster.operator().remove(c);
    await(() -> valueOn(n, KEY) != null);
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();
    repair.lift();
    String later = appendToNothing();
    assertThat(placement().phase()).isEqualTo(Phase.COPYING);

    lastSource.lift();
    await(() -> placement().members().contains(n.id()));

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void norOneThatWasOnItsWayToTheNewcomersDisk() {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    SimNode n = addSpare();
    Gate value = stop(Gate.body(Body.Items.class)).to(n);
    cluster.operator().remove(c);
    value.awaitCatch();
    Gate listings = stop(Gate.body(Body.Listing.class)).to(n);
    dataOf(n).hang(true);
    value.deliver();
    pass(5);
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();
    awaitWhole(b);
    dataOf(n).heal();
    repair.lift();
    String later = appendToNothing();

    listings.lift();
    await(() -> placement().members().contains(n.id()));

    assertEveryoneEndsWith(later);
  }

  @Scenario
  void oneThatHasCaughtUpIsWaitedFor() {
    SimNode n = addSpare();
    List<Gate> held = leaveTheValueOnlyOnAWholeNewcomer(n);
    assertRefused(finish(startAppend(client.newValue(KEY, 30), Duration.ofSeconds(1))));
    held.forEach(Gate::lift);
    await(() -> placement().members().contains(n.id()));

    assertThat(saved(startAppend(client.newValue(KEY, 31), PATIENT)).found().exists()).isTrue();
    saved(appendTo("other"));
  }

  @Scenario
  void oneWhoseMoveIsAbortedBringsNothingToTheNext() {
    SimNode n = addSpare();
    List<Gate> held = leaveTheValueOnlyOnAWholeNewcomer(n);
    n.crash();
    held.forEach(Gate::lift);
    await(() -> placement().phase() == Phase.STABLE);
    assertThat(placement().members()).doesNotContain(n.id());
    String later = appendToNothing();
    Gate wordToDrop = stop(PeerMessage.Moved.class).to(n);
    n.start();
    await(() -> placement().newcomer() == n.id() && n.mapVersion() == cluster.map().version());
    wordToDrop.lift();
    await(() -> placement().members().contains(n.id()));

    assertEveryoneEndsWith(later);
  }

  private void assertTheFullNodeUndoesNothingAfter(Runnable failedWriteOnA) {
    saved(client.put(KEY, 400, Expiry.NEVER, PATIENT, NOTHING));
    putMany("seals the segment", 40, 500);
    Gate repair = leaveOutFullC();
    failedWriteOnA.run();
    pass(2000);
    c.crash();

    assertThatCUndoesNothingAfterALosesItsDisk(repair);
  }

  private void assertThatCUndoesNothingAfterALosesItsDisk(Gate repair) {
    wipeShards(a);
    repair.lift();
    awaitWhole(a, b);
    assertThat(saved(appendTo(KEY)).found().valueBytes()).isEqualTo(400);
    Version appended = entryOn(a, KEY).version().orNewer(entryOn(b, KEY).version());
    dataOf(c).capacity(Long.MAX_VALUE);
    c.start();
    awaitWhole(c);
    pass(500);

    assertThat(List.of(a, b, c))
        .allSatisfy(node -> assertThat(entryOn(node, KEY).version()).isEqualTo(appended));
  }

  private static boolean isFetchOrItems(Body body) {
    return body instanceof Body.Fetch || body instanceof Body.Items;
  }

  /** Returns what keeps the other two from repairing each other. */
  private Gate leaveOutFullC() {
    dataOf(c).capacity(0);
    awaitSeal(a, b);
    pass(2000);
    return stopRepair();
  }

  private void deleteOnlyOnA() {
    Gate lost = stop(Request.Write.class).to(b, c);
    finish(client.delete(KEY, Duration.ofMillis(120), NOTHING));
    lost.lift();
    assertThat(valueOn(a, KEY)).isNull();
  }

  /** Returns what keeps it so. */
  private List<Gate> leaveTheValueOnlyOnAWholeNewcomer(SimNode n) {
    Gate repair = stopRepair();
    putOnlyOn(b, KEY);
    cluster.operator().remove(c);
    stop(Gate.exchange(call -> call.standing().placement().phase() == Phase.SWAPPED))
        .awaitCatch()
        .deliver();
    Gate mapChanges = stop(Control.Envelope.class);
    Gate readiness = stop(Control.Present.class).from(n);
    pass(500);
    assertThat(valueOn(n, KEY)).isNotNull();
    makeTheMembersForget();
    assertThat(placement().phase()).isEqualTo(Phase.SWAPPED);
    return List.of(repair, mapChanges, readiness);
  }

  /** Returns B's real disk. */
  private Snapshot runEmptyWithoutFencing() {
    Snapshot real = dataOf(b).snapshot();
    stop(Gate.exchange(call -> call.body() instanceof Body.Hello && call.standing().bad())).from(b);
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();
    return real;
  }

  private void assertTheWriteIsWaitedForUntil(Runnable returnOfItsHolder) {
    assertRefused(finish(startAppend(client.newValue(KEY, 30), Duration.ofMillis(300))));
    returnOfItsHolder.run();
    awaitWhole(b);
    assertThat(valueOn(b, KEY)).isNotNull();
  }

  private SimNode addSpare() {
    SimNode spare = cluster.addNode();
    awaitWhole(spare);
    await(() -> cluster.map().named(spare.name()) != null);
    return spare;
  }

  /** B loses the value, and the others their reservations. */
  private void makeTheMembersForget() {
    b.crash();
    dataOf(b).wipeAllBut(SpareMap.FILE);
    b.start();
    pass(500);
    for (SimNode other : List.of(a, c)) {
      restart(other);
      pass(500);
    }
  }

  private String appendToNothing() {
    byte[] value = client.newValue(KEY, 30);
    assertThat(saved(startAppend(value, PATIENT)).found().exists()).isFalse();
    return "v" + value.length;
  }

  private Operation appendTo(String key) {
    return client.change(
        key, List.of(new Command.Append(client.newValue(key, 20))), PATIENT, NOTHING);
  }

  private Operation startAppend(byte[] value, Duration timeout) {
    return client.change(KEY, List.of(new Command.Append(value)), timeout, NOTHING);
  }

  private void assertEveryoneEndsWith(String value) {
    SimNode[] members = placement().members().stream().map(cluster::withId).toArray(SimNode[]::new);
    awaitWhole(members);
    pass(500);
    assertThat(members).allSatisfy(node -> assertThat(valueOn(node, KEY)).isEqualTo(value));
  }
}
