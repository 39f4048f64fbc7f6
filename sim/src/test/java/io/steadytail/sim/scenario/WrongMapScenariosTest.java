package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** Replicas are shown placements from forked maps (R11). N is a fourth node that holds nothing. */
class WrongMapScenariosTest extends Scene {
  private SimNode n;
  private Gate noLeader;

  @BeforeEach
  void addASpareNodeAndStopTheRealMap() {
    n = cluster.addNode();
    await(() -> cluster.map().named(n.name()) != null);
    awaitWhole(a, b, c, n);
    noLeader = stop(Control.class);
  }

  @Scenario
  void aMapThatOmitsEveryHolderDeletesNothingAndIsCorrected() {
    String value = put(KEY);
    show(Placement.stable(50, List.of(n.id(), -1, -2)), a, b, c, n);
    pass(3000);

    assertThat(List.of(a, b, c)).allMatch(node -> value.equals(valueOn(node, KEY)));
    assertEveryPairReads(KEY, value);
    show(placement(), a, b, c, n);
  }

  @Scenario
  void theMapCatchesUpWithAMoveThatItNeverOrdered() {
    String value = put(KEY);
    show(swapInN().promoted(), a, b, c, n);
    await(() -> valueOn(c, KEY) == null);
    show(placement(), a, b, c, n);
    noLeader.lift();
    await(() -> placement().members().contains(n.id()));

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aNewcomerThatLacksTheDataIsNotPromoted() {
    stopRepair();
    String value = putMissing(b, KEY);
    Gate apart = stop(Gate.exchange(_ -> true)).to(n);
    Placement swap = placement().copying(c.id(), n.id()).swapped();
    show(swap, a, b, c, n);
    show(swap.promoted(), a, b, c, n);
    pass(1000);
    show(Placement.stable(10, placement().members()), a, b, c, n);
    a.crash();

    assertThat(read(b, c, KEY)).isEqualTo(value);
    apart.lift();
  }

  @Scenario
  void theLeaverKeepsItsCopyUntilTheNewMembersAreWhole() {
    String value = put(KEY);
    Placement swap = swapInN();
    b.crash();
    show(swap.promoted(), a, c, n);
    await(() -> n.behind().isEmpty());
    pass(3000);

    assertThat(valueOn(c, KEY)).isEqualTo(value);
    b.start();
    await(() -> valueOn(c, KEY) == null);
    show(placement(), a, b, c, n);
  }

  @Scenario
  void aLeaverDoesNotForgetItsHandoverOnTheMapsWord() {
    Placement swap = swapInN();
    show(swap.promoted(), a, b, c, n);
    stop(PeerMessage.class).across(c);
    show(Placement.stable(20, swap.members()), c);

    assertThat(c.behind()).allMatch(behind -> behind.stage() == Stage.MOVING);
    show(placement(), a, b, c, n);
  }

  @Scenario
  void onePledgeDoesNotPromote() {
    put(KEY);
    Placement swap = swapInN();
    Gate apart = splitAAndN();
    show(swap.promoted(), a, n);
    show(swap.aborted(), b, c);

    assertThat(votes(n)).isFalse();
    String value = put(KEY);
    apart.lift();
    pass(3000);
    show(placement(), a, b, c, n);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aMemberThatHasPledgedDoesNotGoOnWithoutTheNewcomer() {
    Placement swap = swapInN();
    Gate toB = stop(PeerMessage.Moved.class).to(b);
    Gate toC =
        stop(message -> message instanceof PeerMessage.Moved moved && moved.tenure().since() > 0)
            .to(c);
    Gate fromA = stop(PeerMessage.Moved.class).from(a).to(c);
    show(swap.promoted(), n);
    await(() -> votes(n));
    show(swap.aborted(), b, c);

    assertRefused(tryRead(b, c, KEY));
    List.of(toB, toC, fromA).forEach(Gate::lift);
    show(placement(), a, b, c, n);
  }

  @Scenario
  void aNewcomerThatHasPledgedKeepsItsCopy() {
    String value = put(KEY);
    Placement swap = swapInN();
    Gate news = stop(PeerMessage.Moved.class).to(n);
    show(swap.promoted(), n);
    show(swap.aborted(), n);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    news.lift();

    await(() -> a.hasStarted() && votes(a) && votes(n));
    assertThat(valueOn(n, KEY)).isEqualTo(value);
    show(placement(), a, b, c, n);
  }

  @Scenario
  void aMemberThatForgetsHavingGoneOnDoesNotPledge() {
    Placement swap = swapInN();
    Snapshot swapped = dataOf(c).snapshot();
    Gate apart = splitAAndN();
    show(swap.promoted(), a, n);
    show(swap.aborted(), b, c);
    putMissing(a, KEY);
    Gate fromB = stop(PeerMessage.class).from(b);
    Gate toB = stop(PeerMessage.class).to(b);
    rollBack(c, swapped);
    apart.lift();
    await(c::hasStarted);
    show(swap.promoted(), c);
    pass(2000);

    assertThat(votes(n)).isFalse();
    fromB.lift();
    toB.lift();
    show(placement(), a, b, c, n);
  }

  @Scenario
  void aMemberThatForgetsItsPledgeDoesNotSendTheNewcomerAway() {
    String value = put(KEY);
    Snapshot beforeTheMove = dataOf(b).snapshot();
    Placement swap = swapInN();
    Gate aIsAway = stop(PeerMessage.class).across(a);
    Gate onlyCKnows = stop(PeerMessage.Moved.class).from(c);
    show(swap.promoted(), b, c, n);
    await(() -> c.wholePartitions() == 0 && c.behind().stream().allMatch(Behind::knownBad));
    rollBack(b, beforeTheMove);
    await(b::hasStarted);
    show(swap.aborted(), a, b);
    aIsAway.lift();
    pass(2000);

    assertThat(n.behind()).noneMatch(Behind::knownBad);
    onlyCKnows.lift();
    await(() -> votes(a) && votes(b) && votes(n));
    assertThat(valueOn(n, KEY)).isEqualTo(value);
    show(placement(), a, b, c, n);
  }

  /** They can't become whole until the leaver is free of its pledge. */
  @Scenario
  void membersThatWentOnAndRestartedFreeTheOthersOfTheirPledges() {
    Placement swap = swapInN();
    Gate apart = stop(PeerMessage.class).across(c, n);
    Gate noSeal = separate(a, b);
    show(swap.promoted(), c, n);
    show(swap.aborted(), a, b);
    List.of(a, b).forEach(this::restart);
    await(() -> a.hasStarted() && b.hasStarted());
    pass(200);
    assertThat(List.of(a, b)).noneMatch(node -> node.wholePartitions() == 1);
    noSeal.lift();
    apart.lift();
    show(placement(), c, n);

    await(() -> List.of(a, b, c).stream().allMatch(node -> node.wholePartitions() == 1));
  }

  @Scenario
  void votesUnderTwoPlacementsOfOneEpochDoNotCombine() {
    stop(
        message -> message instanceof PeerMessage.Exchange || message instanceof PeerMessage.Moved);
    show(placement().copying(c.id(), n.id()), a);
    show(placement().aborted(), b, c);

    assertRefused(tryRead(a, b, KEY));
    show(placement(), a, b, c);
  }

  @Scenario
  void aNewcomerThatItsMembersSentAwayGoesOnOnceAllAreRemoved() {
    noLeader.lift();
    List<SimNode> spares = List.of(n, cluster.addNode(), cluster.addNode(), cluster.addNode());
    Gate noCopy = stop(PeerMessage.Exchange.class).from(spares.toArray());
    await(() -> spares.stream().allMatch(node -> cluster.map().named(node.name()) != null));
    c.crash();
    cluster.operator().remove(c);
    await(() -> placement().leaver() == c.id() && cluster.whatSeatIsNotHealed().isEmpty());
    SimNode newcomer = cluster.withId(placement().newcomer());
    b.crash();
    show(Placement.stable(50, placement().members()), a);
    noCopy.lift();
    pass(2000);
    a.crash();
    cluster.operator().remove(a);
    cluster.operator().remove(b);

    await(() -> newcomer.behind().stream().anyMatch(p -> p.stage() == Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b, c));
    await(() -> placement().members().contains(newcomer.id()));
  }

  @Scenario
  void statusIsNotHealthyWhileAMemberThatTheMapHidesIsDown() {
    Placement swap = swapInN();
    Gate cIsAway = stop(PeerMessage.class).across(c);
    show(swap.promoted(), a, b, n);
    await(() -> votes(n) && votes(a) && votes(b));
    show(swap.aborted(), c);
    n.crash();
    stop(Control.Present.class);
    noLeader.lift();

    assertThat(List.of(a, b, c)).allMatch(node -> node.wholePartitions() == 1);
    assertThat(status().healthy()).isFalse();
    assertThat(status().problems()).anyMatch(each -> each.what().contains("and the map differ"));
    assertThat(objectionsToStopping(a)).isNotEmpty();
    cIsAway.lift();
    show(placement(), a, b, c);
  }

  /** Takes a move from C to N as far as N's being ready. */
  private Placement swapInN() {
    Placement swap = placement().copying(c.id(), n.id()).swapped();
    show(swap, a, b, c, n);
    pass(1000);
    return swap;
  }

  private Gate splitAAndN() {
    return stop(PeerMessage.class).across(a, n);
  }

  private void show(Placement shown, SimNode... nodes) {
    for (SimNode node : nodes) {
      node.showReplicas(
          map -> new ClusterMap(map.clusterId(), map.version(), map.members(), List.of(shown)));
    }
    pass(200);
  }

  private static boolean votes(SimNode node) {
    return node.behind().isEmpty();
  }
}
