package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes join, leave and die while clients check every answer. */
class GrowthAndLossTest {
  private static final ClusterSettings IMPATIENT =
      ClusterSettings.defaults().withPartitions(32).withReplaceAfter(Duration.ofSeconds(40));

  @Test
  void growsToTwelveShrinksToSixAndLosesTwoNodesAndAZone() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(128));
    CheckedLoad load = new CheckedLoad(centre);

    centre.grow(9);
    assertThat(centre.status().nodes()).allMatch(node -> node.partitions() == 32);
    List<Machine> leavers = centre.machines.subList(0, 6);
    centre.remove(leavers.toArray(Machine[]::new));
    ClusterStatus six = centre.awaitBalanced();
    centre.runFor(5);
    assertThat(six.nodes().subList(6, 12)).allMatch(node -> node.partitions() == 64);
    assertThat(leavers).allMatch(machine -> machine.failure.contains("has been removed"));
    assertThat(load.takeFailures()).as("failures in planned changes").isEmpty();

    for (Machine lost : centre.machines.subList(6, 8)) {
      lost.kill();
      centre.remove(lost);
      assertThat(centre.awaitBalanced().node(lost.name).partitions()).isZero();
    }
    List<Machine> zone = centre.running().stream().filter(m -> m.zone.equals("zone-2")).toList();
    assertThat(zone).hasSize(2).allSatisfy(Machine::kill);
    centre.runFor(60);
    zone.forEach(Machine::start);
    centre.awaitBalanced();
    assertThat(load.takeFailures()).as("failures with one copy down").isEmpty();
    load.finish();
  }

  @Test
  void aSilentNodeIsReplacedEvenIfLeadersChangeAndCannotComeBack() {
    Datacentre centre = Datacentre.of(1, 6, IMPATIENT);
    CheckedLoad load = new CheckedLoad(centre);
    Machine silent = centre.node(5);
    silent.kill();
    centre.runFor(20);
    Machine leader = centre.leader();
    leader.kill();
    leader.start();
    centre.runFor(12);
    assertThat(centre.status().node(silent.name).state()).isEqualTo(Member.Status.ACTIVE);
    centre.runFor(20);
    assertThat(centre.status().node(silent.name).state()).isEqualTo(Member.Status.REMOVED);
    centre.awaitBalanced();

    for (int attempt = 0; attempt < 2; attempt++) {
      silent.start();
      centre.runFor(5);
      assertThat(silent.failure).startsWith("node-5 has been removed from the cluster");
      silent.wipe();
    }
    load.finish();
  }

  @Test
  void aReturningNodeTakesNoMorePartitionsUntilItIsWhole() {
    Datacentre centre = Datacentre.of(9);
    Machine away = centre.node(5);
    int id = away.node.id();
    away.kill();
    centre.runFor(40);
    centre.remove(centre.node(2));
    centre.await(status -> status.node("node-2").partitions() == 0);
    List<Integer> held = heldBy(centre, id);

    SimNetwork.Filter slowCatchUp =
        (from, _, message, _) ->
            !(from.host().equals(away.host)
                && message instanceof PeerMessage.Exchange exchange
                && exchange.partition() == held.getFirst());
    centre.network.addFilter(slowCatchUp);
    away.start();
    centre.runFor(20);
    assertThat(heldBy(centre, id)).isEqualTo(held);

    centre.network.removeFilter(slowCatchUp);
    centre.awaitBalanced();
    assertThat(heldBy(centre, id)).hasSizeGreaterThan(held.size());
  }

  @Test
  void replacementStopsWhenManyNodesVanishTogetherAndSaysWhy() {
    Datacentre centre = Datacentre.of(1, 9, IMPATIENT);
    List<Machine> zone = List.of(centre.node(2), centre.node(5), centre.node(8));
    zone.forEach(Machine::freeze);
    centre.runFor(90);

    ClusterStatus status = centre.status();
    assertThat(status.nodes()).allMatch(node -> node.state() == Member.Status.ACTIVE);
    assertThat(status.warnings().getFirst().what()).contains("3 of 9 nodes are silent");
    assertThat(status.problems().getFirst().forMillis()).isGreaterThan(80_000);
    zone.forEach(Machine::thaw);
    assertThat(centre.awaitBalanced().nodes()).allMatch(node -> node.serving());
  }

  @ParameterizedTest
  @CsvSource({"90,", "90,5", "90,0", "25,5", "25,0"})
  void theLastNodeOfAReturningZoneGetsItsWholeTime(int outageSeconds, Integer leaderAwaySeconds) {
    Datacentre centre = Datacentre.of(1, 6, IMPATIENT);
    Machine first = centre.node(2);
    Machine last = centre.node(5);
    first.kill();
    last.kill();
    centre.runFor(outageSeconds);
    first.start();
    centre.runFor(5);
    if (leaderAwaySeconds != null) {
      Machine leader = centre.leader();
      leader.kill();
      centre.runFor(leaderAwaySeconds);
      leader.start();
    }
    centre.runFor(20);
    assertThat(centre.map().named(last.name).status()).isEqualTo(Member.Status.ACTIVE);
    centre.runFor(40);
    assertThat(centre.map().named(last.name).status()).isEqualTo(Member.Status.REMOVED);
  }

  @Test
  void aNodeIsNeitherReplacedNorDrainedWithoutAnotherToTakeItsPlace() {
    Datacentre centre = Datacentre.of(1, 3, IMPATIENT);
    assertThatThrownBy(() -> centre.remove(centre.node(2)))
        .hasMessageContaining("three are needed");
    centre.node(2).kill();
    centre.runFor(60);
    assertThat(centre.status().warnings().getFirst().what()).contains("no node to take its place");

    centre.grow(1);
    assertThat(centre.map().present()).extracting(Member::name).doesNotContain("node-2");
  }

  @Test
  void aSwapIsUndoneWithinSecondsWhenAnyHolderDies() {
    for (int victim = 0; victim < 4; victim++) {
      Datacentre centre = Datacentre.of(victim, 3, ClusterSettings.defaults().withPartitions(8));
      CheckedLoad load = new CheckedLoad(centre);
      centre.build(1).forEach(Machine::start);
      centre.world.await(() -> hasSwap(centre));
      centre.node(victim).kill();

      assertThat(centre.world.runUntil(() -> !hasSwap(centre), Duration.ofSeconds(7))).isTrue();
      centre.runFor(1);
      assertThat(centre.status().unavailablePartitions()).isZero();
      centre.node(victim).start();
      centre.awaitBalanced();
      load.finish();
    }
  }

  @Test
  void rollingRestartsAfterDrainsFailNoRequestEvenDuringMoves() {
    Datacentre centre = Datacentre.of(6);
    CheckedLoad load = new CheckedLoad(centre);
    List<Machine> old = List.copyOf(centre.machines);
    centre.build(3).forEach(Machine::start);
    centre.runFor(4);
    for (Machine machine : old) {
      centre.command(admin -> admin.drain(machine.name).begin());
      do {
        centre.runFor(1);
      } while (!centre.command(admin -> admin.drain(machine.name).clear()).isEmpty());
      machine.kill();
      machine.start();
    }
    centre.awaitBalanced();
    assertThat(load.takeFailures()).isEmpty();
    load.finish();
  }

  @Test
  void aNodeIsNotSafeToStopWhileAPeerIsDownOrDraining() {
    Datacentre centre = Datacentre.of(3);
    assertThat(objections(centre)).isEmpty();
    centre.command(admin -> admin.drain("node-1").begin());
    assertThat(objections(centre)).containsExactly("node-1 is being drained (32 partitions)");
    centre.node(1).kill();
    assertThat(objections(centre)).containsExactly("node-1 doesn't answer (32 partitions)");
    centre.node(1).start();
    centre.awaitHealthy();
    assertThat(objections(centre)).isEmpty();
  }

  @Test
  void aDrainOutlivesItsTenMinutesOnlyWhileItIsRenewed() {
    Datacentre centre = Datacentre.of(3);
    centre.command(admin -> admin.drain("node-1").begin());
    for (int renewals = 0; renewals < 2; renewals++) {
      centre.runFor(310);
      assertThat(centre.command(admin -> admin.drain("node-1").check()).isEmpty()).isTrue();
    }
    centre.runFor(610);
    assertThatThrownBy(() -> centre.command(admin -> admin.drain("node-1").check()))
        .hasMessageContaining("no longer being drained");
    assertThat(objections(centre)).isEmpty();
  }

  @Test
  void twoWipedDisksWaitUntilTheLossIsAcceptedByName() {
    Datacentre centre = Datacentre.of(3);
    for (Machine machine : centre.machines.subList(1, 3)) {
      machine.kill();
      machine.wipe();
    }
    centre.machines.subList(1, 3).forEach(Machine::start);
    centre.runFor(60);

    ClusterStatus status = centre.status();
    assertThat(status.unavailablePartitions()).isEqualTo(32);
    assertThat(status.problems())
        .extracting(Problem::remedy)
        .anyMatch(remedy -> remedy.endsWith("steadytail accept-loss node-1 node-2"));
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(List.of("node-1", "node-2")));
    centre.awaitBalanced();
  }

  @Test
  void partitionsThatLostTwoOrThreeNodesForGoodComeBackOnceTheLossIsAccepted() {
    for (int lost = 2; lost <= 3; lost++) {
      Datacentre centre = Datacentre.of(9);
      List<String> names =
          centre.map().placements().getFirst().members().subList(0, lost).stream()
              .map(id -> centre.map().member(id).name())
              .toList();
      names.forEach(name -> centre.named(name).kill());
      centre.command(admin -> admin.remove(names));
      centre.runFor(30);
      ClusterStatus status = centre.status();
      assertThat(status.unavailablePartitions()).isPositive();
      assertThat(status.problems().getFirst().remedy()).contains("accept-loss").contains(names);

      centre.command(admin -> admin.acceptLoss(names));
      centre.awaitBalanced();
    }
  }

  private static List<String> objections(Datacentre centre) {
    return centre.command(admin -> admin.objectionsToStopping("node-0"));
  }

  private static boolean hasSwap(Datacentre centre) {
    return centre.map().placements().stream().anyMatch(p -> p.phase() == Placement.Phase.SWAPPED);
  }

  private static List<Integer> heldBy(Datacentre centre, int node) {
    List<Placement> all = centre.map().placements();
    return IntStream.range(0, all.size())
        .filter(p -> all.get(p).holders().contains(node))
        .boxed()
        .toList();
  }
}
