package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Reservations whose values don't come hold up no conditional write of another key (C3). */
class ReservationRoomScenariosTest extends Scene {
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Room for about 100. */
  @Override
  Blueprint blueprint() {
    return Blueprint.onePartition().withReservationBytes(21_000);
  }

  @Scenario
  void aNodeThatWasCutOffServesThemOnceItHasCaughtUpThoughAnotherHasDied() {
    Gate cut = stop(PeerMessage.class).across(c);
    awaitSeal(a, b);
    putMany("key", 150, 20);

    killBAsCReturns(cut);

    assertOtherKeysAreFree();
  }

  @Scenario
  void evenOfAKeyWhoseWriteFailedDuringTheCut() {
    Gate cut = stop(PeerMessage.class).across(c);
    awaitSeal(a, b);
    failEverywhere(KEY);

    pass(500);

    killBAsCReturns(cut);

    saved(append(KEY, SECOND));
  }

  @Scenario
  void soDoesOneWhoseDiskWasTooSlowForTheValues() {
    List<Gate> slow = keepValuesFromC();
    putMany("key", 150, 20);

    b.crash();
    slow.forEach(Gate::lift);
    awaitSeal(a, c);

    assertOtherKeysAreFree();
  }

  @Scenario
  void aLongMoveHoldsUpNoOtherKey() {
    beginEndlessMove();
    List<Gate> slow = keepValuesFromC();
    putMany("key", 150, 20);
    slow.forEach(Gate::lift);
    await(() -> valueOn(c, "key149") != null);

    stop(Request.class).from(client).to(b);

    assertOtherKeysAreFree();
    assertThat(placement().phase()).isEqualTo(Phase.COPYING);
  }

  @Scenario
  void norAKeyWhoseWriteFailedEverywhere() {
    beginEndlessMove();
    failEverywhere(KEY);

    saved(append(KEY, SECOND));
    assertThat(placement().phase()).isEqualTo(Phase.COPYING);
  }

  @Scenario
  void withNoRoomOnTwoNodesAWriteIsRefusedUntilTheyLapse() {
    List<SimClient> unlucky = IntStream.range(0, 4).mapToObj(_ -> newClient()).toList();
    unlucky.forEach(each -> stop(Request.Write.class).from(each));
    // Each reserves on two nodes, which makes 150 for each.
    for (int i = 0; i < 225; i++) {
      unlucky.get(i % 4).put("key" + i, 20, Expiry.NEVER, SECOND, NOTHING);
    }
    pass(50);
    unlucky.forEach(SimClient::crash);

    assertRefused(finish(client.put("longer key", 20, Expiry.NEVER, SECOND.dividedBy(5), NOTHING)));
    saved(append("other", SECOND.dividedBy(5)));
    pass(1500);
    put("longer key");
  }

  /** No replica can propose its version, so its coordinator picks one above their floors (C9). */
  @Scenario
  void aWriteThatFindsNoRoomWhileAFloorSettlesRanksAboveIt() {
    stopRepair();
    delete("raises the floor");
    long floor = entryOn(a, "raises the floor").version().counter();
    pass(100);
    List<SimClient> busy = IntStream.range(0, 4).mapToObj(_ -> newClient()).toList();
    Gate values = stop(Request.Write.class).from(busy.toArray());
    for (int i = 0; i < 225; i++) {
      busy.get(i % 4).put("key" + i, 20, Expiry.NEVER, SECOND, NOTHING);
    }
    pass(50);
    Gate picked = stop(Request.Reserve.class).from(client);
    Operation put = startPut(client, "longer key");
    picked.awaitCatch();

    values.deliver();
    await(() -> busy.stream().allMatch(SimClient::isIdle));
    picked.deliver();
    saved(put);

    assertThat(entryOn(a, "longer key").version().counter()).isGreaterThan(floor);
  }

  private void killBAsCReturns(Gate cut) {
    Gate values = stop(Gate.body(Body.Items.class)).to(c);
    put("missed");
    cut.lift();
    values.awaitCatch();
    b.crash();
    values.lift();
    awaitSeal(a, c);
  }

  private List<Gate> keepValuesFromC() {
    return List.of(stop(Request.Write.class).to(c), stop(Gate.body(Body.Items.class)).to(c));
  }

  private void beginEndlessMove() {
    SimNode spare = cluster.addNode();
    await(() -> cluster.map().named(spare.name()) != null);
    stop(Gate.body(Body.Listing.class)).to(spare);
    cluster.operator().remove(a);
    await(() -> placement().phase() == Phase.COPYING);
    pass(2000);
  }

  private void failEverywhere(String key) {
    Gate lost = stop(Request.Write.class);
    finish(client.put(key, 20, Expiry.NEVER, Duration.ofMillis(120), NOTHING));
    lost.lift();
  }

  private void assertOtherKeysAreFree() {
    List.of("other", "another", "key0", "key149").forEach(key -> saved(append(key, SECOND)));
  }

  private Operation append(String key, Duration timeout) {
    var append = new Command.Append(client.newValue(key, 20));
    return client.change(key, List.of(append), timeout, NOTHING);
  }
}
