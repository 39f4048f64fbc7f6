package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.RepeatedTest;

/** A round that needs the time waits for the third promise, if the first two leave it open (R7). */
class RoundClockScenariosTest extends RoundScene {
  private int declines;

  @Scenario
  void aLockIsTakenByTheTimeOfTheOtherTwo() {
    Write lock = holdLock();
    Gate late = stop(PROMISE).from(c);
    releaseAsASlips(lock, 30);
    assertThat(declines).isZero();
    late.deliver();

    saved(lock.operation());
    assertThat(entryOn(b, KEY).expiresAtMillis() - cluster.world().wallMillis())
        .isBetween(1500L, 2100L);
  }

  @BothWays
  @RepeatedTest(10)
  void aValueThatOnlyTheFastClockCallsExpiredHoldsUpNoWrite() {
    Write append = holdAppend(a);
    Operation put = saved(client.put(KEY, 20, new Expiry.After(5000), PATIENT, NOTHING));
    releaseAsASlips(append, 300);

    assertThat(append.operation().hasEnded()).isTrue();
    assertThat(foundBy(append)).isEqualTo(lengthOf(put.value()));
  }

  /** Another round would do no better, for as long as the third is the slowest. */
  @Scenario
  void andItsFirstRoundWaitsForTheThird() {
    Write append = holdAppend(a);
    Operation put = saved(client.put(KEY, 20, new Expiry.After(5000), PATIENT, NOTHING));
    AtomicInteger rounds = count(PREPARE, a, b);
    Gate late = stop(PROMISE).from(c);
    Gate readings = stop(PeerMessage.Pong.class).to(a);

    releaseAsASlips(append, 20);
    late.deliver();
    readings.lift();
    slip(300);

    assertThat(foundBy(append)).isEqualTo(lengthOf(put.value()));
    assertThat(rounds).as("rounds").hasValue(1);
  }

  @Scenario
  void aThirdThatKnowsAHigherBallotIsAskedAgain() {
    Write lock = holdLock();
    Gate unheard = stop(PREPARE).from(c);
    Write rival = startAppend(c);
    unheard.awaitCatch();
    pass(800);
    rival.client().crash();
    releaseAsASlips(lock, 300);

    assertThat(declines).isZero();
    saved(lock.operation());
  }

  @Scenario
  void aSilentThirdIsAwaitedForOneStepOnly() {
    Write lock = holdLock();
    stop(PROMISE).from(c);
    releaseAsASlips(lock, 150);

    assertThat(declines).isPositive();
  }

  @Scenario
  void whatNeedsNoTimeDoesNotWaitForTheThird() {
    Write append = holdAppend(a);
    stop(PROMISE).from(c);
    releaseAsASlips(append, 70);

    assertThat(append.operation().result()).isEqualTo(Operation.Result.OK);
  }

  /** Its read was before the time, and its round is after it. */
  @BothWays
  @RepeatedTest(10)
  void aFixedTimeThatHasEndedTheBaseAlsoEndsALifeThatTheRequestGives() {
    long at = cluster.world().wallMillis() + 400;
    saved(client.put(KEY, 30, new Expiry.At(at), PATIENT, NOTHING));
    Write append = holdAppendsAround(at);
    pass(500);

    saved(append.release().operation());

    assertThat(foundBy(append)).isEqualTo(-1);
    assertEveryPairReads(append.bytes());
  }

  @BothWays
  @RepeatedTest(10)
  void soDoesOneThatHasComeBeforeTheBaseButIsNotYetProved() {
    long at = cluster.world().wallMillis() + 400;
    Write append = holdAppendsAround(at);
    Gate readings = stop(PeerMessage.Pong.class).to(a);
    pass((int) (at - cluster.world().wallMillis()) + 5);
    put(KEY);

    append.release();
    pass(20);
    readings.lift();
    saved(append.operation());

    assertEveryPairReads(append.bytes());
  }

  private Write holdAppendsAround(long expiryMillis) {
    return hold(
        a,
        writer -> new Command.Append(writer.newValue(KEY, 20)),
        append -> List.of(append, new Command.Expire(Life.at(expiryMillis), 0, false), append));
  }

  private Write holdLock() {
    return hold(
        a,
        writer ->
            new Command.Put(
                writer.newValue(KEY, 20), Life.after(2000), Command.When.ABSENT, null, false));
  }

  private void releaseAsASlips(Write write, int millis) {
    a.setClockErrorMillis(10_000);
    slip(40);
    cluster
        .network()
        .addFilter(
            (_, to, message, _) -> {
              if (message instanceof Reply.Declined && to.host().equals(write.client().name())) {
                declines++;
              }
              return true;
            });
    write.release();
    slip(millis);
  }

  /** A takes each slip for a jump of both other clocks, so it can't tell that they agree. */
  private void slip(int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      a.leap(Duration.ofMillis(12));
      pass(10);
    }
  }
}
