package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.LossCost;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A copy that one accepted loss gave up stays so at the next (R11). In each scenario A and B wrote
 * a value without C, that was given up, and a conditional write now ranks below it.
 */
class SecondLossScenariosTest extends Scene {
  private SimNode n;
  private String since;

  @Scenario
  void aRemovedNodeThatMissedTheFirstUndoesNothingOnAGoodCopy() {
    goOnWithoutB();
    lose(a, n);
    startRemoved(b);

    assertThat(costOf(a, n).givenUp()).containsExactly(b.name());
    cluster.operator().acceptLoss(List.of(a, n));

    awaitWhole(a, n, c);
    assertEveryPairReads(KEY, since);
  }

  @Scenario
  void evenIfTheOrderListsItsCopy() {
    goOnWithoutB();
    lose(a, n);
    startRemoved(b);

    var order = new LossOrder(2, Set.of(a.id(), n.id()), Map.of(0, List.of(b.id(), c.id())));
    List.of(a, n, c).forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));

    awaitWhole(a, n, c);
    assertEveryPairReads(KEY, since);
  }

  @Scenario
  void orIfOnlyAnotherRemovedNodeRemembersTheFirst() {
    goOnWithoutB();
    removeAndLose(c, a, n);
    List.of(c, b).forEach(this::startRemoved);

    cluster.operator().acceptLoss(List.of(a, n, c));

    awaitWhole(a, n);
    assertThat(get()).isEqualTo(since);
  }

  @Scenario
  void orOnlyTheManifestOfADamagedDiskDoes() {
    goOnWithoutB();
    List.of(a, n, c).forEach(SimNode::crash);
    SavedStates.loseAlongWith(this, c, "a key that was never written");
    c.start();
    lose(a, n);
    startRemoved(b);

    cluster.operator().acceptLoss(List.of(a, n, c));

    awaitWhole(a, n, c);
    assertEveryPairReads(KEY, since);
  }

  @Scenario
  void aMembersDiskIsSetAsideThoughOnlyARemovedNodeRemembersTheFirst() {
    Snapshot givenUp = goOnWithoutB();
    removeAndLose(c, a, n);
    startRemoved(c);
    rollBack(a, givenUp);
    await(a::hasStarted);
    pass(1000);

    cluster.operator().acceptLoss(List.of(a, b, n, c));

    await(() -> isAt(a, Stage.SET_ASIDE));
    var _ = cluster.operator().admin().discardSetAside(a.name());
    assertThat(get()).isEqualTo(since);
  }

  @Scenario
  void aGivenUpDiskIsNotTheGoodCopyThoughNoMemberDoubtsIt() {
    leaveOnlyAnUnsealedGivenUpDiskAndRemovedC();

    LossCost cost = costOf(b, c);
    cluster.operator().acceptLoss(List.of(b, c));

    assertBGoesOnWithoutA();
    assertThat(cost.withGoodCopy()).isZero();
    assertThat(cost.givenUp()).containsExactly(a.name());
  }

  @Scenario
  void aSpareTakesTheRemovedMembersPlaceBesideACopyThatIsSetAside() {
    leaveOnlyAnUnsealedGivenUpDiskAndRemovedC();
    n = cluster.addNode();
    pass(3000);

    cluster.operator().acceptLoss(List.of(b, c));

    awaitWhole(b, n);
    pass(5000);
    assertThat(cluster.map().placements())
        .as("after a single move")
        .containsExactly(Placement.stable(4, List.of(a.id(), b.id(), n.id())));
    assertThat(read(b, n, KEY)).isEqualTo(since);
    String later = put("later");
    assertBGoesOnWithoutA();
    awaitWhole(a, b, n);
    assertEveryPairReads("later", later);
  }

  @Scenario
  void alsoIfTheThirdMemberHasSealedThatCopyOut() {
    rollBack(a, giveUpAnUnsealedDiskOfA());
    await(() -> isAt(a, Stage.SET_ASIDE));
    awaitSeal(b, c);
    String sealed = put("sealed");
    c.crash();
    cluster.operator().remove(c);
    await(() -> cluster.map().isRemoved(c.id()));

    n = cluster.addNode();

    await(() -> isAt(n, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, c));
    await(() -> placement().members().contains(n.id()));
    awaitWhole(b, n);
    assertThat(read(b, n, "sealed")).isEqualTo(sealed);
    assertBGoesOnWithoutA();
    awaitWhole(a, b, n);
    assertEveryPairReads("sealed", sealed);
  }

  @Scenario
  void norIsOneThatRemembersAStillEarlierLoss() {
    goThroughAnEarlierLoss();
    leaveOnlyAnUnsealedGivenUpDiskAndRemovedC();

    assertThat(costOf(b, c).waitingFor()).containsExactly(a.name());
    cluster.operator().acceptLoss(List.of(a, b, c));

    assertBGoesOnWithoutA();
  }

  /** Each knows of a higher bid than the other's, so neither hears of the one to beat (R10). */
  @Scenario
  void aGivenUpDiskAndAnEmptyOneComeToHearEachOther() {
    goThroughAnEarlierLoss();
    Snapshot givenUp = giveUpAnUnsealedDiskOfA();
    List.of(a, b, c).forEach(SimNode::crash);
    lose(a, b);
    a.crash();
    a.start();
    pass(500);

    rollBack(a, givenUp);
    pass(2000);
    boolean heard =
        b.behind().stream()
            .noneMatch(
                copy -> copy.stage() == Stage.WAITING_FOR_PEERS && copy.nodes().contains(a.id()));

    wipeShards(a);
    c.start();
    lose(a, b);
    awaitVoteOrDemand(c);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    assertThat(heard).as("B hears A").isTrue();
  }

  @Scenario
  void aCopyStaysAsideThoughItsNodeIsRemovedAndRestarts() {
    Snapshot givenUp = goOnWithoutB();
    rollBack(a, givenUp);
    await(() -> isAt(a, Stage.SET_ASIDE));
    pass(500);
    removeAndLose(a, n);
    a.start();
    pass(3000);
    a.crash();
    a.start();
    pass(3000);

    cluster.operator().acceptLoss(List.of(a, n, c));

    awaitWhole(n, c);
    assertThat(get()).isEqualTo(since);
  }

  @Scenario
  void disksThatWereGivenUpByForceNeedItOnlyOnce() {
    List.of(b, c).forEach(SimNode::crash);
    List.of(b, c).forEach(node -> node.disks().forEach(SimDisk::wipe));
    List.of(b, c).forEach(SimNode::start);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR) && isAt(c, Stage.WAITING_FOR_OPERATOR));
    assertThat(needsForce()).isTrue();

    cluster.operator().acceptLoss(List.of(b, c));
    awaitWhole(a, b, c);

    assertThat(needsForce()).isFalse();
  }

  @Scenario
  void aReplicaThatAsksAroundWaitsOnlyForRealNodes() {
    lose(b, c);
    Gate asking = stop(PeerMessage.Inquire.class);

    cluster.operator().acceptLoss(List.of(b, c));
    await(cluster.operator()::isIdle);
    pass(2000);

    assertThat(b.behind().getFirst().nodes()).containsExactly(a.id(), c.id());
    asking.lift();
    awaitWhole(a, b, c);
  }

  private boolean needsForce() {
    var forecast = cluster.operator().admin().forecastLeases();
    await(forecast::isDone);
    return forecast.join().needsForce();
  }

  private void goThroughAnEarlierLoss() {
    lose(b, c);
    cluster.operator().acceptLoss(List.of(b, c));
    awaitWhole(a, b, c);
  }

  private void leaveOnlyAnUnsealedGivenUpDiskAndRemovedC() {
    Snapshot givenUp = giveUpAnUnsealedDiskOfA();
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, givenUp);
    removeAndLose(c, b);
    startRemoved(c);
  }

  private Snapshot giveUpAnUnsealedDiskOfA() {
    put("kept");
    pass(200);
    c.crash();
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    Snapshot givenUp = dataOf(a).snapshot();
    c.start();
    lose(a, b);
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    writeConditionally();
    return givenUp;
  }

  private void assertBGoesOnWithoutA() {
    awaitWhole(b);
    assertThat(valueOn(b, KEY)).isEqualTo(since);
    assertThat(isAt(a, Stage.SET_ASIDE)).isTrue();
    var _ = cluster.operator().admin().discardSetAside(a.name());
    assertThat(get()).isEqualTo(since);
  }

  private LossCost costOf(SimNode... nodes) {
    var loss = cluster.operator().admin().assessLoss(Stream.of(nodes).map(SimNode::name).toList());
    await(loss::isDone);
    return loss.join().cost();
  }

  /** Returns the disk that A had before. */
  private Snapshot goOnWithoutB() {
    put("kept");
    pass(200);
    c.crash();
    awaitSeal(a, b);
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    Snapshot givenUp = dataOf(a).snapshot();
    wipeShards(a);
    c.start();
    cluster.operator().remove(b);
    await(() -> cluster.map().isRemoved(b.id()));
    n = cluster.addNode();
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
    await(() -> cluster.hasReplaced(b));
    awaitWhole(a, n, c);
    writeConditionally();
    return givenUp;
  }

  private void writeConditionally() {
    awaitOpen();
    var append = new Command.Append(client.newValue(KEY, 30));
    saved(client.change(KEY, List.of(append), PATIENT, NOTHING));
    pass(500);
    since = valueOn(c, KEY);
  }

  private String get() {
    return saved(newClient().get(KEY, true, PATIENT, NOTHING)).value();
  }

  private void lose(SimNode... nodes) {
    List.of(nodes).forEach(this::wipeShards);
    await(() -> Stream.of(nodes).allMatch(node -> isAt(node, Stage.WAITING_FOR_OPERATOR)));
  }

  private void removeAndLose(SimNode removed, SimNode... wiped) {
    List<SimNode> members = cluster.members();
    members.forEach(SimNode::crash);
    members.stream().filter(node -> !node.equals(removed)).forEach(SimNode::start);
    cluster.operator().remove(removed);
    lose(wiped);
    await(() -> cluster.map().isRemoved(removed.id()));
  }

  private void startRemoved(SimNode node) {
    node.start();
    await(node::hasStarted);
    pass(3000);
    assertThat(node.isRunning()).isTrue();
  }

  private static boolean isAt(SimNode node, Stage stage) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == stage);
  }
}
