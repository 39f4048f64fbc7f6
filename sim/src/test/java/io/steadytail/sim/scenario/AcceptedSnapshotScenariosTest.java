package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * To go on with a disk that may be a snapshot is an accepted loss like any other (R11). In most
 * scenarios C is left out, B is put back to a snapshot, and only A has the writes since.
 */
class AcceptedSnapshotScenariosTest extends Scene {
  private static final String ADDED = "added";

  private String last;
  private Snapshot diskOfA;

  @Scenario
  void aRemovedPartnerThatStillRunsGivesTheWritesSinceTheSnapshot() {
    startBesideRemovedA();
    cluster.operator().acceptLoss(List.of(a, b));
    await(() -> cluster.hasReplaced(a));

    assertEveryPairReads(KEY, last);
    assertThat(read(b, c, ADDED)).isNotNull();
    assertEveryPairReads("deleted", null);
  }

  @Scenario
  void nobodyVotesBeforeThoseWritesAreIn() {
    startBesideRemovedA();
    Gate salvage = stop(PeerMessage.OfKeptCopy.class).to(a);
    cluster.operator().acceptLoss(List.of(a, b));
    pass(3000);

    assertRefused(tryRead(b, c, KEY));
    salvage.lift();
    assertThat(read(b, c, KEY)).isEqualTo(last);
  }

  @Scenario
  void thePartnersDiskIsSetAsideIfItTurnsUp() {
    startBesideWipedA(a, b, c);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertDiskOfAUndoesNothing();
  }

  /** C learns from the two others that they were named, and is the first to catch up. */
  @Scenario
  void soItIsThoughTheThirdMissesTheOrder() {
    startBesideWipedA(a, b, c);
    Gate order = stop(Control.AcceptLoss.class).to(c);
    Gate slow = stop(Gate.body(Body.Listing.class)).to(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(c);
    slow.lift();
    awaitWhole(a, b, c);
    order.lift();

    assertDiskOfAUndoesNothing();
  }

  /** Nothing would record the loss if the snapshot's seal let A in. */
  @Scenario
  void theOrderDoesNotPutTheSnapshotsSealInForce() {
    startBesideWipedA(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    await(cluster.operator()::isIdle);
    // The order that it gives if C stops just after the cost was worked out.
    var order = new LossOrder(1, Set.of(a.id(), b.id()), Map.of(0, List.of(b.id())));
    List.of(a, b).forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));
    pass(5000);
    assertThat(List.of(a, b)).noneMatch(SimNode::isWhole);
    c.start();
    awaitWhole(a, b, c);

    assertDiskOfAUndoesNothing();
  }

  @Scenario
  void noVersionSinceTheSnapshotIsGivenOutAgain() {
    Snapshot old = snapshotOfSealedB();
    for (int i = 0; i < 3; i++) {
      restart(b);
      awaitWhole(b);
      restart(a);
      awaitWhole(a);
      put(KEY);
    }
    Version lost = entryOn(a, KEY).version();
    putBBackTo(old);
    cluster.history().excuseLoss(KEY);
    List.of(b, c).forEach(SimNode::start);
    removeA();
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(b, c);
    put(KEY);

    assertThat(entryOn(b, KEY).version().counter()).isGreaterThan(lost.counter());
  }

  /** Here B is no snapshot, so nothing may be lost. A former member has seen no later write. */
  @Scenario
  void aFormerMembersFailedWriteUndoesNothingIfTheDiskIsSound() {
    Gate repair = stopRepair();
    putOnlyOn(c, ADDED);
    c.pause();
    SimNode n = cluster.addNode();
    cluster.operator().remove(c);
    await(() -> cluster.map().isRemoved(c.id()));
    repair.lift();
    await(() -> cluster.hasReplaced(c));
    String since = create(ADDED);
    n.crash();
    awaitSeal(a, b);
    List.of(a, b).forEach(SimNode::cutPower);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    List.of(a, b, n).forEach(SimNode::start);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    c.resume();
    pass(3000);
    assertThat(c.isRunning()).isTrue();
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, n);

    assertEveryPairReads(ADDED, since);
  }

  @Scenario
  void norDoesOneOnAnOldCopyOfThePartnersDisk() {
    assertAnOldCopyOfAUndoesNothing(NOTHING);
  }

  @Scenario
  void evenIfDamageHasTakenThatCopysState() {
    assertAnOldCopyOfAUndoesNothing(this::loseStateOfA);
  }

  /** Without its state, A has counted fewer fences than B knows of, as an old copy has. */
  @Scenario
  void aPartnerThatHasLostItsStateGivesTheWritesSinceTheSnapshot() {
    create(ADDED);
    loseWritesOnB();
    assertDamagedAGivesItsWrites(NOTHING);
  }

  @Scenario
  void soItDoesThoughItRestartsBeforeTheOrder() {
    loseWritesOnB();
    assertDamagedAGivesItsWrites(() -> restart(a));
  }

  @Scenario
  void orThoughTheSnapshotIsOlderThanItsDisk() {
    Snapshot old = snapshotOfSealedB();
    wipeShards(a);
    awaitWhole(a, b);
    writeAndPutBBackTo(old);
    assertDamagedAGivesItsWrites(NOTHING);
  }

  @Scenario
  void evenOverAConditionalWriteOfTheSnapshot() {
    create(ADDED);
    orThoughTheSnapshotIsOlderThanItsDisk();
  }

  /** B takes C's ceiling on, which is above those writes. */
  @Scenario
  void andThoughTheThirdHasHeardOfTheirVersions() {
    create(ADDED);
    Snapshot old = snapshotOfSealedB();
    wipeShards(a);
    awaitWhole(a, b);
    last = put(KEY);
    put(ADDED);
    letCHearButNotPull();
    putBBackTo(old);

    assertDamagedAGivesItsWrites(() -> restart(b));
  }

  /** C shows that A lacks a fence, but B lacks that one too. */
  @Scenario
  void aPartnerThatIsALaterSnapshotGivesTheWritesBetweenTheTwo() {
    Snapshot old = snapshotOfSealedB();
    // Neither a cursor nor a pulse may show that B is the older.
    Gate repair = stopRepair();
    Gate pulses = stop(PeerMessage.Pong.class).from(b).to(a);
    last = put(KEY);
    Snapshot later = dataOf(a).snapshot();
    List.of(repair, pulses).forEach(Gate::lift);
    restart(a);
    awaitWhole(a);
    letCHearButNotPull();
    putBBackTo(old);
    dataOf(a).rollBack(later);
    // Together, the two snapshots would pass for a power cut.
    List.of(a, c).forEach(SimNode::start);
    await(() -> a.hasStarted() && a.behind().stream().anyMatch(copy -> copy.knownBad()));
    b.start();
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR) && isAt(b, Stage.WAITING_FOR_OPERATOR));

    cluster.operator().acceptLoss(List.of(a, b));

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, last);
  }

  /** It hears only A, since B's pulses would show that B is a snapshot. */
  private void letCHearButNotPull() {
    Gate apart = separate(b, c);
    c.start();
    await(c::hasStarted);
    pass(500);
    c.crash();
    apart.lift();
  }

  private void assertDamagedAGivesItsWrites(Runnable beforeTheOrder) {
    loseStateOfA();
    List.of(a, b, c).forEach(SimNode::start);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    pass(500);
    beforeTheOrder.run();
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    String added = valueOn(a, ADDED);

    cluster.operator().acceptLoss(List.of(a, b));

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, last);
    assertEveryPairReads(ADDED, added);
    assertEveryPairReads("deleted", null);
  }

  private void loseStateOfA() {
    SavedStates.loseAlongWith(this, a, "a key that was never written");
  }

  private void assertAnOldCopyOfAUndoesNothing(Runnable beforeItStarts) {
    Gate repair = stopRepair();
    putOnlyOn(a, ADDED);
    Snapshot old = dataOf(a).snapshot();
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    repair.lift();
    awaitWhole(a, b, c);
    String since = create(ADDED);
    c.crash();
    awaitSeal(a, b);
    List.of(a, b).forEach(SimNode::cutPower);
    dataOf(a).rollBack(old);
    beforeItStarts.run();
    List.of(a, b, c).forEach(SimNode::start);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertEveryPairReads(ADDED, since);
  }

  /** B's is the only good disk, so only its own lack of the key shows the delete. */
  @Scenario
  void aRemovedPartnersOldCopyRevivesNoKeyThatTheSoundDiskHasPurged() {
    put(KEY);
    pass(500);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitPurge(KEY);
    c.crash();
    awaitSeal(a, b);
    List.of(a, b).forEach(SimNode::cutPower);
    dataOf(a).rollBack(old);
    dataOf(c).wipeAllBut(SpareMap.FILE);
    List.of(b, c).forEach(SimNode::start);
    removeA();
    a.start();
    await(a::hasStarted);
    pass(1000);
    cluster.operator().acceptLoss(List.of(a, b, c));
    awaitWhole(b, c);

    assertThat(read(b, c, KEY)).isNull();
  }

  /** By a conditional write, which ranks below any plain one that it did not see. */
  private String create(String key) {
    awaitOpen();
    var append = new Command.Append(client.newValue(key, 30));
    saved(client.change(key, List.of(append), PATIENT, NOTHING));
    pass(200);
    return valueOn(b, key);
  }

  private void assertDiskOfAUndoesNothing() {
    String since = create(ADDED);
    rollBack(a, diskOfA);
    pass(3000);

    assertThat(read(b, c, ADDED)).isEqualTo(since);
    assertThat(isAt(a, Stage.SET_ASIDE)).as("A is set aside").isTrue();
    assertThat(valueOn(a, KEY)).isEqualTo(last);
    var _ = cluster.operator().admin().discardSetAside(a.name());
    awaitWhole(a, b, c);
    assertEveryPairReads(ADDED, since);
  }

  private void startBesideRemovedA() {
    loseWritesOnB();
    List.of(b, c).forEach(SimNode::start);
    removeA();
    a.start();
    await(a::hasStarted);
    pass(1000);
  }

  private void removeA() {
    cluster.addNode();
    cluster.operator().remove(a);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
  }

  private void startBesideWipedA(SimNode... nodes) {
    loseWritesOnB();
    List.of(KEY, ADDED, "deleted").forEach(cluster.history()::excuseLoss);
    diskOfA = dataOf(a).snapshot();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    List.of(nodes).forEach(SimNode::start);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR) && isAt(b, Stage.WAITING_FOR_OPERATOR));
    pass(1000);
  }

  private void loseWritesOnB() {
    put("deleted");
    writeAndPutBBackTo(snapshotOfSealedB());
  }

  private void writeAndPutBBackTo(Snapshot old) {
    put(KEY);
    last = put(KEY);
    put(ADDED);
    delete("deleted");
    putBBackTo(old);
  }

  private Snapshot snapshotOfSealedB() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    return dataOf(b).snapshot();
  }

  private void putBBackTo(Snapshot old) {
    List.of(a, b).forEach(SimNode::crash);
    dataOf(b).rollBack(old);
  }

  private static boolean isAt(SimNode node, Stage stage) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == stage);
  }
}
