package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Two sets of nodes must never both serve a partition (R11). X, Y and Z start with nothing. */
class RivalMembersScenariosTest extends Scene {
  private SimNode x;
  private SimNode y;
  private SimNode z;
  private Gate noLeader;

  /** These rules must hold against snapshots that nobody notices. */
  @Override
  Blueprint blueprint() {
    return super.blueprint().withRarePulses();
  }

  @BeforeEach
  void addThreeNodesAndStopTheRealMap() {
    x = cluster.addNode();
    y = cluster.addNode();
    z = cluster.addNode();
    await(() -> cluster.map().present().size() == 6);
    awaitWhole(a, b, c, x, y, z);
    noLeader = stop(Control.class);
  }

  @Scenario
  void anAcceptedLossDoesNotGiveThePartitionToEmptyNodesWhileItsMembersHoldIt() {
    String value = put(KEY);
    show(ofXyz(50), x, y, z);
    acceptLoss(x, y, z);

    assertThat(List.of(x, y, z)).noneMatch(this::votes);
    show(placement(), x, y, z);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void twoSetsThatRememberNothingDoNotBothTakeThePartition() {
    wipeData(a, b, c);
    Gate apart = stop(PeerMessage.class).across(x, y, z);
    show(ofXyz(placement().epoch()), x, y, z);
    acceptLoss(a, b, c, x, y, z);
    assertThat(cluster.members()).noneMatch(this::votes);

    apart.lift();
    pass(1000);
    assertThat(cluster.members()).noneMatch(this::votes);

    show(placement(), x, y, z);
    awaitWhole(a, b, c);
  }

  @Scenario
  void aNodeThatTookUpAFalsePlacementDoesNotHoldUpTheMapsMembers() {
    wipeData(a, b, c);
    Placement swap = placement().copying(a.id(), x.id()).swapped();
    show(ofXyz(9), y);
    await(() -> !x.behind().isEmpty());
    show(placement(), y);
    show(swap, a, b, c);
    acceptLoss(a, b, c);

    assertThat(List.of(b, c)).allMatch(this::votes);
    show(placement(), a, b, c);
  }

  @Scenario
  void holdersWithRivalHearsayOfTheMapsMembersComeToAgree() {
    wipeData(a, b, c);
    Gate apart = stop(PeerMessage.class).across(x);
    show(placement().copying(c.id(), x.id()).swapped(), a, b, c);
    show(placement().copying(b.id(), x.id()).swapped(), x);
    show(placement(), a, b, c, x);
    apart.lift();
    noLeader.lift();

    acceptLoss(a, b, c);

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, put(KEY));
  }

  @Scenario
  void twoSetsWhoseMapsLackEachOtherSettleOnOneWhenTheyMeet() {
    wipeData(a, b, c);
    Gate apart = stop(PeerMessage.class).across(x, y, z);
    showAlone(placement(), a, b, c);
    showAlone(ofXyz(placement().epoch()), x, y, z);
    acceptLoss(a, b, c, x, y, z);
    assertThat(cluster.members()).allMatch(this::votes);

    apart.lift();
    noLeader.lift();
    show(placement(), a, b, c, x, y, z);
    await(() -> cluster.members().stream().filter(this::votes).count() == 3);
  }

  @Scenario
  void anAcceptedLossDoesNotReviveMembersThatHaveHandedOver() {
    Snapshot old = dataOf(c).snapshot();
    Placement held = placement();
    List<SimNode> leavers = List.of(a, b, c);
    for (int i = 0; i < 3; i++) {
      Placement swap = held.copying(leavers.get(i).id(), List.of(x, y, z).get(i).id()).swapped();
      held = swap.promoted();
      show(swap, a, b, c, x, y, z);
      pass(1000);
      show(held, a, b, c, x, y, z);
      pass(1000);
    }
    Gate apart = stop(PeerMessage.class).across(x, y, z);
    wipeData(a, b);
    rollBack(c, old);
    await(() -> waitsForOperator(c));
    acceptLoss(a, b);

    assertThat(List.of(a, b, c)).noneMatch(this::votes);
    apart.lift();
    show(placement(), x, y, z);
  }

  @Scenario
  void oldMembersWaitIfTheMapOfTheOneThatNeverHeardOfTheHandoverShowsIt() throws Exception {
    assertNoStaleReadIfTheHandoverIsInTheMapOf(a);
  }

  /** No disk is lost, so only A's silence keeps the two from catching up. */
  @Scenario
  void soDoTwoThatAreRolledBack() throws Exception {
    afterAForgottenHandover(
        ofC -> rollBack(c, ofC),
        List.of(a),
        () -> assertThat(List.of(b, c)).as("former members that serve").noneMatch(this::votes));
  }

  @Scenario
  void oldMembersWaitIfTheMapOfTheOneThatIsRolledBackShowsTheHandover() throws Exception {
    assertNoStaleReadIfTheHandoverIsInTheMapOf(b);
  }

  @Scenario
  void oldMembersWaitIfTheMapOfTheWipedLeaverShowsTheHandover() throws Exception {
    assertNoStaleReadIfTheHandoverIsInTheMapOf(c);
  }

  @Scenario
  void oldMembersWaitIfNoMapShowsTheHandoverButTheRollbackWasByCopyingFiles() throws Exception {
    Consumer<Snapshot> copy =
        _ -> {
          b.noteCopiedFiles();
          // A copied folder needs a new number from the leader.
          noLeader.lift();
        };
    afterAForgottenHandover(copy, List.of(), () -> assertRefused(tryRead(a, b, KEY)));
  }

  /** The three are just as if B had been switched off, and nothing had moved. */
  @Scenario
  void oldMembersWaitIfNoMapShowsTheHandoverAndTheRollbackWasBySnapshot() throws Exception {
    afterAForgottenHandover(
        _ -> {},
        List.of(),
        () -> assertThat(List.of(b, c)).as("former members that serve").noneMatch(this::votes));
  }

  /**
   * The operator's word that A, B and C are gone for good is false. The command would wait for
   * their leases to end, or need force, which {@code LineageTest} shows. Here it is passed by.
   */
  @Scenario
  void aSideOfASplitThatWasGivenUpByForceErasesNothing() {
    String value = put(KEY);
    pass(200);
    Gate apart = stop(PeerMessage.class).across(x, y, z);
    SortedMap<Integer, Member> members = new TreeMap<>(cluster.map().members());
    placement()
        .members()
        .forEach(id -> members.put(id, cluster.map().member(id).withStatus(Member.Status.REMOVED)));
    show(members, ofXyz(50), x, y, z);
    acceptLoss(x, y, z);
    assertThat(cluster.members()).allMatch(this::votes);

    apart.lift();
    show(ofXyz(50), a, b, c, x, y, z);
    pass(3000);
    assertThat(List.of(a, b, c))
        .noneMatch(this::votes)
        .allMatch(node -> value.equals(valueOn(node, KEY)));
    cluster.history().excuseLoss(KEY);
    show(placement(), a, b, c, x, y, z);
  }

  private void assertNoStaleReadIfTheHandoverIsInTheMapOf(SimNode knowing) throws Exception {
    afterAForgottenHandover(_ -> {}, List.of(knowing), () -> assertRefused(tryRead(a, b, KEY)));
  }

  /**
   * C hands over to X unknown to A. Then C is wiped, B is rolled back, and X is cut off.
   *
   * @param atRollback is given C's snapshot from before the handover
   */
  private void afterAForgottenHandover(
      Consumer<Snapshot> atRollback, List<SimNode> knowing, KnownBug.Body check) throws Exception {
    put(KEY);
    Snapshot old = dataOf(b).snapshot();
    Snapshot ofC = dataOf(c).snapshot();
    Placement swap = placement().copying(c.id(), x.id()).swapped();
    show(swap, a, b, c, x);
    pass(1000);
    Gate aIsAway = stop(PeerMessage.class).across(a);
    show(swap.aborted(), a);
    show(swap.promoted(), b, c, x);
    await(() -> votes(x));
    Gate xIsAway = stop(PeerMessage.class).across(x);
    Gate bIsAway = stop(PeerMessage.class).across(b);
    wipeData(c);
    atRollback.accept(ofC);
    rollBack(b, old);
    await(b::hasStarted);
    show(swap.promoted(), knowing.toArray(SimNode[]::new));
    aIsAway.lift();
    bIsAway.lift();
    pass(3000);

    check.run();
    xIsAway.lift();
    if (knowing.isEmpty()) {
      show(swap.promoted(), a, b, c);
    }
    await(() -> votes(a) && votes(b) && votes(x) && !votes(c));
    show(placement(), a, b, c, x);
  }

  private Placement ofXyz(int epoch) {
    return Placement.stable(epoch, List.of(x.id(), y.id(), z.id()));
  }

  private void wipeData(SimNode... nodes) {
    Stream.of(nodes).forEach(SimNode::crash);
    Stream.of(nodes).forEach(node -> dataOf(node).wipeAllBut(SpareMap.FILE));
    Stream.of(nodes).forEach(SimNode::start);
    await(() -> Stream.of(nodes).allMatch(SimNode::hasStarted));
  }

  /** The command's last step, since no control message gets through. */
  private void acceptLoss(SimNode... lost) {
    await(() -> Stream.of(lost).allMatch(this::waitsForOperator));
    Set<Integer> ids = Stream.of(lost).map(SimNode::id).collect(Collectors.toSet());
    cluster
        .members()
        .forEach(
            node ->
                node.tellReplicas(
                    replicas -> replicas.acceptLoss(new LossOrder(1, ids, Map.of(0, List.of())))));
    pass(3000);
  }

  private boolean waitsForOperator(SimNode node) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
  }

  private void show(Placement shown, SimNode... nodes) {
    show(cluster.map().members(), shown, nodes);
  }

  /** In a map that has no other nodes. */
  private void showAlone(Placement shown, SimNode... nodes) {
    SortedMap<Integer, Member> members = new TreeMap<>(cluster.map().members());
    members.keySet().retainAll(shown.members());
    show(members, shown, nodes);
  }

  private void show(SortedMap<Integer, Member> members, Placement shown, SimNode... nodes) {
    for (SimNode node : nodes) {
      node.showReplicas(
          map -> new ClusterMap(map.clusterId(), map.version(), members, List.of(shown)));
    }
    pass(200);
  }

  private boolean votes(SimNode node) {
    return node.wholePartitions() == 1;
  }
}
