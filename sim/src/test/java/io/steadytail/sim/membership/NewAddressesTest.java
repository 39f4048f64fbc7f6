package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many nodes start at other addresses at once, so that no leader is there to agree. */
class NewAddressesTest {
  @ParameterizedTest
  @CsvSource({"3,3,3", "3,3,1", "3,2,3", "6,6,6", "6,4,2", "12,12,3"})
  void theClusterStartsByItselfWithAllItsData(int nodes, int moved, int seeds) {
    Datacentre centre = Datacentre.of(nodes);
    CheckedLoad load = new CheckedLoad(centre);
    centre.machines.forEach(Machine::kill);
    centre.machines.subList(0, moved).forEach(machine -> machine.host = "new-" + machine.name);
    List<Endpoint> few = centre.seeds().subList(0, seeds);
    centre.machines.forEach(machine -> machine.start(few, List.of()));
    centre.runFor(45);

    assertAllAreWhereTheyRun(centre);
    load.reconnect();
    load.finish();
  }

  /** Clients that were running find the cluster again through their seeds. */
  @Test
  void nodesTakeEachOthersAddresses() {
    Datacentre centre = Datacentre.of(5);
    CheckedLoad load = new CheckedLoad(centre);
    centre.machines.forEach(Machine::kill);
    for (int i = 0; i < 5; i++) {
      centre.node(i).host = centre.node((i + 1) % 5).name;
    }
    centre.machines.forEach(Machine::start);
    centre.runFor(45);

    assertAllAreWhereTheyRun(centre);
    load.finish();
  }

  @Test
  void twoNodesSwapAddressesUnderALeader() {
    Datacentre centre = Datacentre.of(6);
    List<Machine> pair = centre.allBut(centre.leader()).subList(0, 2);
    pair.forEach(Machine::kill);
    pair.get(0).host = pair.get(1).name;
    pair.get(1).host = pair.get(0).name;
    pair.forEach(Machine::start);
    centre.runFor(10);

    assertAllAreWhereTheyRun(centre);
    assertThat(Generation.of(centre.map().version())).isZero();
  }

  @Test
  void aNodeThatStartsLateIsLetInByTheOthers() {
    Datacentre centre = Datacentre.of(3);
    centre.machines.forEach(Machine::kill);
    centre.machines.forEach(machine -> machine.host = "new-" + machine.name);
    centre.node(0).start();
    centre.runFor(60);
    assertThat(centre.node(0).started).isFalse();

    centre.node(1).start();
    centre.world.await(() -> centre.node(0).started && centre.node(1).started);
    centre.node(2).start();
    centre.runFor(10);
    assertAllAreWhereTheyRun(centre);
  }

  /** The old process asks for its place before it can hear that the map has moved on. */
  @ParameterizedTest
  @CsvSource({"3,1,true", "3,2,false", "3,3,false", "5,1,true", "5,2,false"})
  void aReplacedNodeThatThawsLeavesItsSilentSuccessorAlone(int nodes, long seed, boolean leads) {
    Datacentre centre = Datacentre.of(seed, nodes, ClusterSettings.defaults().withPartitions(16));
    Machine old = leads ? centre.leader() : centre.allBut(centre.leader()).getFirst();
    old.freeze();
    Machine successor = new Machine(centre, old.name, old.zone);
    successor.host = "elsewhere";
    centre.machines.set(centre.machines.indexOf(old), successor);
    successor.start();
    centre.world.await(() -> successor.started);
    centre.awaitHealthy();

    successor.freeze();
    centre.runFor(5);
    old.thaw();
    centre.runFor(6);
    successor.thaw();
    centre.runFor(10);

    assertThat(successor.failure).isNull();
    assertThat(old.failure).contains("has since been started");
    assertAllAreWhereTheyRun(centre);
  }

  @Test
  void copiesOfARunningClustersFoldersDoNotTakeItOver() {
    Datacentre centre = Datacentre.of(3);
    List<Machine> copies = startCopiesOf(centre);
    centre.runFor(60);

    assertThat(copies).noneMatch(copy -> copy.started);
    assertThat(Generation.of(centre.map().version())).isZero();
    assertAllAreWhereTheyRun(centre);
  }

  /** A limit, for folders that were copied without a hand-over: nothing marks the originals. */
  @Test
  void originalsThatStartAgainAfterTheirCopiesHaveTakenOverServeNothing() throws Exception {
    Datacentre centre = Datacentre.of(3);
    centre.machines.forEach(Machine::kill);
    List<Machine> copies = startCopiesOf(centre);
    centre.world.await(() -> copies.stream().allMatch(copy -> copy.started));
    centre.machines.forEach(Machine::start);
    centre.runFor(60);

    KnownBug.expectFailure(
        "originals that serve",
        () ->
            assertThat(centre.machines)
                .as("originals that serve")
                .noneMatch(original -> original.started));
  }

  private static List<Machine> startCopiesOf(Datacentre centre) {
    List<Machine> copies =
        centre.machines.stream().map(real -> new Machine(centre, real.name, real.zone)).toList();
    for (int i = 0; i < 3; i++) {
      copies.get(i).host = "copy-" + i;
      copies.get(i).controlDisk.rollBack(centre.node(i).controlDisk.snapshot());
    }
    List<Endpoint> seeds = copies.stream().map(Machine::control).toList();
    copies.forEach(copy -> copy.start(seeds, List.of()));
    return copies;
  }

  private static void assertAllAreWhereTheyRun(Datacentre centre) {
    ClusterStatus status = centre.status();
    assertThat(status.problems()).isEmpty();
    assertThat(status.leader()).isNotNull();
    for (Machine machine : centre.machines) {
      assertThat(status.node(machine.name).address()).isEqualTo(machine.control().address());
    }
  }
}
