package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** What needs the time waits, or is refused, until two clocks agree. The rest goes on (R7). */
class DisputedClockScenariosTest extends Scene {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  @Scenario
  void noLifeStartsByOneOfTwoClocksThatDisagree() {
    c.crash();
    for (long error : List.of(DAY_MILLIS, -DAY_MILLIS)) {
      a.setClockErrorMillis(error);
      pass(300);

      assertRefused(finish(startPut(new Expiry.After(2000))));
      assertRefused(finish(change(client, putIfAbsent(Life.after(2000)))));
    }
  }

  @Scenario
  void aTimedLookWaitsForTheTimeAndChangesNothing() {
    String value = saved(startPut(new Expiry.After(2 * DAY_MILLIS))).value();
    long expiry = entryOn(a, KEY).expiresAtMillis();
    c.crash();
    a.setClockErrorMillis(HOUR_MILLIS);
    pass(300);

    assertRefused(finish(change(client, Commands.TIMED_LOOK)));

    a.setClockErrorMillis(0);
    pass(300);
    saved(change(client, Commands.TIMED_LOOK));
    assertThat(read(a, b, KEY)).isEqualTo(value);
    assertThat(entryOn(a, KEY).expiresAtMillis()).isEqualTo(expiry);
  }

  @Scenario
  void aRenewalIsNotSkippedOnTheWordOfOneSlowClock() {
    saved(startPut(new Expiry.After(20_000)));
    c.crash();
    for (SimNode slow : List.of(a, b)) {
      slow.setClockErrorMillis(-HOUR_MILLIS);
      pass(300);

      assertRefused(finish(change(client, renewal())));
      slow.setClockErrorMillis(0);
    }
    long before = entryOn(a, KEY).expiresAtMillis();
    saved(change(client, renewal()));
    assertThat(entryOn(a, KEY).expiresAtMillis()).isGreaterThan(before);
  }

  @BothWays
  @RepeatedTest(10)
  void aRoundStartsNoLifeOnceTheClocksHaveParted() {
    c.crash();
    pass(300);
    Gate late = stop(Request.Change.class);
    Operation lock = change(client, putIfAbsent(Life.after(2000)));
    late.awaitCatch();
    a.setClockErrorMillis(DAY_MILLIS);
    pass(100);
    late.deliver();

    assertRefused(finish(lock));
  }

  @Scenario
  void whatNeedsNoClockGoesOnWhileTwoDisagree() {
    String lasting = saved(startPut(new Expiry.After(2 * DAY_MILLIS))).value();
    c.crash();
    a.setClockErrorMillis(DAY_MILLIS);
    pass(300);

    assertThat(read(a, b, KEY)).isEqualTo(lasting);
    saved(change(client, new Command.Expire(Life.ENDLESS, 0, false)));
    saved(startPut(new Expiry.At(cluster.world().wallMillis() + HOUR_MILLIS)));
    assertRefused(tryRead(a, b, KEY));
    String endless = put(KEY);
    assertThat(read(a, b, KEY)).isEqualTo(endless);
    delete(KEY);
  }

  @Scenario
  void aValueIsNotReadAfterItsTimeBecauseOneOfTwoClocksIsSlow() {
    saved(startPut(new Expiry.After(500)));
    c.crash();
    a.setClockErrorMillis(-HOUR_MILLIS);
    pass(600);

    assertRefused(tryRead(a, b, KEY));
    a.setClockErrorMillis(0);
    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void aDeleteDoesNotCountAValueOnTheWordOfOneSlowClock() {
    saved(startPut(new Expiry.After(500)));
    c.crash();
    a.setClockErrorMillis(-HOUR_MILLIS);
    pass(600);

    assertRefused(finish(client.delete(KEY, PATIENT, NOTHING)));
    saved(startPut(new Expiry.At(cluster.world().wallMillis() + HOUR_MILLIS)));
    delete(KEY);
  }

  @BothWays
  @RepeatedTest(10)
  void aCommandThatFollowsAPastExpiryInOneRequestDoesNotGoByTheSlowerClock() {
    put(KEY);
    c.crash();
    a.setClockErrorMillis(-150);
    pass(300);
    var past = new Command.Expire(Life.at(cluster.world().wallMillis() - 20), 0, false);
    Operation first = change(client, new Command.Append(client.newValue(KEY, 20)));
    // These two wait for it, and then travel together.
    change(client, past);
    Operation next = change(client, putIfAbsent(Life.ENDLESS));

    saved(first);
    assertThat(saved(next).found().exists()).isFalse();
  }

  @Scenario
  void norDoesACommandThatFollowsOneInAScript() {
    put(KEY);
    c.crash();
    a.setClockErrorMillis(-150);
    pass(300);
    var past = new Command.Expire(Life.at(cluster.world().wallMillis() - 20), 0, false);
    Operation first = change(client, new Command.Append(client.newValue(KEY, 20)));
    Operation script = client.script(KEY, List.of(past), PATIENT, NOTHING);
    Operation next = change(client, putIfAbsent(Life.ENDLESS));

    saved(first);
    assertThat(saved(next).found().exists()).isEqualTo(finish(script).result() == Result.REFUSED);
    pass(300);
    saved(client.script(KEY, List.of(past), PATIENT, NOTHING));
    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void theThirdReplicaSettlesWhatOneCannot() {
    stop(PeerMessage.Pong.class).to(a);
    a.setClockErrorMillis(DAY_MILLIS);
    pass(300);

    String value = saved(startPut(new Expiry.After(HOUR_MILLIS))).value();
    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void clocksThatAreSlowInTurnWithinOneWriteDoNotShortenItsLife() {
    c.crash();
    a.setClockErrorMillis(-DAY_MILLIS);
    pass(300);
    Gate late = stop(Request.Read.class).to(b);
    Operation put = startPut(new Expiry.After(HOUR_MILLIS));
    pass(20);
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(-DAY_MILLIS);
    pass(100);
    late.deliver();
    finish(put);
    b.setClockErrorMillis(0);
    pass(300);

    assertThat(read(a, b, KEY)).isEqualTo(put.result() == Result.OK ? put.value() : null);
  }

  @Scenario
  void clocksThatAreFastInTurnLengthenNoLifeWhileNoNodeHearsAnother() {
    c.crash();
    pass(300);
    stop(PeerMessage.Pong.class);
    pass(200);
    a.setClockErrorMillis(DAY_MILLIS);
    Gate late = stop(Request.Read.class).to(b);
    Operation put = startPut(new Expiry.After(HOUR_MILLIS));
    pass(5);
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(DAY_MILLIS);
    late.deliver();

    assertRefused(finish(put));
  }

  @Scenario
  void norIfEachHasReadItsFastClockBeforeItVotes() {
    c.crash();
    pass(300);
    stop(PeerMessage.Pong.class);
    pass(200);
    a.setClockErrorMillis(DAY_MILLIS);
    pass(50);
    Gate late = stop(Request.Read.class).to(b);
    Operation put = startPut(new Expiry.After(HOUR_MILLIS));
    pass(5);
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(DAY_MILLIS);
    pass(50);
    late.deliver();

    assertRefused(finish(put));
  }

  @Scenario
  void aValueIsNotReadAfterItsTimeBecauseNewsOfTheClocksIsLate() {
    saved(startPut(new Expiry.After(130)));
    pass(40);
    Gate news = delayNewsOfTheClocks(52);
    pass(25);
    Operation get = client.get(KEY, true, PATIENT, NOTHING);
    pass(200);
    news.lift();

    assertThat(saved(get).value()).isNull();
  }

  @BothWays
  @RepeatedTest(10)
  void aRoundShowsNoValueWhoseTimeHadComeBeforeItsRequest() {
    SimClient locker = newClient();
    Gate news = delayNewsOfTheClocks(52);
    var past = new Expiry.At(cluster.world().wallMillis() - 5);
    Gate late = stop(Request.Change.class);
    Operation lock = change(locker, putIfAbsent(Life.ENDLESS));
    late.awaitCatch();
    saved(startPut(past));
    late.deliver();
    pass(200);
    news.lift();

    assertThat(saved(lock).found().exists()).isFalse();
  }

  @Scenario
  void aFastClockLengthensNoLifeThoughNewsOfItIsLate() {
    // It starts wrong, or A would doubt its clock for having been set.
    a.setClockErrorMillis(3000);
    restart(a);
    awaitWhole(a, b, c);
    c.crash();
    pass(300);
    // A's pings are late, and so are its answers to B's, so neither node can prove the error.
    Gate pings = stop(PeerMessage.Ping.class).from(a);
    Gate pongs = stop(PeerMessage.Pong.class).from(a);
    pass(45);
    pings.lift();
    pongs.lift();
    stop(PeerMessage.Ping.class);
    pass(5000);
    pings.deliver();
    pongs.deliver();
    pass(5);

    assertRefused(finish(startPut(new Expiry.After(2000))));
  }

  @Scenario
  void clocksThatAreSlowInTurnShortenNoLifeThoughNewsOfThemIsLate() {
    c.crash();
    pass(300);
    delayNewsOfTheClocks(1000);
    pass(25);
    a.setClockErrorMillis(-600);
    Gate late = stop(Request.Read.class).to(b);
    Operation put = startPut(new Expiry.After(HOUR_MILLIS));
    pass(5);
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(-600);
    late.deliver();

    assertRefused(finish(put));
  }

  @Scenario
  void oneThatWasSetStillCountsOverAQuickLink() {
    c.crash();
    List.of(a, b).forEach(node -> node.setClockErrorMillis(-600));
    pass(300);

    saved(startPut(new Expiry.After(HOUR_MILLIS)));
  }

  @Scenario
  void oneClockThatKeepsSlippingGetsNoLockRefusedWhileAllThreeRun() {
    a.setClockErrorMillis(10_000);
    List<Operation> locks = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      a.leap(Duration.ofMillis(12));
      pass(10);
      String key = "lock" + i;
      var lock =
          new Command.Put(
              client.newValue(key, 20), Life.after(2000), Command.When.ABSENT, null, false);
      locks.add(client.change(key, List.of(lock), PATIENT, NOTHING));
    }
    locks.forEach(this::finish);

    assertThat(locks).allMatch(lock -> lock.result() == Result.OK);
  }

  /** Afterwards each node's last word of the others is this old, and has just arrived. */
  private Gate delayNewsOfTheClocks(int millis) {
    Gate old = stop(PeerMessage.Pong.class);
    pass(22);
    old.lift();
    Gate further = stop(PeerMessage.Pong.class);
    pass(millis);
    old.deliver();
    pass(1);
    return further;
  }

  private Operation startPut(Expiry expiry) {
    return client.put(KEY, 20, expiry, PATIENT, NOTHING);
  }

  private Operation change(SimClient sender, Command command) {
    return sender.change(KEY, List.of(command), PATIENT, NOTHING);
  }

  private Command putIfAbsent(Life life) {
    return new Command.Put(client.newValue(KEY, 20), life, Command.When.ABSENT, null, false);
  }

  private static Command renewal() {
    return new Command.Expire(Life.after(600_000), Command.Expire.IF_LATER, false);
  }
}
