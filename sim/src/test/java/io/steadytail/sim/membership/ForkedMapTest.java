package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Control folders come back as old copies, so that the map forgets and forks. With clients at work
 * throughout, that must cost no data, no wrong answer, no node and no operator (R11).
 */
class ForkedMapTest {
  private Datacentre centre;
  private CheckedLoad load;

  /** The fork orders moves of its own, under epochs that the real map has used. */
  @ParameterizedTest
  @CsvSource({
    "3,2,1", "3,2,7", "3,3,1", "4,2,1", "4,2,6", "4,3,1", "5,2,1", "5,3,1", "5,5,1", "6,3,1",
    "6,5,1", "4,3,6", "6,4,1"
  })
  void oldSeatsGoOnWhileAllWhoKnowBetterAreDown(int nodes, int oldCopies, long seed) {
    found(nodes, seed);
    int seats = centre.seated().size();
    List<Machine> old = centre.seated().subList(0, oldCopies);
    List<SimDisk.Snapshot> copies = copiesOf(old);
    centre.grow(2);

    List<Machine> knowing = centre.machines.stream().filter(m -> !old.contains(m)).toList();
    knowing.forEach(Machine::kill);
    rollBack(old, copies);
    List<Machine> later = centre.build(3);
    // A silent seed that the old map doesn't list would keep them out.
    later.forEach(node -> node.start(centre.seeds().subList(0, nodes), List.of()));
    centre.runFor(60);
    assertThat(later)
        .allMatch(machine -> machine.started == (2 * oldCopies > seats && 2 * oldCopies > nodes));

    knowing.forEach(Machine::start);
    finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void everyControlFolderIsFromBeforeTheMoves(int nodes) {
    found(nodes);
    centre.build(2).forEach(Machine::start);
    centre.runFor(2);
    List<Machine> all = List.copyOf(centre.machines);
    List<SimDisk.Snapshot> copies = copiesOf(all);
    centre.awaitBalanced();
    assertThat(centre.map().placements()).anyMatch(placement -> placement.epoch() > 1);

    rollBack(all, copies);
    centre.runFor(30);
    centre.grow(1);
    finish();
  }

  /** No control folder remembers the newcomers, not even their own. */
  @Test
  void nodesThatEveryoneHasForgottenGetTheirIdsAndTheirDataBack() {
    found(3);
    List<Machine> founders = List.copyOf(centre.machines);
    List<SimDisk.Snapshot> copies = copiesOf(founders);
    centre.grow(6);
    List<Machine> forgotten = List.copyOf(centre.machines.subList(3, 9));
    List<Integer> ids = forgotten.stream().map(machine -> machine.node.id()).toList();

    forgotten.forEach(Machine::kill);
    forgotten.forEach(machine -> machine.controlDisk.wipe());
    rollBack(founders, copies);
    centre.runFor(30);
    forgotten.reversed().forEach(Machine::start);
    finish();
    assertThat(forgotten).extracting(machine -> machine.node.id()).isEqualTo(ids);
  }

  @Test
  void aForgottenNodeThatIsDeadCanBeGivenUp() {
    found(3);
    List<Machine> founders = List.copyOf(centre.machines);
    List<SimDisk.Snapshot> copies = copiesOf(founders);
    centre.grow(1);
    Machine forgotten = centre.node(3);
    String standIn = Member.standIn(forgotten.node.id()).name();
    forgotten.kill();
    rollBack(founders, copies);
    centre.await(status -> status.nodes().stream().anyMatch(node -> node.name().equals(standIn)));

    centre.command(admin -> admin.remove(List.of(standIn)));
    centre.vouchForRestarts();
    centre.awaitBalanced();
    load.finish();
  }

  /** Four of the six seeds wait to be let in, by a map that can't be rebuilt. */
  @Test
  void goneNodesCanBeRemovedAlthoughMostSeedsAreNotInTheClusterYet() {
    centre = Datacentre.of(1, 5, ClusterSettings.defaults().withPartitions(16));
    List<Machine> gone = List.copyOf(centre.machines.subList(0, 3));
    gone.forEach(Machine::kill);
    centre.machines.removeAll(gone);
    for (String name : List.of("w", "x", "y", "z")) {
      centre.machines.add(new Machine(centre, name, "zone-0"));
      centre.machines.getLast().start();
    }
    centre.runFor(10);

    centre.remove(gone.toArray(Machine[]::new));
    centre.world.await(() -> centre.machines.stream().allMatch(machine -> machine.started));
  }

  /** It comes back with a copy that is far behind, to maps that still count it a member. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedNodeReturnsToMapsThatStillListIt(boolean successorReturns) {
    found(3);
    Machine replaced = centre.allBut(centre.leader()).getLast();
    List<Machine> old = centre.allBut(replaced);
    replaced.kill();
    List<SimDisk.Snapshot> copies = copiesOf(old);
    Machine successor = centre.build(1).getFirst();
    successor.start();
    centre.remove(replaced);
    centre.awaitBalanced();
    String standIn = Member.standIn(successor.node.id()).name();

    successor.kill();
    rollBack(old, copies);
    replaced.start();
    centre.build(1).forEach(Machine::start);
    centre.await(status -> status.nodes().stream().anyMatch(node -> node.name().equals(standIn)));
    if (successorReturns) {
      successor.start();
    } else {
      centre.command(admin -> admin.remove(List.of(standIn)));
      centre.vouchForRestarts();
      centre.await(
          status -> status.problems().toString().contains("node discard " + replaced.name));
      centre.runFor(10);
      centre.command(admin -> admin.discardSetAside(replaced.name));
    }
    centre.awaitBalanced();
    load.finish();
  }

  /** The founders keep their old seats, while the real group has moved to other nodes. */
  @Test
  void twoGroupsThatBothLeadBecomeOne() {
    found(3);
    List<Machine> founders = List.copyOf(centre.machines);
    List<SimDisk.Snapshot> copies = copiesOf(founders);
    centre.grow(5);
    List<Machine> others = List.copyOf(centre.machines.subList(3, 8));
    for (Machine founder : founders) {
      founder.kill();
      centre.runFor(30);
    }
    assertThat(centre.seated()).containsExactlyInAnyOrderElementsOf(others);

    centre.split(founders, others);
    rollBack(founders, copies);
    centre.runFor(30);
    centre.network.heal();
    centre.grow(1);
    finish();
  }

  /** Seats that depose each other give such rolls: each is the first and last of its leader. */
  @Test
  void rollsOfLeadersThatDoNotLastPutOffNoRebuild() {
    found(3);
    List<Control.Roll> first = new ArrayList<>();
    SimNetwork.Filter deposing =
        (_, _, message, _) -> {
          if (message instanceof Control.Roll roll && !roll.outlook().steady()) {
            first.add(roll);
          }
          return first.isEmpty() || !(message instanceof Control.Envelope);
        };
    Machine leader = centre.leader();
    centre.runFor(5);
    centre.network.addFilter(deposing);
    leader.kill();
    leader.start();
    centre.world.await(() -> !first.isEmpty());

    for (int second = 0; second < 60; second++) {
      centre.tellAll(first.getFirst());
      centre.runFor(1);
    }

    assertThat(Generation.of(centre.map().version())).as("rebuilds").isPositive();
    centre.network.removeFilter(deposing);
    finish();
  }

  @Test
  void aSeatThatIsEmptyAndOneThatIsOldLoseNoNode() {
    found(3);
    Machine leader = centre.leader();
    Machine wiped = centre.allBut(leader).get(0);
    Machine absent = centre.allBut(leader).get(1);
    List<SimDisk.Snapshot> copies = copiesOf(List.of(leader));
    absent.kill();
    Machine first = centre.build(1).getFirst();
    first.start();
    centre.world.await(() -> first.started);

    List.of(wiped, first).forEach(Machine::kill);
    wiped.controlDisk.wipe();
    rollBack(List.of(leader), copies);
    List.of(wiped, absent, centre.build(1).getFirst()).forEach(Machine::start);
    centre.runFor(15);
    first.start();
    finish();
  }

  /** No later change comes to put it right. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoMapsOfOneVersionGiveANodeDifferentAddresses(boolean itKeepsTheForgottenOne) {
    found(7);
    List<Machine> seated = centre.seated();
    List<Machine> others = centre.machines.stream().filter(m -> !seated.contains(m)).toList();
    List<Machine> old = centre.allBut(others.getFirst());
    List<SimDisk.Snapshot> copies = copiesOf(old);
    move(others.get(itKeepsTheForgottenOne ? 0 : 1), "forgotten");

    others.getFirst().kill();
    others.getLast().host = "remembered";
    rollBack(old, copies);
    centre.world.await(() -> others.getLast().started);
    others.getFirst().start();
    finish();
  }

  /** No roll reaches it, and no later change comes to tell it. */
  @Test
  void aRemovedNodeThatHoldsAnotherMapOfTheSameVersionStops() {
    found(7);
    List<Machine> seated = centre.seated();
    List<Machine> others = centre.machines.stream().filter(m -> !seated.contains(m)).toList();
    Machine removed = others.getFirst();
    removed.kill();
    centre.remove(removed);
    centre.awaitBalanced();
    ClusterMap real = centre.map();

    centre.mayFork = true;
    forkIdentity(removed, real.version());
    removed.start();
    centre.world.await(() -> removed.started);
    assertThat(removed.mapVersion()).isEqualTo(real.version());
    centre.runFor(90);
    assertThat(removed.failure).contains("has been removed");
    centre.awaitBalanced();
    load.finish();
  }

  /** Gives a stopped node's map another version, as if a fork had counted that far. */
  private void forkIdentity(Machine machine, long version) {
    SimLoop loop = centre.world.newLoop();
    SavedFile<Identity> file =
        new SavedFile<>(loop, machine.controlDisk.mount(loop), "node", Identity.class);
    file.load(
        own -> {
          ClusterMap map = own.map();
          ClusterMap fork =
              new ClusterMap(map.clusterId(), version, map.members(), map.placements());
          file.save(own.withMap(fork));
        });
    centre.runFor(1);
    loop.kill();
  }

  private void move(Machine machine, String host) {
    machine.kill();
    machine.host = host;
    machine.start();
    centre.world.await(() -> machine.started);
    centre.runFor(2);
  }

  private void found(int nodes) {
    found(nodes, 1);
  }

  private void found(int nodes, long seed) {
    centre = Datacentre.of(seed, nodes, ClusterSettings.defaults().withPartitions(16));
    load = new CheckedLoad(centre);
  }

  private void finish() {
    centre.await(
        status ->
            status.balanced()
                && status.nodes().size() == centre.machines.size()
                && centre.machines.stream().allMatch(machine -> machine.started)
                && centre.machines.stream().map(each -> each.node.map()).distinct().count() == 1);
    load.finish();
  }

  private static List<SimDisk.Snapshot> copiesOf(List<Machine> machines) {
    return machines.stream().map(machine -> machine.controlDisk.snapshot()).toList();
  }

  private void rollBack(List<Machine> machines, List<SimDisk.Snapshot> copies) {
    centre.mayFork = true;
    machines.forEach(Machine::kill);
    for (int i = 0; i < machines.size(); i++) {
      machines.get(i).forgetMapsSince(copies.get(i));
      machines.get(i).start();
    }
  }
}
