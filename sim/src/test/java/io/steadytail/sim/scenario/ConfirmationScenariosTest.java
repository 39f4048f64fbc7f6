package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A round proposes only what its coordinator has confirmed for that round (C3, C6). */
class ConfirmationScenariosTest extends RoundScene {
  private static final Command TAKE = new Command.Delete(null, true);

  @BothWays
  @RepeatedTest(10)
  void aRequestThatArrivesAfterItsErrorIsNotApplied() {
    putBytes();
    stopRepair();
    Gate late = stop(Request.Change.class);
    Operation append = finish(append(client, Duration.ofMillis(300)));
    int newer = putBytes();
    late.deliver();
    pass(700);

    assertEveryPairReads(newer);
    assertRefused(append);
  }

  @BothWays
  @RepeatedTest(10)
  void aRequestWhoseCallerHasGoneIsNotApplied() {
    putBytes();
    stopRepair();
    Write append = holdAppend(a);
    append.client().walkAway();
    int newer = putBytes();
    append.release();
    pass(700);

    assertEveryPairReads(newer);
  }

  @Scenario
  void aConfirmationCountsForOneRoundOnly() {
    putBytes();
    stopRepair();
    Write slow = holdAppend(a);
    Write quick = holdAppend(a);
    Gate late =
        stop(word -> word instanceof Request.Confirm yes && yes.question() > 0).from(slow.client());
    slow.release();
    late.awaitCatch();
    slow.client().loop().pause();
    slow.client().walkAway();
    Gate commit = stop(COMMIT).from(a);
    quick.release();
    commit.awaitCatch();
    int newer = putBytes();
    Gate question =
        stop(word -> word instanceof Reply.Pending note && note.question() > 0).to(slow.client());
    commit.deliver();
    question.awaitCatch();
    late.deliver();
    pass(700);

    assertEveryPairReads(newer);
    slow.client().loop().resume();
  }

  @Scenario
  void aCallerWhoLeavesASharedRequestBeforeItsConfirmationIsLeftOut() {
    int first = putBytes();
    stopRepair();
    Operation alone = append(client, PATIENT);
    Operation hasty = append(client, Duration.ofMillis(40));
    Operation patient = append(client, PATIENT);
    await(alone::hasEnded);
    Gate slow = stop(PROMISE);
    assertRefused(finish(hasty));
    slow.deliver();

    assertThat(saved(patient).found().valueBytes()).isLessThan(3 * first);
  }

  @BothWays
  @RepeatedTest(10)
  void aCallerWhoLeavesASharedRequestAfterItsConfirmationIsUncertain() {
    putBytes();
    stopRepair();
    Operation alone = append(client, PATIENT);
    Operation hasty = append(client, Duration.ofMillis(40));
    Operation patient = append(client, PATIENT);
    await(alone::hasEnded);
    Gate slow = stop(COMMIT.or(DECIDED));
    assertThat(finish(hasty).result()).isEqualTo(Result.UNCERTAIN);
    slow.deliver();

    saved(patient);
  }

  @Scenario
  void aLaterRoundAppliesOnlyTheCallersWhoStillWait() {
    putBytes();
    stopRepair();
    Operation alone = append(client, PATIENT);
    Operation hasty = append(client, Duration.ofMillis(40));
    Operation patient = append(client, PATIENT);
    await(alone::hasEnded);
    Gate proposal = stop(PROPOSAL).from(a).awaitCatch();
    Gate prepare = stop(PREPARE);
    assertThat(finish(hasty).result()).isEqualTo(Result.UNCERTAIN);
    a.pause();
    int newer = putBytes();

    prepare.lift();

    assertThat(saved(patient).found().valueBytes()).isEqualTo(newer);
    a.resume();
    proposal.deliver();
  }

  @Scenario
  void aRoundThatWinsAfterACallerLeftAppliesTheOthersOnce() {
    putBytes();
    stopRepair();
    Operation alone = append(client, PATIENT);
    Operation hasty = append(client, Duration.ofMillis(40));
    byte[] suffix = client.newValue(KEY, 20);
    Operation patient = client.change(KEY, List.of(new Command.Append(suffix)), PATIENT, NOTHING);
    await(alone::hasEnded);
    Gate proposal = stop(PROPOSAL).from(a).awaitCatch();
    Gate prepare = stop(PREPARE);
    Gate rest = stop(sent -> sent instanceof Request.Change it && it.commands().size() == 1);
    assertThat(finish(hasty).result()).isEqualTo(Result.UNCERTAIN);
    int without = lengthRead(b, c);
    a.pause();
    prepare.lift();
    rest.awaitCatch();
    a.resume();
    proposal.lift();
    append(a); // Its round finishes the one that only A had accepted.
    int whole = lengthRead(a, b);

    rest.deliver();

    assertThat(saved(patient).found().valueBytes())
        .isStrictlyBetween(without, whole - suffix.length);
    assertEveryPairReads(whole);
  }

  @BothWays
  @RepeatedTest(10)
  void aSilentCoordinatorHoldsUpNoOther() {
    int first = putBytes();
    stopRepair();
    Write silent = holdAppend(a);
    Write other = holdAppend(a);
    silent.client().loop().pause();
    silent.release();
    other.release();
    pass(50);

    assertThat(other.operation().result()).isEqualTo(Result.OK);
    assertThat(foundBy(other)).isEqualTo(first);
    silent.client().loop().resume();
    assertThat(foundBy(silent)).isEqualTo(first + other.bytes());
  }

  @Scenario
  void aValueThatGrewTooLargeAfterTheReadGetsARefusal() {
    putBytes();
    stopRepair();
    Gate late = stop(Request.Change.class);
    List<Command> commands = afterARead(new Command.Append(client.newValue(KEY, 20)));
    Operation append = client.change(KEY, commands, Duration.ofSeconds(30), NOTHING);
    late.awaitCatch();
    saved(client.put(KEY, Limits.MAX_CHANGED_VALUE_BYTES + 1, Expiry.NEVER, PATIENT, NOTHING));
    late.deliver();

    assertRefused(finish(append));
    putBytes(); // The checker of mixed histories knows no value that large.
  }

  @BothWays
  @RepeatedTest(10)
  void aValueThatWasTakenReachesItsCallerWhateverOthersTakeMeanwhile() {
    putBytes();
    stopRepair();
    Write take = hold(a, _ -> TAKE);
    String large = putLarge();
    Gate lost = stop(Reply.Changed.class).to(take.client());
    take.release();
    lost.awaitCatch();
    for (int i = 0; i < 2; i++) {
      putBytes();
      Write other = hold(a, _ -> TAKE);
      putLarge();
      saved(other.release().operation());
    }
    lost.lift();

    assertThat(saved(take.operation()).found().value()).hasSize(lengthOf(large));
  }

  @Scenario
  void aRequestWaitsForAnotherRoundIfItWouldFindAValueThatItWasNotShown() {
    putBytes();
    stopRepair();
    Write busy = holdAppend(a);
    Write silent = holdAppend(a);
    Write take = hold(a, _ -> TAKE);
    Gate commit = stop(COMMIT).from(a);
    busy.release();
    commit.awaitCatch();
    String large = saved(client.put(KEY, 1000, Expiry.NEVER, PATIENT, NOTHING)).value();
    silent.client().loop().pause();
    silent.release();
    pass(3);
    take.release();
    pass(3);
    commit.deliver();

    assertThat(saved(take.operation()).found().value()).hasSize(lengthOf(large));
    silent.client().loop().resume();
  }

  private String putLarge() {
    return saved(client.put(KEY, 200 << 10, Expiry.NEVER, PATIENT, NOTHING)).value();
  }

  private static Operation append(SimClient writer, Duration timeout) {
    Command append = new Command.Append(writer.newValue(KEY, 20));
    return writer.change(KEY, List.of(append), timeout, NOTHING);
  }
}
