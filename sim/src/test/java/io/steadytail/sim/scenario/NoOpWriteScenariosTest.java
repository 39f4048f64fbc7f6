package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.RepeatedTest;

/** A write that changes nothing still settles its key (C16). */
class NoOpWriteScenariosTest extends RoundScene {
  private static final byte[] MINE = {1, 2, 3};

  @Scenario
  void aReleasedLockStaysFreeWhenTheProposerOfItsFailedTakingReturns() {
    put(KEY);
    stopRepair();
    Gate proposal = stop(PROPOSAL).from(a);
    Gate prepare = failToTake(proposal);
    pass(20);
    a.crash();
    List.of(proposal, prepare).forEach(Gate::lift);

    release();
    a.start();
    awaitWhole(a, b, c);
    pass(3000);

    assertNotTaken();
  }

  @Scenario
  void aReleasedLockStaysFreeIfOnlyTheSlowestReplicaHoldsItsFailedTaking() {
    put(KEY);
    stopRepair();
    Gate proposal = stop(PROPOSAL).from(a);
    Gate prepare = failToTake(proposal);
    pass(20);
    stop(Request.class).to(a);
    Gate promise = stop(PROMISE).from(a);

    release();
    List.of(promise, proposal, prepare).forEach(Gate::lift);
    pass(3000);

    assertThat(lengthRead(b, c)).isNotEqualTo(MINE.length);
  }

  @Scenario
  void aReleaseFindsAFailedTakingThatTwoReplicasAccepted() {
    put(KEY);
    stopRepair();
    Gate commit = stop(COMMIT).from(a);
    Gate votes = stop(VOTED).to(a);
    Gate prepare = failToTake(votes);
    pass(20);
    stop(Request.class).to(a);

    assertThat(release().found().value()).isEqualTo(MINE);
    List.of(commit, votes, prepare).forEach(Gate::lift);
    pass(3000);

    assertThat(lengthRead(b, c)).isEqualTo(-1);
  }

  @Scenario
  void aFailedTakingThatEndsBetweenTheReadAndTheCheckIsReleased() {
    put(KEY);
    stopRepair();
    Gate proposal = stop(PROPOSAL).from(a);
    Gate prepare = failToTake(proposal);
    Write release = hold(a, _ -> new Command.Delete(MINE, false));
    proposal.deliver();
    pass(20);
    prepare.lift();

    saved(release.release().operation());

    assertNotTaken();
  }

  @BothWays
  @RepeatedTest(10)
  void aFailedPlainWriteThatArrivesLateDoesNotUndoAWriteThatChangedNothing() {
    put(KEY);
    Gate late = stop(Request.Write.class);
    SimClient writer = newClient();
    finish(writer.put(KEY, 20, Expiry.NEVER, Duration.ofMillis(100), NOTHING));

    int found = release().found().valueBytes();
    late.deliver();
    pass(100);

    assertEveryPairReads(found);
  }

  @Scenario
  void aWriteThatChangesNothingTouchesNoDiskWhileNothingIsInDoubt() {
    append(a);
    pass(20);
    AtomicInteger proposals = count(PROPOSAL, a, b);

    for (int i = 0; i < 10; i++) {
      release();
    }

    assertThat(proposals).hasValue(0);
  }

  @BothWays
  @RepeatedTest(10)
  void aWriteThatChangesNothingKeepsTheVersionWhileAReplicaIsDown() {
    put(KEY);
    pass(20);
    Version watched = entryOn(a, KEY).version();
    c.crash();

    release();
    release();

    assertThat(entryOn(a, KEY).version()).isEqualTo(watched);
  }

  /** Its caller leaves at that step of A's round. Returns what keeps A from starting another. */
  private Gate failToTake(Gate step) {
    Write take = hold(a, _ -> new Command.Put(MINE, Life.KEEP, Command.When.ALWAYS, null, false));
    take.release();
    step.awaitCatch();
    take.client().crash();
    pass(1);
    return stop(PREPARE).from(a);
  }

  private Operation release() {
    return saved(client.change(KEY, List.of(new Command.Delete(MINE, false)), PATIENT, NOTHING));
  }

  private void assertNotTaken() {
    assertThat(List.of(lengthRead(a, b), lengthRead(b, c), lengthRead(c, a)))
        .doesNotContain(MINE.length);
  }
}
