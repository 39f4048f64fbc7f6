package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** A conditional write and its base's expiry take effect in one order for everyone (C8). */
class PinScenariosTest extends RoundScene {
  private static final Command PERSIST = new Command.Expire(Life.ENDLESS, 0, false);

  /** Shorter than a step's wait for its votes. */
  private static final int LEFT_MILLIS = 60;

  private long deadlineMillis;

  @Scenario("model: ttl,no_pin")
  void aKeyThatIsBeingRenewedDoesNotExpire() {
    String value = putShortLived();
    stopRepair();
    Gate others = stop(PREPARE).from(b, c);
    Gate slow = stop(PROPOSAL).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    passDeadline();

    assertRefused(tryRead(b, c, KEY));
    assertThat(valueOn(b, KEY)).isEqualTo(value);
    slow.deliver();
    others.lift();
    assertThat(saved(persist.operation()).found().exists()).isTrue();
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void norDoesOneWhosePinAndNextValueWaitForOneSync() {
    putShortLived();
    stopRepair();
    Write persist = hold(a, _ -> PERSIST);
    pass((int) (deadlineMillis - cluster.world().wallMillis()) - 2 * LEFT_MILLIS);
    cluster.members().forEach(node -> dataOf(node).hang(true));
    startPut(client, "other");
    justInTime(persist);
    pass(LEFT_MILLIS / 3);
    newClient().put(KEY, 21, new Expiry.After(60_000), PATIENT, NOTHING);
    passDeadline();
    Operation read = newClient().get(KEY, true, PATIENT, NOTHING);
    pass(5);

    cluster.members().forEach(node -> dataOf(node).hang(false));

    assertThat(saved(persist.operation()).found().exists()).isTrue();
    assertThat(saved(read).value()).isNotNull();
  }

  @Scenario
  void aDeleteCountsAKeyThatIsRenewedAsTheFasterClockPassesItsTime() {
    putShortLived();
    c.crash();
    awaitSeal(a, b);
    Gate slow = stop(PROPOSAL).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    b.setClockErrorMillis(2 * LEFT_MILLIS);
    pass(5);
    Operation delete = client.delete(KEY, PATIENT, NOTHING);
    pass(5);
    slow.deliver();

    assertThat(saved(persist.operation()).found().exists()).isTrue();
    assertThat(saved(delete).wasCounted()).isTrue();
  }

  @Scenario
  void andOneThatOnlyAReplicaWithoutThePinHasExpired() {
    putShortLived();
    stopRepair();
    Gate others = stop(PREPARE).from(b, c);
    stop(PIN).from(a).to(c);
    Gate slow = stop(PROPOSAL).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    Gate late = stop(Request.Read.class).from(client).to(a, c);
    Operation delete = client.delete(KEY, PATIENT, NOTHING);
    late.awaitCatch();
    passDeadline();
    late.deliver();
    pass(5);
    slow.deliver();
    others.lift();

    assertThat(saved(persist.operation()).found().exists()).isTrue();
    assertThat(saved(delete).wasCounted()).isTrue();
  }

  @Scenario
  void aReadOfAPinnedKeyFinishesTheRoundOfADeadProposer() {
    putShortLived();
    Gate lost = stop(PROPOSAL).from(a);
    Write persist = persistJustInTime();
    lost.awaitCatch();
    persist.client().crash();
    a.crash();
    passDeadline();

    Operation read = client.get(KEY, true, Duration.ofMillis(400), NOTHING);
    assertThat(saved(read).value()).isNull();
  }

  @Scenario
  void aKeyThatWasReadAsExpiredIsNotRenewed() {
    putShortLived();
    stopRepair();
    Gate slow = stop(PIN).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    passDeadline();
    assertThat(read(b, c, KEY)).isNull();
    slow.deliver();

    assertThat(saved(persist.operation()).found().exists()).isFalse();
    assertEveryPairReads(KEY, null);
  }

  @Scenario("model: ttl,pin_past_base and ttl,pin_after_expiry")
  void aReplicaThatHasHeldTheTombstoneRefusesThePinEvenOnceItHasMovedOn() {
    putShortLived();
    stopRepair();
    Gate slow = stop(PIN).from(a);
    persistJustInTime();
    slow.awaitCatch();
    passDeadline();
    await(() -> valueOn(b, KEY) == null && valueOn(c, KEY) == null);
    putMissing(a, KEY);
    stop(PREPARE);
    AtomicInteger fromB = count(VOTED, b, a);
    AtomicInteger fromC = count(VOTED, c, a);
    slow.deliver();
    pass(20);

    assertThat(fromB.get() + fromC.get()).isZero();
  }

  @Scenario
  void aPlainWriteDoesNotFailThePinOfAKeyThatHasNotExpired() {
    saved(client.put(KEY, 20, new Expiry.After(30_000), PATIENT, NOTHING));
    Gate slow = stop(PIN).from(a);
    Write persist = hold(a, _ -> PERSIST).release();
    slow.awaitCatch();
    String newer = put(KEY);
    pass(5);
    stop(PREPARE);
    slow.deliver();

    assertThat(saved(persist.operation()).found().expires()).isTrue();
    assertEveryPairReads(KEY, newer);
  }

  @Scenario
  void plainWritesThatAreOnTheirWayToTheDiskDoNotFailThePin() {
    Expiry distant = new Expiry.After(30_000);
    saved(client.put(KEY, 20, distant, PATIENT, NOTHING));
    Write persist = hold(a, _ -> PERSIST);
    Gate slow = stop(PIN).from(a);
    cluster.members().forEach(node -> dataOf(node).hang(true));
    Operation early = client.put(KEY, 20, distant, PATIENT, NOTHING);
    pass(3);
    persist.release();
    pass(3);
    cluster.members().forEach(node -> dataOf(node).hang(false));
    slow.awaitCatch();
    saved(early);
    put(KEY);
    stop(PREPARE);
    slow.deliver();

    saved(persist.operation());
  }

  @Scenario
  void theExpiryOfAnotherKeyDoesNotFailThePin() {
    saved(client.put(KEY, 20, new Expiry.After(30_000), PATIENT, NOTHING));
    Gate slow = stop(PIN).from(a);
    Write persist = hold(a, _ -> PERSIST).release();
    slow.awaitCatch();
    saved(client.put("other", 20, new Expiry.After(1), PATIENT, NOTHING));
    put(KEY);
    pass(10);
    assertThat(read(b, c, "other")).isNull();
    stop(PREPARE);
    slow.deliver();

    saved(persist.operation());
  }

  @Scenario
  void aTombstoneThatWasOnItsWayToTheDiskAtThePromiseStopsThePin() {
    putShortLived();
    stopRepair();
    Write persist = hold(a, _ -> PERSIST);
    Gate prepare = stop(PREPARE).from(a);
    Gate slow = stop(PIN).from(a);
    justInTime(persist);
    prepare.awaitCatch();
    dataOf(b).hang(true);
    dataOf(c).hang(true);
    passDeadline();
    Operation read = client.get(KEY, true, PATIENT, NOTHING);
    pass(5);
    prepare.deliver();
    stop(PREPARE);
    pass(3);
    dataOf(b).hang(false);
    dataOf(c).hang(false);
    pass(5);
    putMissing(a, KEY);
    AtomicInteger fromB = count(VOTED, b, a);
    AtomicInteger fromC = count(VOTED, c, a);
    slow.deliver();
    pass(10);

    assertThat(fromB.get() + fromC.get()).isZero();
    finish(read);
  }

  @Scenario("model: ttl,show_pinned")
  void aTombstoneFromAReplicaThatMissedThePinIsNotShown() {
    String value = putShortLived();
    stop(Gate.body(Body.Listing.class)).to(a, c);
    Gate others = stop(PREPARE).from(b, c);
    stop(PIN).to(c);
    Gate slow = stop(PROPOSAL).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    passDeadline();
    await(() -> valueOn(b, KEY) == null);

    assertRefused(tryRead(b, c, KEY));
    slow.deliver();
    others.lift();
    assertThat(saved(persist.operation()).found().exists()).isTrue();
    assertEveryPairReads(KEY, value);
  }

  @Scenario("model: ttl,pin_not_kept")
  void theProposalKeepsThePinUntilItIsCommitted() {
    String value = putShortLived();
    stopRepair();
    Gate others = stop(PREPARE).from(b, c);
    Gate slow = stop(COMMIT).from(a);
    Write persist = persistJustInTime();
    slow.awaitCatch();
    passDeadline();

    assertRefused(tryRead(b, c, KEY));
    slow.deliver();
    others.lift();
    saved(persist.operation());
    assertEveryPairReads(KEY, value);
  }

  @Scenario("model: ttl,pin_not_kept")
  void aLaterRoundKeepsThePinOfAnEarlierOne() {
    putShortLived();
    stopRepair();
    Write second = holdAppend(b);
    Gate unheard = stop(VOTED).to(a);
    Gate proposal = stop(PROPOSAL).from(a);
    persistJustInTime();
    unheard.awaitCatch().deliver();
    proposal.awaitCatch();
    stop(VOTED).to(a);
    proposal.deliver();
    pass(8);
    stop(PREPARE).from(a, c);
    Gate later = stop(PROPOSAL).from(b);
    second.release();
    later.awaitCatch();
    stop(VOTED).to(b);
    later.deliver();
    passDeadline();

    assertRefused(tryRead(a, c, KEY));
  }

  @Scenario
  void aPromiseWaitsForAPinThatWasAcknowledgedBeforeItsSync() {
    putShortLived();
    stopRepair();
    Write rival = holdAppend(b);
    Write persist = hold(a, _ -> PERSIST);
    stop(PIN).to(b);
    Gate slow = stop(PROPOSAL).from(a);
    Gate pin = stop(PIN).to(c);
    AtomicInteger promised = count(PROMISE, c, a);
    persist.release();
    pin.awaitCatch();
    // C may have to save what the prepare has told it, and says nothing until it has.
    await(() -> promised.get() > 0);
    dataOf(c).hang(true);
    pin.deliver();
    slow.awaitCatch();
    AtomicInteger promises = count(PROMISE, c, b);
    rival.release();
    pass(10);

    assertThat(promises).hasValue(0);
    dataOf(c).hang(false);
  }

  @Scenario
  void aPinThatACrashLostIsFoundOnAPeer() {
    putShortLived();
    Write persist = hold(a, _ -> PERSIST);
    stop(PIN).to(c);
    Gate slow = stop(PROPOSAL).from(a);
    pass(20);
    dataOf(b).hang(true);
    persist.release();
    slow.awaitCatch();
    stop(PREPARE);
    b.crash();
    dataOf(b).hang(false);
    b.start();
    awaitWhole(b);
    passDeadline();

    assertRefused(tryRead(b, c, KEY));
  }

  @Scenario("model: ttl,late_clock")
  void aBaseIsJudgedByTheTimeBeforeThePrepare() {
    putShortLived();
    Gate slow = stop(PROMISE).to(a);
    Write append = justInTime(holdAppend(a));
    slow.awaitCatch();
    pass(3);
    put(KEY);
    passDeadline();
    slow.deliver();

    assertThat(foundBy(append)).isPositive();
  }

  @Scenario("model: ttl,trust_expiry")
  void theTombstoneOfAReplicaThatMissedARenewalIsNoBase() {
    putShortLived();
    stopRepair();
    stop(PREPARE).from(a).to(b);
    Gate slow = stop(PREPARE).from(a).to(c);
    Write append = justInTime(holdAppend(a));
    slow.awaitCatch();
    pass(3);
    int renewed = lengthOf(putMissing(c, KEY));
    passDeadline();
    await(() -> valueOn(c, KEY) == null);
    slow.deliver();

    assertThat(foundBy(append)).isEqualTo(renewed);
  }

  private String putShortLived() {
    deadlineMillis = cluster.world().wallMillis() + 5000;
    return saved(client.put(KEY, 20, new Expiry.At(deadlineMillis), PATIENT, NOTHING)).value();
  }

  private Write persistJustInTime() {
    return justInTime(hold(a, _ -> PERSIST));
  }

  private Write justInTime(Write write) {
    pass((int) (deadlineMillis - cluster.world().wallMillis()) - LEFT_MILLIS);
    return write.release();
  }

  private void passDeadline() {
    assertThat(cluster.world().wallMillis()).as("the script is in time").isLessThan(deadlineMillis);
    pass((int) (deadlineMillis - cluster.world().wallMillis()) + 5);
  }
}
