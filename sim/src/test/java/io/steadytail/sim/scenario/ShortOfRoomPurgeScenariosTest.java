package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.wire.Control;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import java.time.Duration;
import java.util.function.Predicate;

/** Members that are short of room leave a third or a newcomer behind, which then sifts (R7, R8). */
class ShortOfRoomPurgeScenariosTest extends BehindScene {
  @Override
  Blueprint blueprint() {
    return withLongEras();
  }

  /** Eras are long enough for a script to act within one. */
  static Blueprint withLongEras() {
    Blueprint usual = Blueprint.onePartition();
    ReplicaSettings pace = usual.replica();
    return new Blueprint(
            usual.nodes(),
            usual.maxShards(),
            usual.throughCodecs(),
            usual.cluster(),
            new ReplicaSettings(
                pace.pingInterval(),
                pace.retryInterval(),
                pace.repairInterval(),
                pace.sealAfter(),
                Duration.ofSeconds(1),
                pace.rescanInterval(),
                pace.pageEntries(),
                pace.missingKeysBudget(),
                pace.pairPurgesAt(),
                pace.receipts()),
            usual.engine(),
            usual.scheduler())
        .withEagerPairs();
  }

  @Scenario
  void aNewcomerThatGetsNoTombstonesDropsWhatWasDeleted() {
    SimNode n = addSpare();
    String last = fill();
    Gate stall = stallMove(n);
    stop(TOMBSTONE_LISTING).from(n);
    delete(KEY);
    awaitPurgeOn(KEY, a, b, c);
    stall.lift();
    awaitPromotion(n);

    assertEveryPairReads(KEY, null);
    assertEveryPairReads(LAST, last);
  }

  @Scenario
  void aNewcomerDropsAFailedWriteOfAMemberThatIsLeftOut() {
    SimNode n = addSpare();
    Gate repair = stopRepair();
    putOnlyOn(c, KEY);
    Gate copy = stop(Gate.body(Body.Items.class)).to(n);
    cluster.operator().remove(c);
    copy.awaitCatch();
    // With Raft silent, the leader can't swap the newcomer in.
    Gate map = stop(Control.Envelope.class);
    copy.deliver();
    await(() -> valueOn(n, KEY) != null);
    c.crash();
    repair.lift();
    delete("raises the floor");
    awaitPurgeOn("raises the floor", a, b);
    pass(500);

    assertThat(placement().phase()).isEqualTo(Phase.COPYING);
    assertThat(entryOn(n, KEY)).as("a write below the settled floor").isNull();
    map.lift();
    c.start();
  }

  @Scenario
  void aPairDoesNotPurgeInAnEraThatTheThirdHadReached() {
    SimClient writer = newClient();
    Gate late = stop(Request.Write.class).from(writer);
    startPut(writer, KEY);
    late.awaitCatch();
    stop(valueOf(KEY)).from(c);
    delete("raises the floor");
    awaitShown(Gate.exchange(call -> call.standing().stability().stable().era() >= 1));
    late.to(a, b);
    await(() -> valueOn(c, KEY) != null);
    writer.crash();
    awaitShown(Gate.exchange(call -> call.standing().eras().clean() >= 2));
    c.crash();
    awaitPurgeOn("raises the floor", a, b);
    c.start();
    awaitWhole(c);

    assertThat(entryOn(c, KEY)).as("a write below the settled floor").isNull();
  }

  /** It has its value's counter, so the floor does not tell that it is new. */
  @Scenario
  void anExpiryTombstoneThatIsYoungerThanTheProofStays() {
    saved(client.put(KEY, 20, new Expiry.After(400), PATIENT, NOTHING));
    delete("older");
    awaitPurgeOn("older", a);

    assertThat(entryOn(a, KEY)).isNotNull().matches(Entry::isTombstone);
  }

  private void awaitShown(Predicate<Message> byC) {
    stop(byC).from(c).awaitCatch().deliver();
  }
}
