package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Placement;
import io.steadytail.testkit.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of the map's seats lose their control folders at once, and some come back as old copies. */
class TwoLostSeatsTest {
  @Test
  void anEmptySeatDoesNotVouchForAnOldCopy() {
    Datacentre centre = Datacentre.of(3);
    Machine leader = centre.leader();
    Machine wiped = centre.allBut(leader).get(0);
    Machine absent = centre.allBut(leader).get(1);
    var old = leader.controlDisk.snapshot();
    absent.kill();
    Machine first = join(centre);

    List.of(leader, wiped, first).forEach(Machine::kill);
    leader.controlDisk.rollBack(old);
    wiped.controlDisk.wipe();
    Machine second = centre.build(1).getFirst();
    List.of(leader, wiped, absent, second).forEach(Machine::start);
    centre.runFor(15);
    assertThat(second.started).isFalse();

    first.start();
    centre.await(status -> status.balanced() && status.nodes().size() == 5);
    assertThat(first.node.id()).isLessThan(second.node.id());
  }

  /** No seat can tell. A log that went on from there would give epochs a second meaning. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aGroupOfOldCopiesIsStoppedByAnyNodeThatHoldsANewerMap(int nodes) {
    Datacentre centre = Datacentre.of(1, nodes, ClusterSettings.defaults().withPartitions(8));
    CheckedLoad load = new CheckedLoad(centre);
    List<Machine> seated = centre.seated();
    List<SimDisk.Snapshot> old = copiesOf(seated);
    centre.grow(2);
    List<Placement> moved = centre.map().placements();
    List<Machine> newer = List.copyOf(centre.machines.subList(nodes, nodes + 2));

    seated.forEach(Machine::kill);
    centre.machines.stream()
        .filter(machine -> !seated.contains(machine))
        .forEach(
            machine -> {
              machine.kill();
              machine.controlDisk.remove("raft");
              machine.start();
            });
    for (int i = 0; i < seated.size(); i++) {
      seated.get(i).controlDisk.rollBack(old.get(i));
      seated.get(i).start();
    }
    centre.build(1).forEach(Machine::start);
    centre.await(status -> status.balanced() && status.nodes().size() == nodes + 3);

    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
    assertThat(newer).allMatch(machine -> machine.started);
    for (int partition = 0; partition < moved.size(); partition++) {
      assertThat(centre.map().placements().get(partition).epoch())
          .isGreaterThanOrEqualTo(moved.get(partition).epoch());
    }
    load.finish();
  }

  /** The one seat that remembers, and every node that followed it, are out of reach. */
  @Test
  void twoOldCopiesAmongFiveSeatsWaitForTheSeatThatRemembers() {
    Datacentre centre = Datacentre.of(5);
    Machine remembers = centre.leader();
    List<Machine> old = centre.allBut(remembers).subList(0, 2);
    List<Machine> absent = centre.allBut(remembers).subList(2, 4);
    absent.forEach(Machine::kill);

    forgetAJoin(centre, old, absent, remembers);
  }

  @Test
  void twoOldCopiesAmongThreeSeatsWaitForTheNodeThatRemembers() {
    Datacentre centre = Datacentre.of(4);
    List<Machine> seated = centre.seated();
    Machine leader = centre.leader();
    List<Machine> followers = seated.stream().filter(seat -> !seat.equals(leader)).toList();
    Machine remembers =
        centre.machines.stream().filter(node -> !seated.contains(node)).findFirst().orElseThrow();
    followers.getLast().kill();

    forgetAJoin(
        centre, List.of(leader, followers.getFirst()), List.of(followers.getLast()), remembers);
  }

  /** Every node of the old map runs, and none of their control folders knows better. */
  @Test
  void twoOldCopiesAreStoppedByWhatTheirReplicasRemember() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
    CheckedLoad load = new CheckedLoad(centre);
    Machine replaced = centre.allBut(centre.leader()).getLast();
    List<Machine> old = centre.allBut(replaced);
    replaced.kill();
    List<SimDisk.Snapshot> copies = copiesOf(old);
    Machine successor = centre.build(1).getFirst();
    successor.start();
    centre.remove(replaced);
    centre.awaitBalanced();
    int epoch = centre.map().placements().getFirst().epoch();

    successor.kill();
    rollBack(old, copies);
    replaced.start();
    centre.build(1).forEach(Machine::start);
    centre.await(status -> status.balanced() && Generation.of(status.mapVersion()) == 1);

    assertThat(centre.map().placements()).allMatch(placement -> placement.epoch() >= epoch);
    load.finish();
  }

  @Test
  void oldCopiesHearOfANewerMapFromANodeThatTheyHaveForgotten() {
    Datacentre centre = Datacentre.of(3);
    Machine absent = centre.allBut(centre.leader()).getLast();
    List<Machine> old = centre.allBut(absent);
    absent.kill();
    List<SimDisk.Snapshot> copies = copiesOf(old);
    Machine forgotten = join(centre);

    rollBack(old, copies);
    centre.runFor(15);
    absent.start(List.of(old.getFirst().control()), List.of());

    centre.await(status -> status.balanced() && status.nodes().size() == 4);
    assertThat(forgotten.started).isTrue();
  }

  /** Nobody in reach can know that it joined. Under one id, the two would both vote. */
  @Test
  void aNodeThatEveryOtherHasForgottenNeverStandsInForALaterOne() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
    CheckedLoad load = new CheckedLoad(centre);
    Machine absent = centre.allBut(centre.leader()).getLast();
    List<Machine> old = centre.allBut(absent);
    absent.kill();
    List<SimDisk.Snapshot> copies = copiesOf(old);
    Machine forgotten = join(centre);
    forgotten.kill();
    rollBack(old, copies);
    centre.mayFork = true;
    absent.start();
    Machine later = join(centre);

    forgotten.start();
    centre.runFor(30);

    assertThat(later.node.replicas(0).status().whole()).isPositive();
    assertThat(forgotten.node.replicas(0).status().whole()).isZero();
    load.finish();
  }

  /** A second node must not be admitted in the place of one whose joining was forgotten. */
  private static void forgetAJoin(
      Datacentre centre, List<Machine> old, List<Machine> absent, Machine remembers) {
    List<SimDisk.Snapshot> copies = copiesOf(old);
    Machine first = join(centre);
    centre.runFor(1);

    List.of(remembers, first).forEach(Machine::kill);
    rollBack(old, copies);
    absent.forEach(Machine::start);
    Machine second = centre.build(1).getFirst();
    second.start();
    centre.runFor(60);
    assertThat(second.started).isFalse();

    List.of(remembers, first).forEach(Machine::start);
    centre.await(status -> status.balanced() && status.nodes().size() == centre.machines.size());
    assertThat(first.node.id()).isLessThan(second.node.id());
  }

  private static Machine join(Datacentre centre) {
    Machine machine = centre.build(1).getFirst();
    machine.start();
    centre.world.await(() -> machine.started);
    return machine;
  }

  private static List<SimDisk.Snapshot> copiesOf(List<Machine> machines) {
    return machines.stream().map(machine -> machine.controlDisk.snapshot()).toList();
  }

  private static void rollBack(List<Machine> machines, List<SimDisk.Snapshot> copies) {
    machines.forEach(Machine::kill);
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).controlDisk.rollBack(copies.get(i));
      machines.get(i).start(machines.stream().map(Machine::control).toList(), List.of());
    }
  }
}
