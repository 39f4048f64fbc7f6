package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimDisk.Snapshot;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private List<SimNode> spares = List.of();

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
  void aReturningCopyThatKnewLaterDisksEndsNoLiveNode() {
    liveThroughLosses(0, this::replaceTheDiskOfBOften);
    goOnByForce();

    assertBAndCRunOnThrough(() -> bringBack(a));
  }

  @Scenario
  void aReturningCopyEndsNoNodeThatWentOnFromAnEmptyFolder() {
    liveThroughLosses(0, this::replaceTheDiskOfBOften);
    goOnFromAAlone();

    assertBAndCRunOnThrough(() -> bringBack(a));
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
  void aReturningMapRemovesNoLiveNode() {
    liveThroughLosses(0, this::removeBAndC);
    goOnByForce();

    assertBAndCRunOnThrough(() -> bringBack(a));
  }

  @Scenario
  void aReturningMapOfAHigherLineageRemovesNoLiveNode() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    goOnByAcceptLoss();

    assertBAndCRunOnThrough(() -> bringBack(a));
  }

  @Scenario
  void aDiskThatReturnsOutOfReachGivesWayOnceItMeetsTheOthers() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    goOnByForce();

    assertBAndCRunOnThrough(() -> bringBackOutOfReach(a));
  }

  @Scenario
  void aWholeClusterThatWasGivenUpRemovesNoLiveNode() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    goOnByForce();

    assertBAndCRunOnThrough(() -> bringBackOutOfReach(a, spares.get(0), spares.get(1)));
    assertThat(spares).noneMatch(SimNode::isRunning);
  }

  @Scenario
  void aWholeClusterThatWasGivenUpGivesWayToLiveNodesThatStartAfterIt() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    goOnByAcceptLoss();
    List.of(a, b, c).forEach(SimNode::cutPower);
    bringBack(a, spares.get(0), spares.get(1));
    await(() -> a.wholePartitions() == 1);

    List.of(b, c).forEach(SimNode::start);

    await(() -> isAt(a, Stage.SET_ASIDE) && spares.stream().noneMatch(SimNode::isRunning));
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void liveNodesThatStartLastKeepTheirMapThoughTheOneThatServesRemovesNobody() {
    liveThroughLosses(0, this::addTwoNodes);
    goOnByForce();

    assertLiveNodesWinThoughTheyStartLast();
  }

  @Scenario
  void liveNodesThatStartLastKeepTheirMapThoughBothHistoriesHaveBranched() {
    liveThroughLosses(1, this::addTwoNodes);
    goOnByForce();

    assertLiveNodesWinThoughTheyStartLast();
  }

  @Scenario
  void nodesThatJoinedAfterTheCopiesWereMadeDoNotJoinAgainThoughTheirMapIsTheLower() {
    liveThroughLosses(0, this::removeBAndC);
    goOnThroughARebuiltMap();

    assertBAndCRunOnThrough(() -> bringBack(a, spares.get(0), spares.get(1)));
    assertThat(spares).noneMatch(SimNode::isRunning);
  }

  @Scenario
  void aRebuiltMapTakesNoRemovalFromADiskThatWasGivenUp() {
    liveThroughLosses(0, this::removeBAndC);
    goOnThroughARebuiltMap();
    long version = cluster.map().version();
    List<Gate> stopped = List.of(stop(Control.Envelope.class), stop(MapDelta.class));

    bringBack(a);
    await(() -> Generation.of(cluster.map().version()) > Generation.of(version));

    assertThat(cluster.map().present()).extracting(Member::name).containsOnly("A", "B", "C");
    stopped.forEach(Gate::lift);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aLoneDiskWhoseMapSeemsTheLaterIsKeptApartAndNamed() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    setClocks(DAY.negated());
    goOnByForce();
    setClocks(Duration.ZERO);
    int starts = b.starts() + c.starts();

    bringBack(a);
    pass(60_000);

    assertThat(b.starts() + c.starts()).as("starts of B and C").isEqualTo(starts);
    assertThat(cluster.members()).contains(b, c);
    assertThat(read(b, c, KEY)).isEqualTo(ofWednesday);
    assertThat(valueOn(a, KEY)).isEqualTo(ofTuesday);
    assertThat(status().problems())
        .singleElement()
        .matches(each -> each.what().equals("another history of the cluster runs on A"))
        .matches(each -> each.remedy().matches(".*Serving: [BC], [BC]\\..*"));
    wipe(a);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, ofWednesday);
  }

  @Scenario
  void statusAsksToStartNoMoreDisksOfAMapThatHasPartedFromASeeds() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    goOnByForce();
    List.of(b, c).forEach(SimNode::cutPower);
    bringBack(a, spares.getFirst());
    c.start();
    pass(20_000);

    assertThat(
            answerTo(cluster.operator().adminOf(List.of(a, c, spares.getFirst())).status())
                .problems())
        .anyMatch(each -> each.what().startsWith("another history of the cluster runs on "))
        .allMatch(each -> !each.needsOperator() || each.remedy().contains("clocks: C."));

    b.start();
    await(() -> isAt(a, Stage.SET_ASIDE) && !spares.getFirst().isRunning());
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);
    assertWednesdayStandsBeside(a);
  }

  @Scenario
  void aClientWithTheMapThatWasGivenUpComesToFollowTheRestoredOne() {
    liveThroughLosses(0, this::forceLossesAndRemoveBAndC);
    SimLoop loop = cluster.world().newLoop();
    var follower =
        new MapFollower(
            loop,
            cluster.network().attach(loop, "follower"),
            List.of(cluster.map().member(a.id()).control()),
            cluster.map());
    goOnByForce();

    pass(20_000);

    assertThat(follower.current().members()).isEqualTo(cluster.map().members());
  }

  private void assertLiveNodesWinThoughTheyStartLast() {
    List.of(a, b, c).forEach(SimNode::cutPower);
    bringBack(a, spares.get(0), spares.get(1));
    pass(20_000);

    List.of(b, c).forEach(SimNode::start);
    pass(60_000);

    assertThat(spares).as("the nodes that were given up").noneMatch(SimNode::isRunning);
    await(() -> isAt(a, Stage.SET_ASIDE));
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);
    assertWednesdayStandsBeside(a);
  }

  private void assertBAndCRunOnThrough(Runnable comeback) {
    int starts = b.starts() + c.starts();

    comeback.run();
    pass(30_000);

    assertThat(cluster.members()).as("the members").contains(b, c);
    assertThat(b.starts() + c.starts()).as("starts of B and C").isEqualTo(starts);
    assertThat(cluster.map().members()).containsOnlyKeys(a.id(), b.id(), c.id());
    assertThat(status().problems())
        .singleElement()
        .matches(it -> it.remedy().endsWith("discard A"));
    assertWednesdayStandsBeside(a);
  }

  private void bringBackOutOfReach(SimNode... nodes) {
    Gate apart = stop(Message.class).across((Object[]) nodes);
    bringBack(nodes);
    await(a::hasStarted);
    pass(5000);
    apart.lift();
  }

  /** With no seat left, the restored map goes on in a generation above the given-up one's. */
  private void goOnThroughARebuiltMap() {
    long givenUp = cluster.map().version();
    Gate noElection = stop(Control.Envelope.class);
    restoreMonday(SimNode::vouchForFiles);
    await(() -> cluster.map().version() > givenUp);
    noElection.lift();
    awaitWhole(a, b, c);
    writeOnWednesday();
  }

  private void forceLossesAndRemoveBAndC() {
    replaceTheDisksOfBAndCOften();
    removeBAndC();
  }

  private void replaceTheDisksOfBAndCOften() {
    for (int i = 0; i < 3; i++) {
      List.of(b, c).forEach(SimNode::crash);
      List.of(b, c).forEach(this::wipe);
      acceptLossOf(b, c);
      pass(2000);
    }
  }

  private void addTwoNodes() {
    spares = List.of(cluster.addNode(), cluster.addNode());
    await(() -> spares.stream().allMatch(SimNode::hasStarted));
  }

  /**
   * Each is down when it is removed, since a simulated node that hears of it never starts again.
   */
  private void removeBAndC() {
    addTwoNodes();
    for (SimNode node : List.of(b, c)) {
      pass(5000);
      node.crash();
      var removal = cluster.operator().admin().remove(List.of(node.name()));
      await(removal::isDone);
      assertThat(removal).isCompleted();
      await(() -> cluster.hasReplaced(node));
    }
    pass(2000);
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
    spares.forEach(SimNode::destroy);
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
    List.of(nodes).forEach(SimNode::turnUp);
    List.of(nodes).forEach(SimNode::start);
  }

  private void assertWednesdayStandsBeside(SimNode returned) {
    List<SimNode> live = Stream.of(a, b, c).filter(node -> node != returned).toList();
    await(() -> Stream.of(a, b, c).anyMatch(node -> isAt(node, Stage.SET_ASIDE)));
    pass(2000);
    await(returned::hasStarted); // It starts again if it left its map only after its stores opened.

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
    return Stream.concat(Stream.of(a, b, c), spares.stream())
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
