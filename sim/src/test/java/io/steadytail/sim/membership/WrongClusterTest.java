package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Founder;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither one seed's word nor a node's own decides which cluster it is in, or as whom (R10). */
class WrongClusterTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  private final Datacentre centre = new Datacentre(1, SMALL);

  @Test
  void aFolderDoesNotVouchForItselfThroughASeedThatLeadsToIt() {
    centre.found(3);
    Machine stranger = otherCluster().getFirst();
    Machine node = centre.node(0);
    stranger.kill();
    node.kill();
    node.controlDisk = stranger.controlDisk;
    node.shardDisk = stranger.shardDisk;

    node.start(aliasedSeedsFor(node), List.of());
    centre.runFor(20);

    assertThat(node.failure).startsWith("this folder belongs to another cluster");
  }

  @Test
  void aFolderFromElsewhereDoesNotRejoinItsOwnClusterWhileTheSeedsAreDown() {
    centre.found(3);
    Machine stranger = otherCluster().getFirst();
    Machine node = centre.node(0);
    stranger.kill();
    centre.machines.forEach(Machine::kill);
    node.controlDisk = stranger.controlDisk;
    node.shardDisk = stranger.shardDisk;

    node.start();
    centre.runFor(20);
    assertThat(node.started).isFalse();

    centre.allBut(node).forEach(Machine::start);
    centre.runFor(5);
    assertThat(node.failure).startsWith("this folder belongs to another cluster");
  }

  @Test
  void aMemberRestartsThoughMostOfItsSeedsHavePassedToAnotherCluster() {
    centre.found(3);
    List<Endpoint> seeds = mostlyStaleSeeds();

    for (Machine node : centre.allBut(centre.node(0))) {
      node.kill();
      node.start(seeds, List.of());
      centre.runFor(60);
      assertThat(node.failure).isNull();
      assertThat(node.started).isTrue();
    }
  }

  @Test
  void suchMembersAlsoRestartWhileTheirOneGoodSeedHasNoLeader() {
    centre.found(3);
    List<Endpoint> seeds = mostlyStaleSeeds();
    centre.machines.forEach(Machine::kill);
    centre.node(0).start();
    centre.runFor(5);

    centre.allBut(centre.node(0)).forEach(node -> node.start(seeds, List.of()));
    centre.runFor(60);

    assertThat(centre.machines).allMatch(machine -> machine.started);
  }

  @Test
  void twoMisplacedFoldersDoNotStartOnEachOthersWord() {
    centre.found(3);
    List<Endpoint> seeds = new ArrayList<>(centre.seeds().subList(0, 2));
    otherCluster("new-").forEach(machine -> seeds.add(machine.control()));
    centre.machines.forEach(Machine::kill);
    List<Machine> misplaced = centre.allBut(centre.node(2));

    misplaced.forEach(node -> node.start(seeds, List.of()));
    centre.runFor(5);

    assertThat(misplaced).allMatch(node -> node.failure != null);
  }

  @Test
  void aRunningSeedVouchesForAFolderOnlyUntilItsLeaderShouldHaveCalled() {
    centre.found(5);
    List<Endpoint> seeds = mostlyStaleSeeds();
    centre.allBut(centre.node(0)).forEach(Machine::kill);

    centre.node(1).start(seeds, List.of());
    centre.runFor(60);

    assertThat(centre.node(1).failure).startsWith("this folder belongs to another cluster");
  }

  @Test
  void aNewDiskIsNotTakenInByTheClusterOfOneStaleSeed() {
    centre.found(3);
    Machine stale = otherCluster("old-").getFirst();
    List<Endpoint> seeds = seedsWith(stale);
    Machine node = centre.node(2);

    for (int disk = 0; disk < 12; disk++) {
      node.kill();
      node.wipe();
      node.start(seeds, List.of());
      centre.runFor(3);
      assertThat(clusterOf(node)).isEqualTo(centre.map().clusterId());
      assertThat(stale.node.map().named(node.name)).isNull();
    }
  }

  @Test
  void nodesThatWaitForInitDoNotJoinTheClusterOfOneStaleSeed() {
    centre.build(3);
    List<Endpoint> seeds = seedsWith(otherCluster("old-").getFirst());
    centre.machines.forEach(machine -> machine.start(seeds, List.of()));

    centre.runFor(20);

    assertThat(centre.machines).noneMatch(machine -> machine.started);
  }

  @Test
  void oneSeedIsEnoughIfItsClusterListsTheNode() {
    centre.found(3);
    Machine node = centre.node(2);
    centre.node(1).kill();
    centre.runFor(10);
    node.kill();
    node.wipe();

    node.start(aliasedSeedsFor(node), List.of());
    centre.runFor(10);
    centre.remove(centre.node(1));
    centre.runFor(10);

    assertThat(node.started).isTrue();
  }

  @Test
  void twoSeedsAreEnoughIfTheRestWaitToJoin() {
    centre.found(3);
    List<Machine> newcomers = centre.build(4);
    List<Endpoint> seeds = centre.allBut(centre.node(2)).stream().map(Machine::control).toList();

    newcomers.forEach(machine -> machine.start(seeds, List.of()));
    centre.runFor(10);

    assertThat(newcomers).allMatch(machine -> machine.started);
  }

  @Test
  void twoStaleSeedsOfANewNodeWhoseClusterIsSilent() {
    centre.found(3);
    centre.machines.forEach(Machine::freeze);
    Machine node = centre.build(1).getFirst();
    List<Machine> stale = otherCluster("old-").subList(0, 2);

    node.start(
        Stream.concat(centre.seeds().stream(), stale.stream().map(Machine::control)).toList(),
        List.of());
    centre.runFor(20);

    assertThat(stale.getFirst().node.map().named(node.name)).isNull();
  }

  @Test
  void twoStaleSeedsDoNotOutvoteANewNodesOwnCluster() {
    centre.found(3);
    List<Endpoint> seeds = mostlyStaleSeeds();
    Machine node = centre.build(1).getFirst();
    node.start(seeds, List.of());
    centre.runFor(20);
    assertThat(node.started).isFalse();

    node.kill();
    node.start(seeds.subList(0, 1), List.of());
    centre.runFor(10);
    assertThat(clusterOf(node)).isEqualTo(centre.map().clusterId());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000_000})
  void norIfItsOwnSeedHasTheAddressOfADeadMemberOfTheOther(long lateNanos) {
    centre.found(3);
    List<Machine> others = otherCluster("staging-");
    others.getLast().kill();
    Machine node = centre.build(1).getFirst();
    centre.network.misroute(node.host, others.getLast().host, centre.node(0).host);
    centre.network.addFilter(
        (from, to, message, release) -> {
          boolean isLate = lateNanos > 0 && from.host().equals(centre.node(0).host);
          if (isLate && to.host().equals(node.host)) {
            centre.world.schedule(lateNanos, release);
            return false;
          }
          return true;
        });

    node.start(others.stream().map(Machine::control).toList(), List.of());
    centre.runFor(20);

    assertThat(others.getFirst().node.map().named(node.name)).as("in the other cluster").isNull();
  }

  @Test
  void norIfItsOwnSeedHasJustLostItsFolder() {
    centre.found(3);
    List<Machine> others = otherCluster("staging-");
    Machine seed = centre.node(0);
    List.of(seed, centre.node(1), centre.node(2)).forEach(Machine::kill);
    seed.wipe();
    seed.start();
    Machine node = centre.build(1).getFirst();

    node.start(
        Stream.concat(others.stream(), Stream.of(seed)).map(Machine::control).toList(), List.of());
    centre.runFor(20);

    assertThat(others.getFirst().node.map().named(node.name)).as("in the other cluster").isNull();
  }

  @Test
  void norIfThatSeedHasAStaleSeedToo() {
    centre.found(3);
    List<Machine> others = otherCluster("staging-");
    Machine seed = centre.node(0);
    List.of(seed, centre.node(1), centre.node(2)).forEach(Machine::kill);
    seed.wipe();
    seed.start(
        List.of(centre.node(1).control(), centre.node(2).control(), others.getFirst().control()),
        List.of());
    Machine node = centre.build(1).getFirst();

    node.start(
        Stream.concat(others.stream(), Stream.of(seed)).map(Machine::control).toList(), List.of());
    centre.runFor(20);

    assertThat(others.getFirst().node.map().named(node.name)).as("in the other cluster").isNull();
  }

  @Test
  void aNewNodeAndOneThatKnowsOnlyItBothJoin() {
    centre.found(3);
    List<Machine> more = centre.build(2);
    Machine first = more.getFirst();
    Machine second = more.getLast();

    first.start(
        List.of(centre.node(0).control(), centre.node(1).control(), second.control()), List.of());
    second.start(List.of(first.control(), second.control()), List.of());
    centre.runFor(30);

    assertThat(more).allMatch(node -> node.started);
  }

  @Test
  void newNodesThatAreEachOthersSeedsAllJoin() {
    centre.found(3);
    List<Machine> more = centre.build(2);
    Machine first = more.getFirst();
    Machine second = more.getLast();

    first.start(
        List.of(centre.node(0).control(), centre.node(1).control(), second.control()), List.of());
    second.start(List.of(centre.node(0).control(), first.control(), second.control()), List.of());
    centre.runFor(20);

    assertThat(more).allMatch(node -> node.started);
  }

  @Test
  void aDeadSeedThatTheClusterListsKeepsNoNewNodeOut() {
    centre.found(4);
    centre.node(0).kill();
    Machine node = centre.build(1).getFirst();
    node.start();
    centre.runFor(30);

    assertThat(node.started).isTrue();
  }

  @Test
  void twoInitsAtOnceMakeOneCluster() {
    List<Machine> all = centre.build(6);
    all.forEach(Machine::start);
    // Each is near one half, and neither goes on before both have found all nodes empty.
    centre.network.addFilter(
        (from, to, message, release) -> {
          if (!(message instanceof Control.Charter) || !from.host().startsWith("init")) {
            return true;
          }
          boolean isNear = from.host().equals("init-a") == to.host().compareTo("node-3") < 0;
          centre.world.schedule(isNear ? 100_000_000 : 180_000_000, release);
          return false;
        });
    var one = init("init-a", centre.seeds());
    var other = init("init-b", centre.seeds().reversed());

    centre.runFor(20);

    assertThat(all.stream().map(this::clusterOf).distinct()).hasSize(1);
    assertThat(one.isCompletedExceptionally()).isNotEqualTo(other.isCompletedExceptionally());
    centre.awaitHealthy();
  }

  @Test
  void aReplacedMachineThatStartsAgainLeavesItsSuccessorAlone() {
    centre.found(3);
    Machine old = centre.node(2);
    old.kill();
    Machine successor = new Machine(centre, old.name, old.zone);
    successor.host = "elsewhere";
    successor.start();
    centre.awaitHealthy();

    old.start();
    centre.runFor(10);

    assertThat(old.failure).isEqualTo("another process already runs as node-2 at elsewhere:7000");
    assertThat(successor.failure).isNull();
  }

  @Test
  void aReplacedMachineThatStartsAgainWhileCutOffLeavesItsSuccessorAlone() {
    centre.found(3);
    Machine old = centre.node(2);
    old.kill();
    Machine successor = new Machine(centre, old.name, old.zone);
    successor.host = "elsewhere";
    successor.advertised = old.host;
    for (String asker : List.of("node-0", "node-1", old.host, successor.host)) {
      centre.network.misroute(asker, old.host, successor.host);
    }
    successor.start();
    centre.runFor(30);
    assertThat(successor.started).isTrue();

    List<Machine> rest = List.of(centre.node(0), centre.node(1), successor);
    centre.split(List.of(old), rest);
    old.start();
    centre.runFor(10);
    for (Machine other : rest) {
      centre.network.mend(old.host, other.host);
      centre.network.mend(other.host, old.host);
    }
    centre.runFor(30);

    assertThat(successor.failure).isNull();
    assertThat(old.failure).isEqualTo("node-2 has since been started as another process");
  }

  @Test
  void refusalsFromBeforeAnElectionAreNotHeldAgainstANodeThatHasMoved() {
    centre.found(3);
    Machine twin = new Machine(centre, "node-1", "zone-1");
    twin.host = "elsewhere";
    twin.start();

    for (int spell = 0; spell < 4; spell++) {
      centre.runFor(5);
      centre.split(List.of(twin), centre.machines);
      centre.runFor(4);
      centre.network.heal();
    }

    assertThat(twin.failure).isNull();
  }

  /** With the same names as the first, at other addresses. */
  private List<Machine> otherCluster() {
    return otherCluster("node-");
  }

  private List<Machine> otherCluster(String prefix) {
    List<Machine> others = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      others.add(new Machine(centre, prefix + i, "zone-" + i));
      others.getLast().host = "other-" + i;
    }
    List<Endpoint> seeds = others.stream().map(Machine::control).toList();
    others.forEach(machine -> machine.start(seeds, List.of()));
    var _ = init("other-init", seeds);
    centre.world.await(() -> others.stream().allMatch(machine -> machine.started));
    centre.runFor(5);
    return others;
  }

  private List<Endpoint> mostlyStaleSeeds() {
    List<Machine> others = otherCluster("staging-");
    return List.of(centre.node(0).control(), others.get(0).control(), others.get(1).control());
  }

  private List<Endpoint> seedsWith(Machine stale) {
    return Stream.concat(centre.seeds().stream(), Stream.of(stale.control())).toList();
  }

  /** The usual seeds, but not spelled as the nodes advertise them. */
  private List<Endpoint> aliasedSeedsFor(Machine asker) {
    List<Endpoint> seeds = new ArrayList<>();
    for (Endpoint seed : centre.seeds()) {
      centre.network.misroute(asker.host, "alias-" + seed.host(), seed.host());
      seeds.add(new Endpoint("alias-" + seed.host(), seed.port(), seed.lane()));
    }
    return seeds;
  }

  private CompletableFuture<ClusterMap> init(String host, List<Endpoint> nodes) {
    SimLoop loop = centre.world.newLoop();
    return new Founder(loop, centre.network.attach(loop, host))
        .found(nodes, 8, Duration.ofSeconds(5));
  }

  private UUID clusterOf(Machine machine) {
    return machine.node.map().clusterId();
  }
}
