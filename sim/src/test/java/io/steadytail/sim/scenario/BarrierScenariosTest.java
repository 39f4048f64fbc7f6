package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * A purge that goes on through a broken link, a start or a catch-up brings no key back, and loses
 * no write (R7, R8, C9).
 */
class BarrierScenariosTest extends BehindScene {
  private static final Predicate<Message> LISTING = Gate.body(Body.Listing.class);

  @Scenario
  void theFarEndOfABrokenLinkMustHoldTheTombstone() {
    put(KEY);
    pass(200);
    Gate apart = separate(a, b);
    Gate deaf = stop(LISTING).to(b);
    deleteMissing(b, KEY);
    pass(3000);
    deaf.lift();
    apart.lift();
    pass(500);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void noFloorSettlesOverAWriteThatOnlyTheFarEndHolds() {
    separate(a, b);
    Gate stuck = stop(valueOf(KEY)).from(b);
    putOnlyOn(b, KEY);

    assertNoFloorSettlesUntil(stuck);
  }

  @AlsoWithoutSnapshots
  void noFloorSettlesWhileTwoMembersLackAWrite() {
    Gate stuck = stop(valueOf(KEY)).from(a);
    putOnlyOn(a, KEY);
    restart(b);
    restart(c);
    await(() -> isVotingButBehind(b) && isVotingButBehind(c));

    assertNoFloorSettlesUntil(stuck);
  }

  /** The newcomer holds the purge up at its last moment, when all three have had their say. */
  @Scenario
  void noFloorSettlesOverAWriteThatARolledBackDiskTookAsItStarted() {
    SimNode n = addSpare();
    fill();
    stallMove(n);
    Gate newcomer = stop(TOMBSTONE_LISTING).from(n);
    pass(200);
    SimClient writer = newClient();
    Gate late = stop(Request.Write.class).from(writer);
    startPut(writer, "late");
    late.awaitCatch();
    Snapshot old = dataOf(c).snapshot();
    AtomicBoolean settled = watch(Gate.exchange(call -> call.standing().eras().settled() > 0));
    delete("raises the floor");
    pass(2000);
    Gate apart = stop(PeerMessage.Exchange.class).across(c);
    Gate stuck = stop(valueOf("late")).from(c);
    Gate sealing = stop(PeerMessage.Pong.class).from(a, b).to(a, b);
    late.to(a, b, n);
    rollBack(c, old);
    await(() -> c.hasStarted() && valueOn(c, "late") != null);
    writer.crash();
    apart.lift();
    sealing.lift();
    awaitWhole(c);
    newcomer.lift();
    pass(3000);

    assertThat(valueOn(c, "late")).isNotNull();
    assertThat(settled).isFalse();
    stuck.lift();
    awaitPurgeOn("raises the floor", a, b, c);
  }

  @Scenario
  void aRebuildThatCannotGetTheTombstoneHoldsItUp() {
    fill();
    Gate stall = stallRebuild();
    Gate deaf = stop(TOMBSTONE_LISTING).from(c);
    deleteMissing(c, KEY);

    assertTombstoneStays(a, KEY);
    deaf.lift();
    awaitPurgeOn(KEY, a, b);
    stall.lift();
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aValueThatReachesARebuildAfterItsTombstoneDoesNotStay() {
    delete("raises the floor");
    awaitPurge("raises the floor");
    fill();
    Gate stall = stop(valueOf(LAST)).to(c);
    Gate slow = stop(valueOf(KEY)).to(c);
    wipe(c);
    slow.awaitCatch();
    deleteMissing(c, KEY);
    stop(TOMBSTONE_LISTING).from(c).to(b).awaitCatch().deliver();
    pass(100);
    slow.deliver();
    awaitPurgeOn(KEY, a, b);
    stall.lift();
    awaitWhole(c);
    pass(200);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aDiskFromTheMiddleOfARebuildIsSiftedIfItReturnsAfterAPurge() {
    fill();
    Gate stall = stallRebuild();
    Snapshot halfBuilt = dataOf(c).snapshot();
    delete(KEY);
    awaitPurgeAlongWithTheOthers(KEY, c);
    rollBack(c, halfBuilt);
    stall.lift();
    awaitWhole(c);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aDamagedDiskKeepsAWriteThatTheGoodOneHadYetToFetchAtAPurge() {
    String value = purgeWhileCLacksTheKey();
    SavedStates.markDamaged(this, a);
    dataOf(b).wipe();
    cluster.members().forEach(SimNode::start);
    awaitOperator(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void soDoesARemovedNode() {
    SimNode d = addSpare();
    String value = purgeWhileCLacksTheKey();
    dataOf(b).wipe();
    List.of(b, c, d).forEach(SimNode::start);
    cluster.operator().remove(a);
    await(() -> cluster.map().isRemoved(a.id()));
    a.start();
    await(a::hasStarted);
    awaitOperator(b, c);
    cluster.operator().acceptLoss(List.of(a, b));
    await(() -> placement().members().contains(d.id()));

    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void onceItHasFetchedItsValuesItsWordCountsAgain() {
    put(KEY);
    pass(200);
    Snapshot old = dataOf(a).snapshot();
    c.crash();
    delete(KEY);
    put(LAST);
    Gate stall = stop(valueOf(LAST)).to(c);
    c.start();
    awaitPurgeOn(KEY, a, b);
    stall.lift();
    awaitWhole(c);
    pass(1000);
    cluster.members().forEach(SimNode::crash);
    dataOf(a).rollBack(old);
    dataOf(b).wipe();
    cluster.members().forEach(SimNode::start);
    awaitOperator(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertEveryPairReads(KEY, null);
  }

  /** Leaves every node stopped. */
  private String purgeWhileCLacksTheKey() {
    c.crash();
    String value = put(KEY);
    Gate stall = stop(valueOf(KEY)).to(c);
    c.start();
    stall.awaitCatch();
    delete("raises the floor");
    awaitPurgeOn("raises the floor", a, b);
    pass(200);
    cluster.members().forEach(SimNode::crash);
    stall.lift();
    return value;
  }

  private void awaitOperator(SimNode... nodes) {
    for (SimNode node : nodes) {
      await(() -> node.behind().stream().anyMatch(it -> it.stage() == Stage.WAITING_FOR_OPERATOR));
    }
  }

  private static boolean isVotingButBehind(SimNode node) {
    return node.hasStarted() && node.behind().stream().anyMatch(behind -> behind.voting());
  }

  /**
   * A conditional write would rank above a write that it had not seen, and that may yet be read.
   */
  private void assertNoFloorSettlesUntil(Gate stuck) {
    AtomicBoolean settled = watch(Gate.exchange(call -> call.standing().eras().settled() > 0));
    delete("raises the floor");
    pass(3000);

    assertThat(settled).isFalse();
    stuck.lift();
    awaitPurge("raises the floor");
  }

  private AtomicBoolean watch(Predicate<Message> kind) {
    AtomicBoolean seen = new AtomicBoolean();
    stop(
        message -> {
          seen.compareAndSet(false, kind.test(message));
          return false;
        });
    return seen;
  }
}
