package io.steadytail.sim.membership;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.wire.Control.Envelope;
import io.steadytail.cluster.wire.Control.Invite;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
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
    centre.vouchForRestarts();
    centre.awaitBalanced();
    assertThat(Generation.of(centre.map().version())).isZero();
  }

  /** A crash can't be told from a rollback, so the missing node's keys wait. The map needn't. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void afterAPowerCutMostSeatsElectALeaderWithoutANodeThatNeverReturns(int nodes) {
    Datacentre centre =
        Datacentre.of(
            1,
            nodes,
            ClusterSettings.defaults().withPartitions(32).withReplaceAfter(Duration.ofSeconds(10)));
    CheckedLoad load = new CheckedLoad(centre);
    Machine missing = centre.leader();
    centre.machines.forEach(Machine::kill);
    centre.allBut(missing).forEach(Machine::start);
    centre.runFor(5);
    assertThat(centre.status().leader()).isNotNull();

    centre.runFor(30);
    ClusterStatus waiting = centre.status();
    assertThat(waiting.node(missing.name).state()).isEqualTo(Member.Status.ACTIVE);
    assertThat(waiting.unavailablePartitions()).isEqualTo(waiting.node(missing.name).partitions());

    centre.remove(missing);
    centre.vouchForRestarts();
    centre.grow(1);
    assertThat(centre.status().node(missing.name).partitions()).isZero();
    assertThat(Generation.of(centre.map().version())).isZero();
    load.finish();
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
    assertThat(centre.status().problems().getFirst().remedy()).endsWith("node remove node-0");

    centre.remove(centre.node(0));
    centre.vouchForRestarts();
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
  void aGroupThatLostMostOfItsSeatsIsRebuiltByMostOfTheNodes() {
    Datacentre centre = Datacentre.of(7);
    List<Machine> dead = centre.seated().subList(0, 3);
    dead.forEach(Machine::kill);
    centre.runFor(10);
    assertThat(centre.status().leader()).isNull();

    assertThat(dead).doesNotContain(centre.leader());
    dead.forEach(Machine::start);
    centre.awaitBalanced();
  }

  /** Its nodes are not led yet, but object to a second rebuild. */
  @Test
  void aRemovalWaitsForTheElectionInAGroupThatWasJustRebuilt() {
    Datacentre centre = Datacentre.of(7);
    List<Machine> dead = centre.seated().subList(0, 3);
    dead.forEach(Machine::kill);
    centre.runFor(10);
    Machine leaver = centre.machines.stream().filter(m -> !dead.contains(m)).findFirst().get();
    SimNetwork.Filter noVotes = (_, _, message, _) -> !(message instanceof Envelope);
    centre.network.addFilter(noVotes);
    centre.world.newLoop().schedule(SECONDS.toNanos(5), () -> centre.network.removeFilter(noVotes));

    centre.remove(leaver);

    assertThat(centre.status().node(leaver.name).state()).isEqualTo(Member.Status.LEAVING);
    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
  }

  @Test
  void aRebuildNeedsMostOfTheNodesThatAreNotGivenUp() {
    Datacentre centre = Datacentre.of(7);
    List<Machine> dead = centre.seated().subList(0, 4);
    dead.forEach(Machine::kill);
    centre.runFor(60);
    assertThat(centre.status().leader()).isNull();
    assertThatThrownBy(() -> centre.remove(dead.getFirst()))
        .hasMessageContaining("needs most of the remaining nodes");

    dead.subList(1, 4).forEach(Machine::start);
    centre.runFor(5);
    centre.remove(dead.getFirst());
    centre.vouchForRestarts();
    centre.awaitBalanced();
  }
}
