package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.cluster.SimTransaction;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Transactions on two keys of one slot (S2, S6, S7). */
class TransactionScenariosTest extends TransactionScene {
  @Scenario
  void aTransactionTakesOneOffer() {
    AtomicInteger toB = count(OFFER, a, b);
    AtomicInteger toC = count(OFFER, a, c);

    saved(appendToBoth());

    assertThat(toB.get() + toC.get()).isEqualTo(1);
    assertThat(List.of(read(b, c, X), read(b, c, Y))).doesNotContain(oldX, oldY);
  }

  @Scenario
  void whoeverFollowsAWriteThatOvertookItFindsTheTransaction() {
    stopRepair();
    stop(OFFER).from(a).to(c);
    Gate seconded = stop(SECONDED).to(a);
    Operation both = appendToBoth();
    seconded.awaitCatch();

    saved(putPassing(a, X, PATIENT));

    assertThat(read(b, c, Y)).isNotEqualTo(oldY);
    seconded.lift();
    saved(both);
  }

  @Scenario
  void aSealedReplicaBoundsNoReadPastItsClaim() {
    c.crash();
    awaitSeal(a, b);

    assertThatAReadAfterAnOvertakingWriteWaits();
  }

  @Scenario
  void aPairWhoseThirdListsAheadBoundsNoReadPastItsClaim() {
    c.crash();
    awaitSeal(a, b);
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    listings.awaitCatch();

    assertThatAReadAfterAnOvertakingWriteWaits();
  }

  /** Only A has the results, so B's word alone would let the read return the old value. */
  private void assertThatAReadAfterAnOvertakingWriteWaits() {
    stopRepair();
    stop(OFFER).from(b);
    Gate decided = stop(DECIDED);
    Operation both = appendToBoth();
    decided.awaitCatch();
    stop(Gate.body(Body.Fetch.class));
    put(X);

    assertRefused(tryRead(a, b, Y));
    decided.deliver();
    saved(both);
  }

  @Scenario
  void aReplicaThatListedBeforeATransactionDoesNotVoteWithoutIt() {
    c.crash();
    awaitSeal(a, b);
    stopRepair();
    Gate pastTheFence = stop(Gate.exchange(call -> call.standing().presence().fenced())).from(c);
    Gate listed = stop(Gate.body(Body.Listing.class)).to(c);
    c.start();
    listed.awaitCatch();
    saved(appendToBoth());
    Gate values = stop(Gate.body(Body.Fetch.class)).from(c);
    listed.deliver();
    pastTheFence.deliver();

    assertNeedsNoOperator(c);

    assertThat(c.behind()).singleElement().matches(copy -> copy.missingKeys() == 2);
    values.lift();
    assertThat(List.of(read(b, c, X), read(a, c, Y))).doesNotContain(oldX, oldY);
  }

  @Scenario
  void aHomeAcknowledgesNoWriteThatOvertakesItsUndecidedTransaction() {
    stopRepair();
    stop(OFFER).from(a).to(c);
    Gate offer = stop(OFFER).from(a).to(b);
    Operation both = appendToBoth();
    offer.awaitCatch();

    Operation put = finish(putPassing(b, X, Duration.ofMillis(20)));

    assertThat(put.result()).isEqualTo(Result.UNCERTAIN);
    assertRefused(tryRead(a, c, X));
    assertThat(read(b, c, Y)).isEqualTo(oldY);
    offer.deliver();
    saved(both);
  }

  @Scenario
  void aScanThatFollowsAWriteThatOvertookItListsTheTransactionsKeys() {
    delete(Y);
    stopRepair();
    stop(OFFER).from(a).to(c);
    Gate seconded = stop(SECONDED).to(a);
    Operation both = appendToBoth();
    seconded.awaitCatch();
    saved(putPassing(a, X, PATIENT));

    stop(Request.Scan.class).to(a);
    List<Set<String>> listed = new ArrayList<>();
    client.scan(10, PATIENT, listed::add);
    await(() -> !listed.isEmpty());

    assertThat(listed.getFirst()).contains(Y);
    seconded.lift();
    saved(both);
  }

  @Scenario
  void aTransactionThatOnlyItsSecondHoldsUpIsRefusedAndNotLeftUncertain() {
    stop(Gate.RESERVATIONS).to(a);
    Gate stores = stop(Request.Write.class);
    SimClient dying = newClient();
    dying.put(Y, 20, Expiry.NEVER, Duration.ofSeconds(2), NOTHING);
    stores.awaitCatch();
    dying.crash();

    SimTransaction both = client.transaction().on(X, appending(X)).on(Y, appending(Y));

    assertRefused(finish(both.send(Duration.ofMillis(300), NOTHING).getFirst()));
  }

  @Scenario
  void aTransactionThatASecondMayHaveAcceptedIsNotRefused() {
    stop(Request.Change.class).to(b, c);
    Gate seconded = stop(SECONDED);
    SimTransaction both = client.transaction().on(X, appending(X)).on(Y, appending(Y));
    Operation append = both.send(Duration.ofSeconds(2), NOTHING).getFirst();
    seconded.awaitCatch();
    stop(OFFER);
    stop(Request.Change.class);

    // The home has no room to offer it again.
    dataOf(a).capacity(0);
    finish(append);

    assertThat(append.result()).isEqualTo(Result.UNCERTAIN);
  }

  @Scenario
  void aTransactionThatWasBornPastEntriesWhichACrashUndidIsAppliedOnce() {
    cluster.ruleOutSnapshots(); // Or two power cuts would end the request (S17).
    Held both = undoTheEntriesBeforeATransaction();

    Gate lostAnswer = stop(Reply.Changed.class);
    both.repeats().lift();
    lostAnswer.awaitCatch();
    lostAnswer.lift();

    assertThat(saved(both.operation()).found().valueBytes()).isEqualTo(lengthOf(oldX));
  }

  @Scenario
  void aTransactionFromBeforeTwoPowerCutsIsNotApplied() {
    Held both = undoTheEntriesBeforeATransaction();

    both.repeats().lift();

    assertThat(finish(both.operation()).result()).isEqualTo(Result.UNCERTAIN);
    assertEveryPairReads(X, oldX);
    assertEveryPairReads(Y, oldY);
  }

  private record Held(Operation operation, Gate repeats) {}

  private Held undoTheEntriesBeforeATransaction() {
    Gate toC = stop(STEP).to(c);
    List<SimNode> pair = List.of(a, b);
    pair.forEach(node -> dataOf(node).latency(5_000_000_000L, 5_000_000_000L));
    SimClient writer = newClient();
    stop(Request.Change.class).from(writer).to(b, c);
    Gate decided = stop(DECIDED).to(b);
    writer.change(KEY, List.of(new Command.Append(writer.newValue(KEY, 20))), PATIENT, NOTHING);
    decided.awaitCatch();
    writer.crash();
    Gate offers = stop(OFFER);
    Operation both = appendToBoth();
    offers.awaitCatch();
    Gate repeats = stop(Request.Change.class);
    pair.forEach(SimNode::cutPower);
    pair.forEach(node -> dataOf(node).latency(100_000, 200_000));
    List.of(toC, decided, offers).forEach(Gate::lift);
    pair.forEach(SimNode::start);
    awaitWhole(a, b, c);
    return new Held(both, repeats);
  }

  @Scenario
  void aRepeatAtAnotherHomeIsAnsweredFromTheReceipt() {
    Operation both =
        client
            .transaction()
            .on(X, appending(X))
            .on(Y, appending(Y))
            .send(PATIENT, NOTHING)
            .getFirst();
    stop(Reply.Changed.class).from(a).awaitCatch();
    a.pause();

    assertThat(saved(both).found().valueBytes()).isEqualTo(lengthOf(oldX));
    a.resume();
  }

  @Scenario
  void fullDisksRefuseItsValuesAndTakeItsDeletes() {
    List<SimNode> nodes = List.of(a, b, c);
    nodes.forEach(node -> dataOf(node).capacity(0));
    await(() -> nodes.stream().allMatch(node -> node.storeOf(0).trouble() == Trouble.DISK_FULL));
    pass(2000);
    SimTransaction append = client.transaction().on(X, appending(X)).on(Y, appending(Y));
    List<Command> delete = List.of(new Command.Delete(null, false));

    assertRefused(finish(append.send(Duration.ofSeconds(1), NOTHING).getFirst()));
    saved(
        client
            .transaction()
            .on(X, delete)
            .on(Y, delete)
            .send(Duration.ofSeconds(1), NOTHING)
            .getFirst());
  }

  @Scenario
  void plainWritesOfOneKeyDoNotStarveIt() {
    boolean[] stopped = {false};
    for (int i = 0; i < 6; i++) {
      keepPutting(newClient(), stopped);
    }
    pass(5);

    Operation both = appendToBoth();
    cluster.world().runUntil(both::hasEnded, Duration.ofMillis(100));
    stopped[0] = true;

    assertThat(both.result()).isEqualTo(Result.OK);
  }

  @Scenario
  void plainWritesAndTransactionsOnOneKeyTakeShortTurns() {
    long[] longest = new long[2];
    long end = nowMillis() + 300;
    for (int i = 0; i < 6; i++) {
      SimClient caller = newClient();
      repeat(then -> caller.put(X, 20, Expiry.NEVER, PATIENT, then), end, longest, 0);
    }
    for (int i = 0; i < 2; i++) {
      SimClient caller = newClient();
      Consumer<Runnable> both =
          then -> caller.transaction().on(X, appending(X)).on(Y, appending(Y)).send(PATIENT, then);
      repeat(both, end, longest, 1);
    }

    pass(800);

    assertThat(longest[0]).as("the slowest plain write, beside %d", longest[1]).isBetween(1L, 35L);
    assertThat(longest[1]).as("the slowest transaction").isBetween(1L, 150L);
  }

  private void repeat(Consumer<Runnable> call, long endMillis, long[] longest, int kind) {
    long began = nowMillis();
    if (began < endMillis) {
      call.accept(
          () -> {
            longest[kind] = Math.max(longest[kind], nowMillis() - began);
            repeat(call, endMillis, longest, kind);
          });
    }
  }

  private long nowMillis() {
    return cluster.world().wallMillis();
  }

  @Scenario
  void aTransactionThatWaitsHoldsUpNoOtherKeyOfItsSlot() {
    Operation both = appendToBoth();
    stop(Request.Confirm.class).from(lastWriter).awaitCatch();

    String z = "{" + KEY + "}z";
    SimTransaction other = client.transaction().on(KEY, appending(KEY)).on(z, appending(z));

    saved(other.send(Duration.ofMillis(100), NOTHING).getFirst());
    assertThat(both.hasEnded()).isFalse();
    lastWriter.crash();
  }

  private void keepPutting(SimClient writer, boolean[] stopped) {
    if (!stopped[0]) {
      writer.put(X, 20, Expiry.NEVER, PATIENT, () -> keepPutting(writer, stopped));
    }
  }
}
