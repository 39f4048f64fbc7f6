package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Changes that go through a slot's chain (S1 to S10). A is the home that coordinators try first.
 */
class ChainScenariosTest extends RoundScene {
  private static final byte[] MINE = {1, 2, 3};

  @Override
  boolean runsRounds() {
    return false;
  }

  @Scenario
  void aChangeTakesOneOfferAndLeavesNoRecord() {
    int first = putBytes();
    pass(20);
    AtomicInteger toB = count(OFFER, a, b);
    AtomicInteger toC = count(OFFER, a, c);

    Write append = append(a);

    assertThat(toB.get() + toC.get()).isEqualTo(1);
    assertThat(recordOn(a)).isNull();
    assertEveryPairReads(first + append.bytes());
  }

  @Scenario
  void rivalHomesApplyEachChangeOnce() {
    int bytes = putBytes();
    List<Write> appends = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      appends.add(holdAppend(List.of(a, b, c).get(i % 3)));
    }

    appends.forEach(Write::release);

    appends.forEach(append -> saved(append.operation()));
    assertEveryPairReads(bytes + appends.stream().mapToInt(Write::bytes).sum());
  }

  @Scenario
  void aChangeIsNotAnsweredWhileOnlyOneDiskHasIt() {
    putBytes();
    stopRepair();
    Gate decided = stop(DECIDED);
    Write append = startAppend(a);
    decided.awaitCatch();
    pass(100);

    assertThat(append.operation().hasEnded()).isFalse();
    decided.lift();
    saved(append.operation());
  }

  @Scenario
  void anEntryThatOnlyItsHomeStoredIsAdoptedByTheOthers() {
    int first = putBytes();
    stopRepair();
    Gate decided = stop(DECIDED).from(a);
    Write cutOff = startAppend(a);
    decided.awaitCatch();
    a.pause();

    Write next = append(b);

    assertThat(foundBy(next)).isEqualTo(first + cutOff.bytes());
    a.resume();
  }

  @Scenario
  void aHomeThatHasPromisedARivalDoesNotDecide() {
    int first = putBytes();
    stopRepair();
    stop(OFFER).from(a).to(b);
    Gate slow = stop(OFFER).from(a).to(c);
    Write one = holdAppend(a);
    Write other = holdAppend(b);
    one.release();
    slow.awaitCatch();
    stop(OFFER).from(b).to(c);
    Gate decided = stop(DECIDED).from(b);
    other.release();
    decided.awaitCatch();

    slow.deliver();
    pass(5);
    decided.lift();

    saved(one.operation());
    saved(other.operation());
    assertEveryPairReads(first + one.bytes() + other.bytes());
  }

  @Scenario
  void aRepeatAtAnotherHomeIsAnsweredFromTheReceipt() {
    int first = putBytes();
    Operation append = client.change(KEY, appending(client), PATIENT, NOTHING);
    stop(Reply.Changed.class).from(a).awaitCatch();
    a.pause();

    assertThat(saved(append).found().valueBytes()).isEqualTo(first);
    assertThat(lengthRead(b, c)).isBetween(first + 20, 2 * first + 20);
    a.resume();
  }

  @Scenario
  void aHomeThatMissedAPlainWriteStartsFromIt() {
    putBytes();
    stopRepair();
    stop(Gate.RESERVATIONS).to(a);
    int newer = lengthOf(putMissing(a, KEY));

    assertThat(foundBy(append(a))).isEqualTo(newer);
  }

  @Scenario
  void aFailedPlainWriteThatArrivesLateUndoesNoChange() {
    putBytes();
    stop(Gate.RESERVATIONS).to(a);
    Gate late = stop(Request.Write.class);
    finish(newClient().put(KEY, 20, Expiry.NEVER, Duration.ofMillis(100), NOTHING));

    Write append = append(a);
    late.deliver();
    pass(100);

    assertEveryPairReads(foundBy(append) + append.bytes());
  }

  @Scenario
  void aConfirmedChangeThatWasHeldUpDoesNotUndoALaterOneThatChangedNothing() {
    int first = putBytes();
    stopRepair();
    Gate offer = stop(OFFER).from(a);
    Write take = hold(a, _ -> new Command.Put(MINE, Life.KEEP, Command.When.ALWAYS, null, false));
    take.release();
    offer.awaitCatch();
    take.client().loop().pause();
    take.client().walkAway();
    pass(1);

    saved(hold(b, _ -> new Command.Delete(MINE, false)).release().operation());
    offer.deliver();
    pass(500);

    assertEveryPairReads(first);
    take.client().loop().resume();
  }

  @Scenario
  void noReaderSeesAKeyExpireThatAnOpenEntryRenews() {
    saved(client.put(KEY, 20, new Expiry.After(500), PATIENT, NOTHING));
    stopRepair();
    Gate seconded = stop(SECONDED);
    Write renew = hold(a, _ -> new Command.Expire(Life.ENDLESS, 0, false)).release();
    seconded.awaitCatch();
    pass(1500);

    assertRefused(tryRead(b, c, KEY));
    seconded.lift();
    saved(renew.operation());
    assertThat(lengthRead(b, c)).isPositive();
  }

  @Scenario
  void acknowledgedChangesSurviveAPowerCutOfAllNodes() {
    int bytes = putBytes() + append(a).bytes() + append(b).bytes();

    List.of(a, b, c).forEach(this::restart);
    awaitWhole(a, b, c);

    assertThat(foundBy(append(c))).isEqualTo(bytes);
  }

  @Scenario
  void aWipedHomeIsRebuiltBesideAnOpenEntry() {
    int first = putBytes();
    Gate decided = stop(DECIDED);
    Write open = startAppend(a);
    decided.awaitCatch();

    wipe(a);
    decided.lift();
    awaitWhole(a, b, c);

    saved(open.operation());
    assertEveryPairReads(first + open.bytes());
  }

  @Scenario
  void aFailedChangeThatAFlushDidNotListCreatesNoKey() {
    stopRepair();
    Gate offer = stop(OFFER).from(a);
    Write create = startAppend(a);
    offer.awaitCatch();
    create.client().loop().pause();
    create.client().walkAway();
    Gate blinkers = stop(Request.Scan.class).to(a);
    List<Set<String>> listed = new ArrayList<>();
    client.scanToDelete(10, PATIENT, listed::add);
    await(() -> !listed.isEmpty());
    blinkers.lift();

    offer.deliver();
    pass(1000);

    assertThat(listed.getFirst()).isEmpty();
    assertEveryPairReads(-1);
    create.client().loop().resume();
  }

  @Scenario
  void aRequestThatWasReadFirstRunsThoughItsKeyHasChangedAndReceiptsAreLost() {
    putBytes();
    append(a);
    List.of(a, b, c).forEach(SimNode::crash);
    List.of(a, b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);
    Gate blinkers = stop(Request.Read.class).to(c);
    Write old = holdAppendAfterARead(a);
    blinkers.lift();
    int newer = putBytes();

    assertThat(foundBy(old.release())).isEqualTo(newer);
  }

  @AlsoWithoutSnapshots
  void aRepeatWhoseReceiptIsLostIsNotAppliedAgain() {
    repeatAfterAllRestart(this::holdAppend);
  }

  @AlsoWithoutSnapshots
  void aRepeatThatWasReadFirstIsNotAppliedAgainEither() {
    repeatAfterAllRestart(this::holdAppendAfterARead);
  }

  @Scenario
  void aResultIsNotStoredBeforeItIsSeconded() {
    int first = putBytes();
    Gate offers = stop(OFFER);
    Write append = startAppend(a);
    offers.awaitCatch();
    pass(30);

    assertEveryPairReads(first);
    offers.lift();
    saved(append.operation());
  }

  @Scenario
  void aChangeWaitsForAFailedPlainWriteThatOnlyItsHomeAndTheThirdHaveReserved() {
    putBytes();
    stop(Gate.RESERVATIONS).to(b);
    stop(OFFER).to(c);
    Gate late = stop(Request.Write.class);
    finish(newClient().put(KEY, 20, Expiry.NEVER, Duration.ofMillis(100), NOTHING));

    Write append = append(a);
    late.deliver();
    pass(100);

    assertEveryPairReads(foundBy(append) + append.bytes());
  }

  @Scenario
  void anOfferFromBeforeASealIsNotSeconded() {
    putBytes();
    Gate offers = stop(OFFER).from(a);
    Write late = startAppend(a);
    offers.awaitCatch();
    Gate silence = stop(PeerMessage.Pong.class).from(a);
    Gate deafness = stop(PeerMessage.Exchange.class).to(a);
    awaitSeal(b, c);
    Gate seconded = stop(SECONDED);

    offers.deliver();
    pass(20);

    assertThat(seconded.catches()).isZero();
    List.of(silence, deafness, seconded).forEach(Gate::lift);
    finish(late.operation());
  }

  @Scenario
  void aChangeIsRefusedWhileTwoReplicasAreDown() {
    putBytes();
    List.of(b, c).forEach(SimNode::crash);
    pass(10);

    assertRefused(finish(client.change(KEY, appending(client), Duration.ofMillis(300), NOTHING)));
  }

  @Scenario
  void aBusyKeysNextRequestIsAskedWhileTheLastDraftIsOut() {
    putBytes();
    Write first = holdAppend(a);
    Write next = holdAppend(a);
    Gate seconded = stop(SECONDED);
    first.release();
    seconded.awaitCatch();
    next.release();
    pass(1);
    stop(Request.Confirm.class);

    seconded.deliver();

    saved(next.operation());
  }

  @Scenario
  void aConfirmationGivenAheadDoesNotCountPastAPlainWrite() {
    putBytes();
    Write first = holdAppend(a);
    Write failed = holdAppend(a);
    Gate seconded = stop(SECONDED);
    first.release();
    seconded.awaitCatch();
    failed.release();
    pass(1);
    failed.client().loop().pause();
    failed.client().walkAway();
    pass(1);
    int newer = putBytes();

    seconded.deliver();
    pass(300);

    assertEveryPairReads(newer);
    failed.client().loop().resume();
  }

  @Scenario
  void aConfirmationThatWasOvertakenDoesNotCount() {
    int first = putBytes();
    Write opener = holdAppend(a);
    Write failed = hold(a, _ -> new Command.Put(MINE, Life.KEEP, Command.When.ALWAYS, null, false));
    Write later = hold(a, _ -> new Command.Delete(MINE, false));
    Gate seconded = stop(SECONDED);
    opener.release();
    seconded.awaitCatch();
    Gate slow = stop(Request.Confirm.class).from(failed.client());
    failed.release();
    slow.awaitCatch();
    failed.client().loop().pause();
    later.release();
    pass(1);
    seconded.deliver();
    saved(later.operation());

    slow.deliver();
    pass(100);

    assertEveryPairReads(first + opener.bytes());
    failed.client().loop().resume();
  }

  @Scenario
  void aChangeThatOnlyItsSecondHoldsUpIsRefusedAndNotLeftUncertain() {
    putBytes();
    stop(Gate.RESERVATIONS).to(a);
    Gate stores = stop(Request.Write.class);
    SimClient dying = newClient();
    dying.put(KEY, 20, Expiry.NEVER, Duration.ofSeconds(2), NOTHING);
    stores.awaitCatch();
    dying.crash();

    assertRefused(finish(client.change(KEY, appending(client), Duration.ofMillis(300), NOTHING)));
  }

  @Scenario
  void aChangeThatASecondMayHaveAcceptedIsNotRefused() {
    putBytes();
    SimClient other = newClient();
    stop(Request.Change.class).to(b, c);
    Gate seconded = stop(SECONDED);
    Operation append = client.change(KEY, appending(client), Duration.ofMillis(900), NOTHING);
    seconded.awaitCatch();
    stop(OFFER);

    // A flush voids the draft, and the next finds a value that is too large to change.
    stop(Request.Scan.class).to(c);
    client.scanToDelete(10, PATIENT, _ -> {});
    saved(other.put(KEY, Limits.MAX_CHANGED_VALUE_BYTES + 1, Expiry.NEVER, PATIENT, NOTHING));

    assertThat(finish(append).result()).isEqualTo(Operation.Result.UNCERTAIN);
    putBytes(); // The checker of mixed histories knows no value that large.
  }

  @Scenario
  void aRequestThatWasBornPastEntriesWhichACrashUndidIsAppliedOnce() {
    cluster.ruleOutSnapshots(); // Or two power cuts would end the request (S17).
    int first = putBytes();
    Write append = holdAppend(a);
    Gate repeats = undoTheEntriesBefore(append);

    Gate lostAnswer = stop(Reply.Changed.class);
    repeats.lift();
    lostAnswer.awaitCatch();
    lostAnswer.lift();

    assertThat(foundBy(append)).isEqualTo(first);
    assertEveryPairReads(first + append.bytes());
  }

  @Scenario
  void aRequestFromBeforeTwoPowerCutsIsNotApplied() {
    int first = putBytes();
    Write append = holdAppend(a);

    undoTheEntriesBefore(append).lift();

    assertThat(finish(append.operation()).result()).isEqualTo(Result.UNCERTAIN);
    assertEveryPairReads(first);
  }

  /** Returns the gate that holds its repeats. */
  private Gate undoTheEntriesBefore(Write append) {
    String other = "{" + KEY + "}other";
    Gate toC = stop(STEP).to(c);
    List<SimNode> pair = List.of(a, b);
    pair.forEach(node -> dataOf(node).latency(5_000_000_000L, 5_000_000_000L));
    SimClient writer = newClient();
    Gate decided = stop(DECIDED).to(b);
    writer.change(other, List.of(new Command.Append(writer.newValue(other, 20))), PATIENT, NOTHING);
    decided.awaitCatch();
    writer.crash();
    Gate offers = stop(OFFER);
    append.release();
    offers.awaitCatch();
    Gate repeats = stop(Request.Change.class);
    pair.forEach(SimNode::cutPower);
    pair.forEach(node -> dataOf(node).latency(100_000, 200_000));
    List.of(toC, decided, offers).forEach(Gate::lift);
    pair.forEach(SimNode::start);
    awaitWhole(a, b, c);
    return repeats;
  }

  private void repeatAfterAllRestart(Function<SimNode, Write> holding) {
    int first = putBytes();
    Write append = holding.apply(a);
    Gate lostAnswer = stop(Reply.Changed.class).to(append.client());
    append.release();
    lostAnswer.awaitCatch();
    Gate repeats = stop(Request.Change.class);
    List.of(a, b, c).forEach(SimNode::crash);
    List.of(a, b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);

    List.of(lostAnswer, repeats).forEach(Gate::lift);
    pass(1000);

    assertEveryPairReads(first + append.bytes());
    append.client().crash();
  }

  private static List<Command> appending(SimClient writer) {
    return List.of(new Command.Append(writer.newValue(KEY, 20)));
  }
}
