package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.Operation;
import java.time.Duration;

/** A process that was replaced while it was frozen never counts again, and ends (R10). */
class TwinScenariosTest extends Scene {
  @Scenario
  void aThawedProcessGivesNoStaleRead() {
    SimClient oldFriend = connectedClient();
    replaceFrozenC();
    thaw();
    stopRepair();

    String value = putMissing(a, KEY);
    stop(Request.class).from(oldFriend).to(b);

    assertThat(saved(oldFriend.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void aThawedProcessAcknowledgesNoWrite() {
    SimClient oldFriend = connectedClient();
    replaceFrozenC();
    thaw();
    stopRepair();

    Gate toB = stop(Request.Write.class).to(b);
    String value = saved(startPut(oldFriend, KEY)).value();
    toB.lift();
    wipe(a);
    awaitWhole(a);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void itEndsEvenIfItsSuccessorsClockIsBehind() {
    pass(500);
    restart(c);
    awaitWhole(c);
    c.setClockErrorMillis(-60_000);
    replaceFrozenC();
    c.setClockErrorMillis(0);
    int starts = c.starts();

    c.thawTwin();

    await(() -> !c.hasTwin());
    pass(500);
    assertThat(c.starts()).isEqualTo(starts);
  }

  @Scenario
  void itEndsIfItsSuccessorCameInThroughASeal() {
    stop(PeerMessage.class).across(b);
    awaitSeal(a, c);
    replaceFrozenC();

    c.thawTwin();

    await(() -> !c.hasTwin());
    assertThat(put(KEY)).isEqualTo(read(a, c, KEY));
  }

  @Scenario
  void peersRememberTheSuccessorAcrossTheirOwnRestarts() {
    replaceFrozenC();
    c.crash();
    restart(a);
    restart(b);
    await(() -> a.hasStarted() && b.hasStarted());

    c.thawTwin();

    await(() -> !c.hasTwin());
  }

  @Scenario
  void oneThatHearsNothingOfItsSuccessorIsNoPartOfAQuorum() {
    SimClient oldFriend = connectedClient();
    replaceFrozenC();
    stop(Gate.body(Body.class)).to(c);
    stop(MapDelta.class).to(c);
    thaw();

    stop(Request.class).to(b);
    Operation put = finish(oldFriend.put(KEY, 20, Expiry.NEVER, Duration.ofMillis(100), NOTHING));

    assertRefused(put);
    c.killTwin();
  }

  @Scenario
  void aSuccessorWinsThoughOpenLinksStillLeadToTheRunningProcess() {
    freezeC();
    c.thawTwin();
    int starts = c.starts();

    c.start();

    await(() -> !c.hasTwin());
    awaitWhole(c);
    assertThat(c.starts()).isEqualTo(starts + 1);
  }

  @Scenario
  void oneThatThawsBeforeItsFirstFenceEndsThoughItsBidIsHigher() {
    c.setClockErrorMillis(60_000);
    Gate unheard = stop(Gate.body(Body.class)).from(c);
    restart(c);
    unheard.awaitCatch();
    freezeC();
    c.setClockErrorMillis(0);
    cluster.network().reset(c.name());
    unheard.lift();
    c.start();
    awaitWhole(c);
    int starts = c.starts();

    c.thawTwin();

    await(() -> !c.hasTwin());
    pass(500);
    assertThat(c.starts()).isEqualTo(starts);
  }

  void freezeC() {
    c.freezeAsTwin();
  }

  /** One that keeps its connection to the first C. */
  private SimClient connectedClient() {
    SimClient oldFriend = newClient();
    saved(startPut(oldFriend, KEY));
    pass(50);
    return oldFriend;
  }

  private void replaceFrozenC() {
    freezeC();
    cluster.network().reset(c.name(), a.name());
    cluster.network().reset(c.name(), b.name());
    c.start();
    awaitWhole(c);
    client = newClient();
  }

  private void thaw() {
    c.thawTwin();
    pass(400);
  }
}
