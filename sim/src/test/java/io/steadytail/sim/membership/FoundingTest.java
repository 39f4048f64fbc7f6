package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.join.FirstCatchUp;
import io.steadytail.cluster.join.Founder;
import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Describe;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How a cluster is created, and how a node knows whose folder it has. */
class FoundingTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  @Test
  void emptyDisksAloneNeverMakeACluster() {
    Datacentre centre = new Datacentre(1, SMALL);
    centre.build(3).forEach(Machine::start);
    centre.runFor(60);
    assertThatThrownBy(centre::status).hasMessageContaining("'init' has not created it");

    init(centre, centre.seeds());
    centre.awaitHealthy();
  }

  @Test
  void aNodeMayDieAsSoonAsInitHasEnded() {
    Datacentre centre = new Datacentre(1, SMALL);
    centre.build(3).forEach(Machine::start);
    ClusterMap first = init(centre, centre.seeds());
    SimLoop loop = centre.world.newLoop();
    var ended = new FirstCatchUp(loop, centre.network.attach(loop, "init")).await(first);
    centre.world.await(ended::isDone);

    centre.node(2).kill();
    centre.runFor(10);

    assertThat(ended).isCompleted();
    assertThat(centre.status().unavailablePartitions()).isZero();
  }

  @Test
  void orBeforeItHasHeardOfTheCluster() {
    Datacentre centre = new Datacentre(1, SMALL);
    List<Machine> founders = centre.build(3);
    centre.network.addFilter(
        (_, to, message, _) -> !(message instanceof Charter && to.host().equals("node-2")));
    centre.node(0).start(centre.seeds(), centre.seeds());
    founders.subList(1, 3).forEach(Machine::start);
    centre.world.await(() -> centre.node(1).started);

    centre.node(2).kill();
    centre.runFor(10);

    assertThat(centre.status().unavailablePartitions()).isZero();
  }

  @Test
  void initRefusesFewerThanThreeNodesAndAnExistingCluster() {
    Datacentre centre = Datacentre.of(3);
    assertThatThrownBy(() -> init(centre, centre.seeds().subList(0, 2)))
        .hasMessageContaining("at least three");
    assertThatThrownBy(() -> init(centre, centre.seeds())).hasMessageContaining("already in");
  }

  @Test
  void foundersThatHearFromASeedFirstStillHaveGoodDisks() {
    Datacentre centre = new Datacentre(1, SMALL);
    centre.network.addFilter(
        (from, to, message, _) ->
            !(message instanceof Charter
                && from.host().equals("init")
                && !to.host().equals("node-0")));
    centre.build(3).forEach(Machine::start);
    assertThatThrownBy(() -> init(centre, centre.seeds())).hasMessageContaining("no confirmation");
    centre.awaitHealthy();
  }

  @Test
  void initOutlastsALinkThatBreaksJustAsItCreatesTheCluster() {
    Datacentre centre = new Datacentre(1, SMALL);
    List<Message> lost = new ArrayList<>();
    centre.network.addFilter(
        (_, to, message, _) -> {
          if (message instanceof Charter && to.host().equals("node-2") && lost.isEmpty()) {
            lost.add(message);
            centre.world.schedule(50_000_000, () -> centre.network.reset("node-2"));
            return false;
          }
          return true;
        });
    centre.build(3).forEach(Machine::start);
    init(centre, centre.seeds());
    assertThat(lost).hasSize(1);
    centre.awaitHealthy();
  }

  @Test
  void initWaitsForASlowNodeToConfirmAsLongAsForItToStart() {
    Datacentre centre = new Datacentre(1, SMALL);
    SimLoop loop = centre.world.newLoop();
    long slowUntil = loop.nowNanos() + Duration.ofSeconds(20).toNanos();
    centre.network.addFilter(
        (from, to, message, _) ->
            !(message instanceof Description answer
                && answer.clusterId() != null
                && from.host().equals("node-2")
                && to.host().equals("init")
                && loop.nowNanos() - slowUntil < 0));
    centre.build(3).forEach(Machine::start);

    CompletableFuture<ClusterMap> map =
        new Founder(loop, centre.network.attach(loop, "init"))
            .found(centre.seeds(), 8, Duration.ofSeconds(30));
    centre.world.await(map::isDone);

    assertThat(map.join().members()).hasSize(3);
    assertThat(loop.nowNanos() - slowUntil).isPositive();
  }

  @Test
  void aLateCharterDoesNotMakeWipedDisksGood() {
    Datacentre centre = new Datacentre(1, SMALL);
    List<Charter> charters = new ArrayList<>();
    centre.network.addFilter(
        (_, _, message, _) -> !(message instanceof Charter charter) || charters.add(charter));
    centre.found(3);
    Charter first = charters.getFirst();
    centre.machines.forEach(Machine::kill);
    for (Machine machine : centre.machines) {
      machine.wipe();
      machine.start();
    }
    centre.runFor(1);
    centre.tellAll(first);
    centre.runFor(10);

    ClusterStatus status = centre.status();
    assertThat(status.unavailablePartitions()).isEqualTo(8);
    assertThat(status.problems().getFirst().remedy()).contains("accept-loss");
  }

  @Test
  void aWipedNodeFindsItsIdAndIsRebuilt() {
    Datacentre centre = Datacentre.of(3);
    CheckedLoad load = new CheckedLoad(centre);
    for (Machine machine : centre.machines) {
      int id = machine.node.id();
      machine.kill();
      machine.wipe();
      machine.start();
      centre.awaitHealthy();
      assertThat(machine.node.id()).isEqualTo(id);
    }
    assertThat(load.takeFailures()).isEmpty();
    load.finish();
    centre.grow(1);
  }

  @Test
  void damagedOrMissingControlFilesHeal() {
    Datacentre centre = Datacentre.of(3);
    for (int round = 0; round < 18; round++) {
      Machine machine = centre.node(round % 3);
      machine.kill();
      machine.controlDisk.damageSomething();
      machine.start();
      centre.awaitBalanced();
    }
    centre.grow(1);
  }

  /** Damage at random mostly hits that file's padding. */
  @Test
  void soDoesASeatWhoseStateIsDamaged() {
    Datacentre centre = Datacentre.of(3);
    for (Machine machine : centre.machines) {
      machine.kill();
      machine.controlDisk.flipBit("raft", 1000);
      machine.controlDisk.flipBit("raft", machine.controlDisk.size("raft") / 2 * 8 + 1000);
      machine.start();
      centre.runFor(10);
      assertThat(centre.seated()).hasSize(3);
    }
    centre.grow(1);
  }

  @Test
  void aFolderOfAnotherNodeOrClusterIsRefused() {
    Datacentre centre = Datacentre.of(3);
    Machine machine = centre.node(0);
    machine.kill();
    centre.node(1).kill();
    SimDisk own = machine.controlDisk;

    machine.controlDisk = centre.node(1).controlDisk;
    machine.start();
    centre.runFor(2);
    assertThat(machine.failure).isEqualTo("this folder belongs to node-1, not to node-0");

    centre.node(1).start();
    Datacentre other = Datacentre.of(2, 3, SMALL);
    other.node(0).kill();
    machine.controlDisk = other.node(0).controlDisk;
    machine.start();
    centre.runFor(2);
    assertThat(machine.failure).startsWith("this folder belongs to another cluster");

    machine.controlDisk = own;
    machine.start();
    centre.awaitHealthy();
  }

  @Test
  void aFolderFromElsewhereIsRefusedEvenIfItsSeedsStartAfterIt() {
    Datacentre other = Datacentre.of(2, 3, SMALL);
    Machine stranger = other.node(0);
    stranger.kill();
    stranger.host = "elsewhere";
    stranger.start();
    other.awaitHealthy();
    stranger.kill();

    Datacentre centre = Datacentre.of(3);
    centre.machines.forEach(Machine::kill);
    centre.node(0).controlDisk = stranger.controlDisk;
    centre.node(0).start();
    centre.runFor(5);
    centre.node(1).start();
    centre.node(2).start();
    centre.runFor(5);

    assertThat(centre.node(0).failure).startsWith("this folder belongs to another cluster");
    assertThat(centre.node(1).started).isTrue();
    assertThat(centre.node(2).started).isTrue();
  }

  @Test
  void aFolderMadeAtTheSameAddressIsRefusedOnceItsSeedsStart() {
    Datacentre other = Datacentre.of(2, 3, SMALL);
    other.node(0).kill();
    Datacentre centre = Datacentre.of(3);
    centre.machines.forEach(Machine::kill);
    centre.node(0).controlDisk = other.node(0).controlDisk;
    centre.node(0).shardDisk = other.node(0).shardDisk;
    // As real links do, once both ends know their cluster.
    centre.network.addFilter(
        (from, to, message, _) ->
            from.host().equals("node-0") == to.host().equals("node-0")
                || message instanceof Describe
                || message instanceof Description);
    centre.node(0).start();
    centre.runFor(5);
    assertThat(centre.node(0).started).isTrue();

    centre.node(1).start();
    centre.node(2).start();
    centre.runFor(5);
    assertThat(centre.node(0).failure).startsWith("this folder belongs to another cluster");
    assertThat(centre.running()).containsExactly(centre.node(1), centre.node(2));
  }

  @Test
  void aNodeMayChangeItsAddressButNotTakeARunningNodesName() {
    Datacentre centre = Datacentre.of(3);
    Machine twin = new Machine(centre, "node-1", "zone-1");
    twin.host = "elsewhere";
    twin.start();
    centre.runFor(30);
    assertThat(twin.failure).contains("already has node-1 at node-1:7000");

    centre.node(1).kill();
    centre.node(1).host = "elsewhere";
    centre.node(1).start();
    assertThat(centre.awaitHealthy().node("node-1").address()).isEqualTo("elsewhere:7000");
  }

  private static ClusterMap init(Datacentre centre, List<Endpoint> nodes) {
    SimLoop loop = centre.world.newLoop();
    CompletableFuture<ClusterMap> map =
        new Founder(loop, centre.network.attach(loop, "init"))
            .found(nodes, 8, Duration.ofSeconds(5));
    centre.world.await(map::isDone);
    return map.join();
  }
}
