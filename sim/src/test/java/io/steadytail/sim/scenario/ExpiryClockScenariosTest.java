package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;

/** Clocks that are wrong one after another never end a life early, nor much too late (R7). */
class ExpiryClockScenariosTest extends Scene {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @Scenario
  void aDeadNodesFastClockDoesNotConfirmAnother() {
    a.setClockErrorMillis(DAY_MILLIS);
    pass(100);
    a.crash();
    a.setClockErrorMillis(0);
    String value = putFor(new Expiry.After(DAY_MILLIS / 2));
    b.setClockErrorMillis(DAY_MILLIS);
    pass(500);

    assertSurvivesTheErrorOf(b, value);
  }

  @Scenario
  void aClockThatWasJustCorrectedDoesNotConfirmTheNextFastOne() {
    String value = putFor(new Expiry.After(DAY_MILLIS / 2));
    for (var node : List.of(a, b, c, a, c, b)) {
      node.setClockErrorMillis(DAY_MILLIS);
      assertEveryPairReads(KEY, value);
      pass(100);
      node.setClockErrorMillis(0);
    }
  }

  @Scenario
  void aLateReadingOfAFastClockDoesNotConfirmAnother() {
    String value = putFor(new Expiry.After(DAY_MILLIS / 2));
    a.setClockErrorMillis(DAY_MILLIS);
    Gate late = stop(PeerMessage.Pong.class).from(a).awaitCatch();
    pass(60);
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(DAY_MILLIS);
    pass(60);
    a.pause();
    late.deliver();
    pass(60);
    a.resume();

    assertEveryPairReads(KEY, value);
  }

  /** Whenever A or B reads its clock for one of A's pings, that is a day ahead. */
  @Scenario
  void clocksThatAreFastInTurnWithinEachPingExpireNothing() {
    String value = putFor(new Expiry.After(DAY_MILLIS / 2));
    a.setClockErrorMillis(DAY_MILLIS);
    pass(100);
    Gate pings = stop(PeerMessage.Ping.class).from(a).to(b);
    for (int turn = 0; turn < 10; turn++) {
      pings.awaitCatch();
      a.pause();
      passTheError(a, b);
      Gate pongs = stop(PeerMessage.Pong.class).from(b).to(a);
      pings.deliver();
      pongs.awaitCatch();
      pings = stop(PeerMessage.Ping.class).from(a).to(b);
      passTheError(b, a);
      a.resume();
      pongs.deliver();
    }
    pass(20);
    pings.lift();

    assertEveryPairReads(KEY, value);
  }

  private static void passTheError(SimNode from, SimNode to) {
    from.setClockErrorMillis(0);
    to.setClockErrorMillis(DAY_MILLIS);
  }

  @Scenario
  void aDeadNodesSlowClockDoesNotShortenALife() {
    a.setClockErrorMillis(-DAY_MILLIS);
    pass(100);
    a.crash();
    a.setClockErrorMillis(0);
    b.setClockErrorMillis(-DAY_MILLIS);
    pass(40);
    Operation put = client.put(KEY, 20, new Expiry.After(DAY_MILLIS / 2), PATIENT, NOTHING);
    pass(40);
    assertThat(put.hasEnded()).isFalse();
    b.setClockErrorMillis(0);
    pass(500);

    assertThat(read(b, c, KEY)).isEqualTo(saved(put).value());
  }

  @Scenario
  void twoFastClocksStopCountingOnceOneIsDead() {
    a.setClockErrorMillis(DAY_MILLIS);
    b.setClockErrorMillis(DAY_MILLIS);
    pass(100);
    a.crash();
    pass(200);
    String value = putFor(new Expiry.At(cluster.world().wallMillis() + DAY_MILLIS / 2));
    pass(200);

    assertSurvivesTheErrorOf(b, value);
  }

  @Scenario
  void oneWrongClockDoesNotLengthenALife() {
    for (long error : List.of(DAY_MILLIS, -DAY_MILLIS)) {
      a.setClockErrorMillis(error);
      pass(100);
      Gate onlyAAndB = stop(Request.Read.class).to(c);
      putFor(new Expiry.After(200));
      onlyAAndB.lift();
      pass(250);

      assertEveryPairReads(KEY, null);
    }
  }

  @Scenario
  void replicasThatHearNobodyNeitherShowNorEndAValueWhoseTimeHasCome() {
    putFor(new Expiry.After(500));
    pass(50);
    Gate apart = stop(PeerMessage.class);
    pass(600);
    assertRefused(tryRead(a, b, KEY));
    apart.lift();

    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void aSlowClockBetweenTwoThatCannotHearEachOtherKeepsNoValueAlive() {
    putFor(new Expiry.After(500));
    a.setClockErrorMillis(-DAY_MILLIS);
    separate(b, c);
    pass(1000);

    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void aNodeWhoseClocksGainWhileItIsCutOffExpiresNothing() {
    String value = putFor(new Expiry.After(60_000));
    pass(50);
    Gate apart = stop(PeerMessage.class).across(a);
    for (int i = 0; i < 10; i++) {
      pass(200);
      a.leap(Duration.ofSeconds(7));
    }
    pass(500);
    apart.lift();
    awaitWhole(a, b, c);
    pass(500);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aSmallLeapDoesNotCarryThePeersClocksAlong() {
    putFor(new Expiry.After(80));
    pass(10);
    stop(PeerMessage.Pong.class).to(a);
    a.leap(Duration.ofMillis(72));
    stop(Request.Read.class).to(c);
    client.get(KEY, true, PATIENT, NOTHING);
    pass(20);

    assertThat(valueOn(a, KEY)).isNotNull();
  }

  /** With A dead, nobody can say whether the value's time has come. */
  private void assertSurvivesTheErrorOf(SimNode wrong, String value) {
    assertRefused(tryRead(b, c, KEY));
    wrong.setClockErrorMillis(0);
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  private String putFor(Expiry expiry) {
    return saved(client.put(KEY, 20, expiry, PATIENT, NOTHING)).value();
  }
}
