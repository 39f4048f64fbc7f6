package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.history.Operation;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** A conditional write is applied once, on the newest value, whoever fails meanwhile (C1 to C7). */
class RoundScenariosTest extends RoundScene {
  @Scenario("model: visible_proposal")
  void aProposalThatIsNotChosenIsNeverRead() {
    int first = putBytes();
    Gate lost = stop(PROPOSAL).from(a);
    Write append = startAppend(a);
    lost.awaitCatch();
    pass(20);

    assertThat(recordOn(a)).isNotNull();
    assertEveryPairReads(first);
    lost.lift();
    assertThat(foundBy(append)).isEqualTo(first);
    assertEveryPairReads(first + append.bytes());
  }

  @Scenario("model: new_counter")
  void aPlainWriteDuringARoundOutranksItsResult() {
    int first = putBytes();
    Gate slow = stop(PROPOSAL).from(a);
    Write append = startAppend(a);
    slow.awaitCatch();
    int second = putBytes();
    slow.deliver();

    assertThat(foundBy(append)).isEqualTo(first);
    assertEveryPairReads(second);
  }

  @Scenario("model: late_join")
  void aRequestDoesNotJoinARoundThatHasBegun() {
    putBytes();
    Gate slow = stop(PROMISE).to(a);
    startAppend(a);
    slow.awaitCatch();
    pass(3);
    int newer = putBytes();
    Write late = startAppend(a);
    pass(3);
    slow.deliver();

    assertThat(foundBy(late)).isEqualTo(newer);
  }

  @Scenario("model: answer_early")
  void nobodyIsAnsweredBeforeTwoReplicasHoldTheResult() {
    putBytes();
    stopRepair();
    Gate lost = stop(COMMIT).from(a);
    Write append = startAppend(a);
    lost.awaitCatch();
    pass(50);

    assertThat(append.operation().hasEnded()).isFalse();
  }

  @Scenario("model: ignore_record")
  void aChosenProposalOutlivesItsProposer() {
    int first = putBytes();
    Gate lost = stop(COMMIT).from(a);
    Write orphan = startAppend(a);
    lost.awaitCatch();
    a.pause();

    Write next = append(b);
    a.resume();
    lost.lift();

    assertThat(foundBy(next)).isEqualTo(first + orphan.bytes());
    assertThat(foundBy(orphan)).isEqualTo(first);
  }

  @Scenario
  void aRecordThatStaysOpenIsFinishedByItsReplicas() {
    int first = putBytes();
    Gate lost = stop(VOTED).to(a);
    Write orphan = startAppend(a);
    lost.awaitCatch();
    orphan.client().crash();
    a.crash();

    await(() -> recordOn(b) != null && !recordOn(b).hasExpiry());
    assertThat(lengthRead(b, c)).isEqualTo(first + orphan.bytes());
  }

  @Scenario("model: no_promise")
  void aPromiseBindsBeforeAnyRecordDoes() {
    Gate late = outbidAProposalOfA();
    stop(PREPARE);
    AtomicInteger votes = count(VOTED, c, a);
    late.deliver();
    pass(20);

    assertThat(votes).hasValue(0);
    assertThat(recordOn(c)).isNull();
  }

  @Scenario
  void aPromiseStillBindsOnceItIsEvicted() {
    Gate late = outbidAProposalOfA();
    stop(PREPARE);
    pass(3500);
    late.deliver();
    pass(20);

    assertThat(recordOn(c)).isNull();
  }

  @Scenario("model: crash,any_fence")
  void aReplicaThatHasForgottenItsPromisesServesNoOlderBallot() {
    outbidAProposalOfA().lift();
    stop(PREPARE);
    Gate late = stop(PROPOSAL).from(a).to(c).awaitCatch();
    restart(c);
    awaitWhole(c);
    AtomicInteger votes = count(VOTED, c, a);
    late.deliver();
    pass(1500);

    assertThat(votes).hasValue(0);
  }

  @Scenario("model: crash,unordered_fence")
  void aBallotOfANewFenceOutranksOlderOnesOfAnyNumber() {
    stopRepair();
    int bytes = putBytes();
    for (int i = 0; i < 3; i++) {
      bytes += append(a).bytes();
    }
    cluster.members().forEach(this::restart);
    awaitWhole(a, b, c);
    long before = recordOn(b).version().counter();

    assertThat(foundBy(append(b))).isEqualTo(bytes);
    assertThat(recordOn(b).version().counter()).isGreaterThan(before);
  }

  @Scenario("model: no_recheck")
  void aPromiseDuringTheSyncStopsTheAcknowledgement() {
    putBytes();
    stopRepair();
    Write rival = holdAppend(b);
    stop(STEP).from(a, b).to(a, b);
    stop(PROMISE).to(b);
    Gate proposal = stop(PROPOSAL).from(a).to(c);
    startAppend(a);
    proposal.awaitCatch();
    Gate prepare = stop(PREPARE).from(b).to(c);
    rival.release();
    // B never heard of A's ballot, so it may need a second one to pass it.
    prepare.awaitCatch();
    pass(110);
    AtomicInteger votes = count(VOTED, c, a);

    dataOf(c).hang(true);
    proposal.deliver();
    pass(3);
    prepare.deliver();
    pass(3);
    dataOf(c).hang(false);
    pass(10);

    assertThat(recordOn(c)).isNotNull();
    assertThat(votes).hasValue(0);
  }

  @Scenario("model: no_receipts")
  void aRequestWhoseAnswerIsLostIsNotAppliedAgainByTheNextReplica() {
    int first = putBytes();
    Gate lost = stop(Reply.Changed.class);
    byte[] suffix = client.newValue(KEY, 20);
    Operation append = client.change(KEY, List.of(new Command.Append(suffix)), PATIENT, NOTHING);
    lost.awaitCatch().lift();

    assertThat(saved(append).found().valueBytes()).isEqualTo(first);
    assertEveryPairReads(first + suffix.length);
  }

  @BothWays
  @RepeatedTest(10)
  void aRepeatGetsTheLargeValueThatItsRequestTook() {
    putBytes();
    stopRepair();
    Write take = hold(b, _ -> new Command.Delete(null, true));
    String large = saved(client.put(KEY, 1000, Expiry.NEVER, PATIENT, NOTHING)).value();
    Gate lost = stop(Reply.Changed.class).to(take.client());
    take.release();
    lost.awaitCatch().lift();
    append(a);

    assertThat(saved(take.operation()).found().value()).hasSize(lengthOf(large));
  }

  /** From model: no_mark. */
  @BothWays
  @RepeatedTest(10)
  void aRepeatWhoseReceiptWasDroppedIsRefused() {
    stopRepair();
    int bytes = putBytes();
    Write once = holdAppend(b);
    Gate late = appendOnceWithARepeatFor(once, b);
    bytes += once.bytes();
    for (int i = 0; i <= blueprint().replica().receipts(); i++) {
      bytes += append(a).bytes();
    }
    late.deliver();
    pass(50);

    assertEveryPairReads(bytes);
  }

  @Scenario("model: wipe,skip_record")
  void aRebuiltDiskHasTheProposalsThatItHadAccepted() {
    int first = putBytes();
    stopRepair();
    stop(PROPOSAL).from(a).to(c);
    Gate votes = stop(VOTED).to(a);
    Write chosen = startAppend(a);
    votes.awaitCatch();
    stop(STEP).from(a);
    wipe(b);
    awaitWhole(b);
    a.pause();

    Write next = append(c);
    a.resume();
    assertThat(foundBy(next)).isEqualTo(first + chosen.bytes());
  }

  @Scenario
  void aReplicaAbstainsOnAKeyUntilItHasItsRecord() {
    String other = put("other");
    putBytes();
    stopRepair();
    Write rival = holdAppend(b);
    stop(PROPOSAL).from(a).to(c);
    Gate votes = stop(VOTED).to(a);
    startAppend(a);
    votes.awaitCatch();
    Gate copies = stop(Gate.body(Body.Copies.class)).to(c);
    restart(c);
    copies.awaitCatch();
    AtomicInteger promises = count(PROMISE, c, b);
    rival.release();
    pass(30);

    assertThat(read(b, c, "other")).isEqualTo(other);
    assertRefused(tryRead(b, c, KEY));
    assertThat(promises).hasValue(0);
  }

  @Scenario
  void routineRepairBringsARecordThatNoItemTellsOf() {
    putBytes();
    pass(500);
    stop(PROPOSAL).to(c);
    Gate votes = stop(VOTED).to(a);
    startAppend(a);
    votes.awaitCatch();
    stop(PREPARE);

    await(() -> recordOn(c) != null);
    assertThat(recordOn(c).version()).isEqualTo(recordOn(b).version());
  }

  @Scenario
  void votesFromEitherSideOfASealDoNotCombine() {
    putBytes();
    Write append = holdAppend(a);
    Gate slow = stop(COMMIT).to(b);
    c.cutPower();
    pass(130);
    append.release();
    slow.awaitCatch();
    stop(PREPARE);
    stop(Gate.exchange(call -> call.standing().fence().excludesSomeone()))
        .from(b)
        .awaitCatch()
        .deliver();
    slow.deliver();
    pass(10);

    assertThat(append.operation().hasEnded()).isFalse();
  }

  @BothWays
  @RepeatedTest(10)
  void manyCoordinatorsOfOneKeyShareRounds() {
    saved(client.put(KEY, 1, Expiry.NEVER, PATIENT, NOTHING));
    List<Write> appends = Stream.generate(() -> holdAppend(a)).limit(12).toList();
    appends.forEach(Write::release);

    assertThat(appends.stream().map(this::foundBy)).doesNotHaveDuplicates();
    assertThat(a.count(Event.ROUNDS)).isLessThan(appends.size());
  }

  @BothWays
  @RepeatedTest(10)
  void theLargestValueIsChangedAndSurvivesARebuild() {
    int bytes = Limits.MAX_CHANGED_VALUE_BYTES - 100;
    saved(client.put(KEY, bytes, new Expiry.After(3_600_000), PATIENT, NOTHING));
    stopRepair();
    bytes += append(a).bytes();
    wipe(b);
    awaitWhole(b);
    // A purge now ends two short eras, and a write that spans them is too old (R7).
    pass(500);

    assertThat(foundBy(append(b))).isEqualTo(bytes);
  }

  /** A's proposal is on its way to C, which has since promised B and has no record. */
  private Gate outbidAProposalOfA() {
    putBytes();
    stopRepair();
    Write rival = holdAppend(b);
    stop(STEP).from(a, b).to(a, b);
    Gate late = stop(PROPOSAL).from(a).to(c);
    startAppend(a);
    late.awaitCatch();
    Gate promise = stop(PROMISE).from(c).to(b);
    rival.release();
    promise.awaitCatch();
    return late;
  }
}
