package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.model.message.AppendEntriesRequest;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.wire.Control.Envelope;
import io.steadytail.cluster.wire.Control.Invite;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Placement;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The map's own Raft group, with members that die, restart and lose their disks. */
class MapQuorumTest {
  @Test
  void seatsGrowToFiveAndMoveOffDeadAndWipedNodes() {
    Datacentre centre = Datacentre.of(3);
    centre.grow(6);
    centre.await(status -> status.nodes().stream().filter(NodeStatus::seat).count() == 5);
    assertThat(centre.seated().stream().map(machine -> machine.zone).distinct()).hasSize(3);

    for (int dead = 0; dead < 3; dead++) {
      Machine leader = centre.leader();
      leader.kill();
      centre.runFor(40);
      assertThat(centre.seated()).hasSize(5).doesNotContain(leader);
    }
    for (int wiped = 0; wiped < 5; wiped++) {
      Machine seated = centre.seated().get(wiped);
      seated.kill();
      seated.controlDisk.wipe();
      seated.start();
      centre.runFor(10);
    }
    assertThat(centre.seated()).hasSize(5);
    assertThat(Generation.of(centre.map().version())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void theWholeClusterRestartsWithoutARebuild(int nodes) {
    Datacentre centre = Datacentre.of(nodes);
    centre.machines.forEach(Machine::kill);
    centre.machines.forEach(Machine::start);
    centre.runFor(5);
    assertThat(centre.status().balanced()).isTrue();
    assertThat(Generation.of(centre.map().version())).isZero();
  }

  @Test
  void theWholeClusterRestartsWithOneNodeMissingThatHasNoSeat() {
    Datacentre centre = Datacentre.of(6);
    List<Machine> seated = centre.seated();
    Machine missing = centre.machines.stream().filter(m -> !seated.contains(m)).findAny().get();
    centre.machines.forEach(Machine::kill);
    seated.forEach(Machine::start);
    centre.runFor(5);
    centre.remove(missing);
    centre.awaitBalanced();
    assertThat(Generation.of(centre.map().version())).isZero();
  }

  /** Two of the four could be old copies, so they elect nobody until the fifth is given up. */
  @Test
  void theWholeClusterRestartsWithOneSeatMissing() {
    Datacentre centre = Datacentre.of(6);
    Machine missing = centre.leader();
    centre.machines.forEach(Machine::kill);
    centre.machines.stream().filter(m -> !m.equals(missing)).forEach(Machine::start);
    centre.runFor(5);
    assertThat(centre.status().leader()).isNull();
    centre.remove(missing);
    assertThat(centre.awaitBalanced().node(missing.name).partitions()).isZero();
    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
  }

  @Test
  void aRolledBackSeatAndOneThatMissedAChangeCannotForgetIt() {
    Datacentre centre = Datacentre.of(3);
    Machine leader = centre.leader();
    List<Machine> others = centre.allBut(leader);
    Machine forgetful = others.get(0);
    Machine absent = others.get(1);
    var old = forgetful.controlDisk.snapshot();
    absent.kill();
    Machine first = centre.build(1).getFirst();
    first.start();
    centre.world.await(() -> centre.map().named(first.name) != null);
    List.of(leader, forgetful, first).forEach(Machine::kill);
    forgetful.controlDisk.rollBack(old);

    Machine second = centre.build(1).getFirst();
    List.of(forgetful, absent, second).forEach(Machine::start);
    centre.runFor(60);
    assertThat(centre.status().leader()).isNull();
    assertThat(second.started).isFalse();

    List.of(leader, first).forEach(Machine::start);
    centre.await(status -> status.balanced() && status.nodes().size() == 5);
    assertThat(first.node.id()).isLessThan(second.node.id());
  }

  /** Catching up from a majority of the others is not enough without numbering the starts. */
  @Test
  void anAcknowledgementFromBeforeARollbackDoesNotCompleteAQuorum() {
    Datacentre centre = Datacentre.of(5);
    Machine leader = centre.leader();
    List<Machine> others = centre.allBut(leader);
    Machine forgetful = others.get(0);
    Machine late = others.get(1);
    var old = forgetful.controlDisk.snapshot();
    List<Runnable> heldForLate = new ArrayList<>();
    SimNetwork.Filter onlyToForgetful =
        (_, to, message, release) -> {
          boolean held =
              !to.host().equals(forgetful.host)
                  && message instanceof Envelope envelope
                  && envelope.message() instanceof AppendEntriesRequest append
                  && !append.getLogEntries().isEmpty();
          if (held && to.host().equals(late.host)) {
            heldForLate.add(release);
          }
          return !held;
        };
    centre.network.addFilter(onlyToForgetful);
    Machine first = centre.build(1).getFirst();
    first.start(List.of(leader.control()), List.of());
    centre.world.await(() -> !heldForLate.isEmpty());
    centre.world.runFor(Duration.ofMillis(50));

    forgetful.kill();
    forgetful.controlDisk.rollBack(old);
    List<Machine> rest = List.of(forgetful, others.get(2), others.get(3));
    centre.split(List.of(leader, first), rest);
    forgetful.start();
    centre.world.runFor(Duration.ofMillis(100));
    centre.split(List.of(late), rest);
    centre.network.removeFilter(onlyToForgetful);
    heldForLate.forEach(Runnable::run);

    Machine second = centre.build(1).getFirst();
    second.start(List.of(forgetful.control()), List.of());
    centre.world.await(() -> second.started);
    centre.network.heal();
    centre.await(status -> status.balanced() && status.nodes().size() == 7);
    assertThat(first.node.id()).isNotEqualTo(second.node.id());
  }

  @Test
  void twoOfFourSeatsCommitNothing() {
    Datacentre centre = Datacentre.of(5);
    Machine leader = centre.leader();
    List<Machine> others = centre.allBut(leader);
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Invite));
    others.getFirst().kill();
    others.getFirst().controlDisk.wipe();
    others.getFirst().start();
    centre.runFor(10);
    assertThat(centre.seated()).hasSize(4).contains(leader);

    others.subList(1, 3).forEach(Machine::freeze);
    Machine joiner = centre.build(1).getFirst();
    joiner.start(List.of(leader.control()), List.of());
    centre.runFor(10);
    assertThat(centre.map().named(joiner.name)).isNull();

    others.get(1).thaw();
    centre.world.await(() -> joiner.started);
  }

  @Test
  void readsWritesAndRestartsGoOnWithoutTheQuorum() {
    Datacentre centre = Datacentre.of(6);
    CheckedLoad load = new CheckedLoad(centre);
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Envelope));
    centre.runFor(8);
    centre.node(3).kill();
    centre.node(3).start();
    assertThat(centre.awaitHealthy().leader()).isNull();
    assertThat(load.takeFailures()).isEmpty();
    load.finish();
  }

  @Test
  void withOneOfThreeDeadAndOneRestartedTheDeadOneCanStillBeGivenUp() {
    Datacentre centre = Datacentre.of(3);
    CheckedLoad load = new CheckedLoad(centre);
    centre.node(0).kill();
    centre.node(1).kill();
    centre.node(1).start();
    centre.runFor(30);
    assertThat(centre.status().leader()).isNull();
    assertThat(centre.status().problems().getFirst().remedy()).endsWith("node remove node-0");

    centre.remove(centre.node(0));
    centre.await(status -> status.unavailablePartitions() == 0);
    centre.grow(1);
    load.finish();
  }

  @Test
  void aGroupThatLostMostOfItsDisksIsRebuiltWithoutAnOperator() {
    Datacentre centre = Datacentre.of(6);
    CheckedLoad load = new CheckedLoad(centre);
    List<Machine> wiped = centre.seated().subList(0, 3);
    wiped.forEach(Machine::kill);
    wiped.forEach(machine -> machine.controlDisk.wipe());
    wiped.forEach(Machine::start);
    centre.grow(1);
    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
    load.finish();
  }

  @Test
  void aRebuiltMapGoesOnFromEpochsThatOnlyReplicasRemember() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
    CheckedLoad load = new CheckedLoad(centre);
    centre.build(1).forEach(Machine::start);
    centre.runFor(2);
    List<Machine> all = List.copyOf(centre.machines);
    var oldMaps = all.stream().map(machine -> machine.controlDisk.snapshot()).toList();
    centre.awaitBalanced();
    List<Placement> moved = centre.map().placements();
    assertThat(moved).anyMatch(placement -> placement.epoch() > 1);

    Machine gone = centre.node(1);
    all.forEach(Machine::kill);
    for (int i = 0; i < all.size(); i++) {
      all.get(i).controlDisk.rollBack(oldMaps.get(i));
    }
    all.stream().filter(machine -> !machine.equals(gone)).forEach(Machine::start);
    centre.runFor(5);
    centre.remove(gone);

    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
    centre.awaitBalanced();
    load.finish();
  }

  @Test
  void aRebuildNeedsEveryNodeThatIsNotGivenUp() {
    Datacentre centre = Datacentre.of(6);
    List<Machine> dead = centre.seated().subList(0, 3);
    dead.forEach(Machine::kill);
    centre.runFor(30);
    assertThatThrownBy(() -> centre.remove(dead.getFirst()))
        .hasMessageContaining("needs every remaining node");

    dead.subList(1, 3).forEach(Machine::start);
    centre.runFor(5);
    centre.remove(dead.getFirst());
    centre.awaitBalanced();
  }
}
