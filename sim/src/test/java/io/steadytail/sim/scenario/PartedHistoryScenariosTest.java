package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;

/**
 * The folders are copied on Monday. Tuesday's disks are given up, and the cluster goes on from the
 * copies on Wednesday. Then some of Tuesday's disks come back (R11).
 */
class PartedHistoryScenariosTest extends Scene {
  private static final String DELETED = "deleted";
  private static final Duration DAY = Duration.ofDays(1);

  private Map<SimNode, List<Snapshot>> monday;
  private Map<SimNode, List<Snapshot>> tuesday;
  private String ofTuesday;
  private String ofWednesday;
  private boolean isRuinedByAKnownBug;

  @AfterEach
  @Override
  void liftFaultsAndCheckEverything() {
    if (!isRuinedByAKnownBug) {
      super.liftFaultsAndCheckEverything();
    }
  }

  @Scenario
  void aDiskWithAHigherMarkIsSetAsideAndTheOthersServeOn() {
    liveThroughLosses(1);
    goOnByForce();

    bringBack(a);

    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aDiskWithTheSameMarkIsSetAsideAndNotErased() {
    liveThroughLosses(1);
    goOnByAcceptLoss();

    bringBack(a);

    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aDiskThatCountedMoreLossesIsSetAside() {
    liveThroughLosses(3);
    goOnByAcceptLoss();

    bringBack(a);

    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void historiesPartThoughTheyShareAnEarlierLoss() {
    loseDataOf(a, b);
    liveThroughLosses(2);
    goOnByAcceptLoss();

    bringBack(c);

    assertWednesdayStandsBeside(c);
  }

  @Scenario
  void thoseThatServeWinThoughTheirLossSeemsEarlier() {
    liveThroughLosses(1);
    setClocks(DAY.negated());
    goOnByForce();
    setClocks(Duration.ZERO);

    bringBack(a);

    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void oneCopyThatServesWinsOverASealedPair() {
    liveThroughLosses(1, this::sealCOut);
    goOnByForce();

    bringBack(a, b);

    await(() -> isAt(a, Stage.SET_ASIDE) && isAt(b, Stage.SET_ASIDE));
    assertThat(c.isWhole()).isTrue();
    discardAndAccept(a, b);
    assertEveryPairReads(KEY, ofWednesday);
  }

  @BothWays
  @RepeatedTest(10)
  void twoGoodDisksWinThoughEveryNodeHasRestarted() {
    liveThroughLosses(1);
    goOnByForce();
    List.of(a, b, c).forEach(SimNode::cutPower);

    bringBack(a);
    List.of(b, c).forEach(SimNode::start);

    await(() -> isAt(a, Stage.SET_ASIDE));
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void twoDisksThatWereGivenUpDoNotOutvoteOneThatHasRestarted() {
    liveThroughLosses(1, this::sealCOut);
    goOnByForce();
    List.of(a, b, c).forEach(SimNode::cutPower);
    c.start();
    await(c::hasStarted);

    bringBack(a, b);

    assertAllWaitUntilEmptied(a, b);
  }

  @Scenario
  void oneDiskOfEachHistoryWaitsThoughAnEmptyOneTakesSides() {
    liveThroughLosses(1);
    goOnByForce();
    List.of(a, b, c).forEach(SimNode::cutPower);
    dataOf(b).wipe();

    bringBack(a);
    b.start();
    pass(3000);
    c.start();

    assertAllWaitUntilEmptied(a);
  }

  @Scenario
  void aLaterLossStillLeavesOutTheDiskThatGaveWay() {
    liveThroughLosses(3);
    goOnByAcceptLoss();
    bringBack(a);
    await(() -> isAt(a, Stage.SET_ASIDE));
    discardAndAccept(a);
    ofTuesday = put(KEY);
    pass(500);
    Snapshot missing = dataOf(a).snapshot();
    loseDataOf(a, b);
    ofWednesday = put(KEY);

    rollBack(a, missing);

    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aDiskDoesNotBringTheMembersThatItHasHadSince() {
    liveThroughLosses(0, this::replaceC);
    goOnByForce();

    bringBack(a);

    assertWednesdayStandsBeside(a);
    assertThat(placement().members()).containsExactlyInAnyOrder(a.id(), b.id(), c.id());
  }

  @Scenario
  void aReturningMapEndsNoLiveNode() {
    liveThroughLosses(1, this::replaceTheDiskOfBOften);
    goOnByForce();
    int starts = b.starts();

    bringBack(a);
    pass(30_000);

    assertThat(b.starts()).as("B's starts").isEqualTo(starts);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aReturningMapEndsNoNodeThatWentOnFromAnEmptyFolder() {
    liveThroughLosses(0, this::replaceTheDisksOfBAndCOften);
    goOnFromAAlone();
    int starts = b.starts() + c.starts();

    bringBack(a);
    pass(30_000);

    assertThat(b.starts() + c.starts()).as("starts of B and C").isEqualTo(starts);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aReturningMapRemovesNoLiveNode() throws Exception {
    liveThroughLosses(0, this::removeBAndC);
    goOnByForce();

    expectTheReturnOfAToRemoveBAndC();
  }

  @Scenario
  void aReturningMapOfAHigherLineageRemovesNoLiveNode() throws Exception {
    liveThroughLosses(
        0,
        () -> {
          replaceTheDisksOfBAndCOften();
          removeBAndC();
        });
    goOnByAcceptLoss();

    expectTheReturnOfAToRemoveBAndC();
  }

  private void expectTheReturnOfAToRemoveBAndC() throws Exception {
    assertThat(cluster.members()).containsExactly(a, b, c);

    bringBack(a);
    pass(30_000);

    isRuinedByAKnownBug = true;
    KnownBug.expectFailure(
        "the members", () -> assertThat(cluster.members()).as("the members").contains(b, c));
  }

  private void replaceTheDisksOfBAndCOften() {
    for (int i = 0; i < 3; i++) {
      List.of(b, c).forEach(SimNode::crash);
      List.of(b, c).forEach(this::wipe);
      acceptLossOf(b, c);
      pass(2000);
    }
  }

  /**
   * Each is down when it is removed, since a simulated node that hears of it never starts again.
   */
  private void removeBAndC() {
    List<SimNode> spares = List.of(cluster.addNode(), cluster.addNode());
    await(() -> spares.stream().allMatch(SimNode::hasStarted));
    for (SimNode node : List.of(b, c)) {
      pass(5000);
      node.crash();
      var removal = cluster.operator().admin().remove(List.of(node.name()));
      await(removal::isDone);
      assertThat(removal).isCompleted();
      await(() -> cluster.hasReplaced(node));
    }
    pass(2000);
    spares.forEach(SimNode::destroy);
  }

  private void replaceTheDiskOfBOften() {
    for (int i = 0; i < 3; i++) {
      wipe(b);
      awaitWhole(a, b, c);
      pass(2000);
    }
  }

  private void sealCOut() {
    c.crash();
    awaitSeal(a, b);
  }

  /** The map that remembers this is given up too, so only the shard's folder tells of it. */
  private void replaceC() {
    List<Snapshot> control = List.of(monday.get(a).getFirst());
    SimNode spare = cluster.addNode();
    await(spare::hasStarted);
    cluster.operator().suggestDrain(c, a);
    await(() -> placement().members().contains(spare.id()));
    await(() -> placement().phase() == Placement.Phase.STABLE);
    awaitWhole(a, b, spare);
    spare.destroy();
    a.crash();
    a.forgetMapsSince(control.getFirst());
  }

  private void liveThroughLosses(int losses) {
    liveThroughLosses(losses, NOTHING);
  }

  private void liveThroughLosses(int losses, Runnable atLast) {
    put(KEY);
    put(DELETED);
    pass(500);
    monday = copyFolders();
    for (int i = 0; i < losses; i++) {
      loseDataOf(a, b);
    }
    put(DELETED);
    ofTuesday = put(KEY);
    pass(500);
    atLast.run();
    tuesday = copyFolders();
  }

  private void loseDataOf(SimNode... nodes) {
    List.of(nodes).forEach(SimNode::crash);
    List.of(nodes).forEach(this::wipeShards);
    acceptLossOf(nodes);
  }

  private void acceptLossOf(SimNode... nodes) {
    await(() -> Stream.of(nodes).allMatch(node -> isAt(node, Stage.WAITING_FOR_OPERATOR)));
    cluster.operator().acceptLoss(List.of(nodes));
    awaitWhole(a, b, c);
    await(cluster.operator()::isIdle);
    awaitOpen();
  }

  private void goOnByForce() {
    restoreMonday(SimNode::vouchForFiles);
    awaitWhole(a, b, c);
    writeOnWednesday();
  }

  private void goOnByAcceptLoss() {
    restoreMonday(SimNode::noteCopiedFiles);
    acceptLossOf(a, b, c);
    writeOnWednesday();
  }

  private void goOnFromAAlone() {
    restoreMonday(
        node -> {
          if (node == a) {
            node.noteCopiedFiles();
          } else {
            node.disks().forEach(SimDisk::wipe);
          }
        });
    acceptLossOf(a, b, c);
    writeOnWednesday();
  }

  private void restoreMonday(Consumer<SimNode> how) {
    cluster.allowForks();
    client.crash();
    List.of(a, b, c).forEach(node -> putBack(node, monday));
    List.of(a, b, c).forEach(how.andThen(SimNode::start));
    List.of(KEY, DELETED).forEach(cluster.history()::excuseLoss);
  }

  private void writeOnWednesday() {
    client = newClient();
    ofWednesday = put(KEY);
    delete(DELETED);
    pass(500);
  }

  private void bringBack(SimNode... nodes) {
    List.of(nodes).forEach(node -> putBack(node, tuesday));
    List.of(nodes).forEach(SimNode::start);
  }

  private void assertWednesdayStandsBeside(SimNode returned) {
    List<SimNode> live = Stream.of(a, b, c).filter(node -> node != returned).toList();
    await(() -> Stream.of(a, b, c).anyMatch(node -> isAt(node, Stage.SET_ASIDE)));
    pass(2000);

    assertThat(live).noneMatch(node -> isAt(node, Stage.SET_ASIDE)).allMatch(SimNode::isWhole);
    assertThat(valueOn(returned, KEY)).isEqualTo(ofTuesday);
    assertThat(read(live.get(0), live.get(1), KEY)).isEqualTo(ofWednesday);
    discardAndAccept(returned);
    assertEveryPairReads(KEY, ofWednesday);
    assertEveryPairReads(DELETED, null);
    assertEveryPairReads("later", put("later"));
  }

  private void assertAllWaitUntilEmptied(SimNode... returned) {
    pass(15_000);

    assertThat(List.of(a, b, c)).noneMatch(node -> node.isWhole() || isAt(node, Stage.SET_ASIDE));
    assertThat(status().problems())
        .anyMatch(each -> each.remedy().contains("move the folder away"));
    assertThat(valueOn(a, KEY)).isEqualTo(ofTuesday);
    assertThat(valueOn(c, KEY)).isEqualTo(ofWednesday);
    List.of(returned).forEach(SimNode::crash);
    List.of(returned).forEach(this::wipeShards);
    acceptLossOf(a, b);
    assertEveryPairReads(KEY, ofWednesday);
    assertEveryPairReads(DELETED, null);
  }

  private void discardAndAccept(SimNode... nodes) {
    List.of(nodes).forEach(node -> node.tellReplicas(ShardReplicas::discardSetAside));
    if (nodes.length > 1) {
      acceptLossOf(nodes);
    }
    awaitWhole(a, b, c);
  }

  private void setClocks(Duration error) {
    List.of(a, b, c).forEach(node -> node.setClockErrorMillis(error.toMillis()));
  }

  private Map<SimNode, List<Snapshot>> copyFolders() {
    return Stream.of(a, b, c)
        .collect(
            Collectors.toMap(
                Function.identity(),
                node -> node.disks().stream().map(SimDisk::snapshot).toList()));
  }

  private static void putBack(SimNode node, Map<SimNode, List<Snapshot>> day) {
    node.crash();
    for (int i = 0; i < node.disks().size(); i++) {
      node.disks().get(i).rollBack(day.get(node).get(i));
    }
  }

  private static boolean isAt(SimNode node, Stage stage) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == stage);
  }
}
