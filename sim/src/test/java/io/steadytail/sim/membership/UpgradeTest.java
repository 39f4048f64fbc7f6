package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.admin.Upgrade.Finished;
import io.steadytail.cluster.wire.Control;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.server.node.Node;
import io.steadytail.sim.cluster.Releases;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Rolling upgrades, between this release and one that stands in for the next. */
class UpgradeTest {
  private static final VersionRange OLD = Releases.PRESENT;
  private static final VersionRange NEW = Releases.NEXT;
  private static final int BEFORE = ClusterVersion.NEWEST;
  private static final int AFTER = BEFORE + 1;

  private Datacentre centre;

  @Test
  void zonesGoForwardBackAndForwardAgainUnderLoadAndOlderClientsOutlastTheFinish() {
    centre = Datacentre.of(6);
    CheckedLoad load = new CheckedLoad(centre);
    assertThat(finish()).isEqualTo(new Finished(BEFORE, BEFORE));
    assertThat(centre.status().warnings()).isEmpty();

    for (VersionRange release : List.of(NEW, OLD, NEW)) {
      for (int zone = 0; zone < 3; zone++) {
        String name = "zone-" + zone;
        assertThat(objectionsToStoppingZone(name)).isEmpty();
        centre.machines.stream().filter(m -> m.zone.equals(name)).forEach(m -> restart(m, release));
        centre.awaitHealthy();
        assertThat(centre.status().clusterVersion()).isEqualTo(BEFORE);
      }
    }
    assertThat(advice()).contains("run: steadytail upgrade finish", "can go back");
    assertThat(finish()).isEqualTo(new Finished(BEFORE, AFTER));
    centre.runFor(5);

    assertThat(centre.awaitHealthy().warnings()).isEmpty();
    assertThat(centre.machines).allMatch(m -> m.node.map().clusterVersion() == AFTER);
    assertThat(load.takeFailures()).isEmpty();
    load.finish();
  }

  @Test
  void finishingIsRefusedWhileANodeIsOlderOrSilentAndThenAllCanStillGoBack() {
    centre = Datacentre.of(3);
    Machine last = centre.node(2);
    upgrade(centre.allBut(last));
    assertThat(advice()).contains("upgrade node-2, and then");
    assertThatThrownBy(this::finish).hasMessageContaining("upgrade node-2 first");

    upgrade(List.of(last));
    last.kill();
    assertThat(advice()).contains("start node-2 on the new release");
    assertThatThrownBy(this::finish).hasMessageContaining("no answer from node-2");

    centre.machines.forEach(machine -> restart(machine, OLD));
    assertThat(centre.awaitHealthy().clusterVersion()).isEqualTo(BEFORE);
  }

  @Test
  void aNodeThatGoesBackJustAfterTheCheckStopsTheRise() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    Machine fickle = centre.allBut(centre.leader()).getFirst();
    Machine slow = centre.leader();
    Node before = fickle.node;
    AtomicBoolean wentBack = new AtomicBoolean();
    centre.network.addFilter(
        (from, _, message, _) -> {
          if (!(message instanceof Control.Report)) {
            return true;
          } else if (from.host().equals(fickle.host) && !wentBack.getAndSet(true)) {
            centre.world.schedule(10_000_000, () -> restart(fickle, OLD));
          }
          // The check ends only once that node answers again, on the older release.
          return !from.host().equals(slow.host) || (fickle.started && fickle.node != before);
        });

    assertThatThrownBy(() -> centre.command(AdminClient::finishUpgrade))
        .hasMessageContaining(fickle.name + " did not confirm");
    assertThat(centre.awaitHealthy().clusterVersion()).isEqualTo(BEFORE);
    assertThat(advice()).contains("upgrade " + fickle.name, "don't go back");
  }

  @Test
  void noNodeCanGoBackWhileARiseIsOnItsWay() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    Control.Raise late = holdBackRise();
    Machine fickle = centre.allBut(centre.leader()).getFirst();

    restart(fickle, OLD);
    centre.runFor(2);
    assertThat(fickle.failure).contains("this folder is at cluster version", "no way back");

    upgrade(List.of(fickle));
    centre.tellAll(late);
    centre.await(status -> status.healthy() && status.clusterVersion() == AFTER);
  }

  @Test
  void anOlderNodeThatJoinsWhileARiseIsOnItsWayStopsIt() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    Control.Raise late = holdBackRise();
    Machine newcomer = centre.build(1).getFirst();
    newcomer.start();
    centre.world.await(() -> newcomer.started);

    centre.tellAll(late);
    centre.runFor(5);
    assertThat(newcomer.failure).isNull();
    assertThat(centre.status().clusterVersion()).isEqualTo(BEFORE);
  }

  @Test
  void afterTheFinishAnOlderNewcomerIsRefusedBeforeTheMapNamesIt() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    finish();
    Machine newcomer = centre.build(1).getFirst();
    newcomer.start();
    centre.runFor(5);

    assertThat(newcomer.failure).contains("this node's release is too old");
    assertThat(centre.map().named(newcomer.name)).isNull();
  }

  @Test
  void aReleaseThatSkipsAFinishIsRefusedAndLeavesTheFolderAsItWas() {
    centre = Datacentre.of(3);
    Machine hasty = centre.node(2);
    restart(hasty, new VersionRange(AFTER, AFTER + 1));
    centre.runFor(5);
    assertThat(hasty.failure).contains("run 'steadytail upgrade finish' first");

    restart(hasty, OLD);
    centre.awaitHealthy();
  }

  @Test
  void aNodeThatLostItsPledgeWithItsDiskCountsAsDownAndEndsOnceItHearsOfTheRise() {
    centre = Datacentre.of(3);
    List<SimDisk.Snapshot> copies =
        centre.machines.stream().map(machine -> machine.controlDisk.snapshot()).toList();
    upgrade(centre.machines);
    Control.Raise late = holdBackRise();
    Machine restored = centre.allBut(centre.leader()).getFirst();
    restored.kill();
    restored.controlDisk.rollBack(copies.get(centre.machines.indexOf(restored)));
    restart(restored, OLD);
    centre.awaitHealthy();

    SimNetwork.Filter noMap =
        (_, to, message, _) ->
            !(to.host().equals(restored.host)
                && (message instanceof MapDelta
                    || message instanceof Control.Envelope
                    || message instanceof Control.Invite));
    centre.network.addFilter(noMap);
    centre.tellAll(late);
    centre.runFor(10);
    assertThat(restored.failure).isNull();
    for (Machine peer : centre.allBut(restored)) {
      assertThat(peer.node.map().clusterVersion()).isEqualTo(AFTER);
      assertThat(peer.node.replicas(0).status().contact().unreached()).contains(restored.node.id());
    }

    centre.network.removeFilter(noMap);
    centre.runFor(5);
    assertThat(restored.failure).contains("the cluster is at cluster version " + AFTER);
    upgrade(List.of(restored));
  }

  @Test
  void aRiseThatAForkHasLostComesBackFromOneNodeThatSawIt() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    Machine witness = centre.node(2);
    List<Machine> forgetful = centre.allBut(witness);
    List<SimDisk.Snapshot> copies = forgetful.stream().map(m -> m.controlDisk.snapshot()).toList();
    finish();
    centre.runFor(2);

    long witnessed = witness.mapVersion();
    centre.mayFork = true;
    centre.machines.forEach(Machine::kill);
    for (int i = 0; i < copies.size(); i++) {
      forgetful.get(i).controlDisk.rollBack(copies.get(i));
      forgetful.get(i).start();
    }
    Machine newcomer = centre.build(1).getFirst();
    restart(newcomer, NEW);
    centre.await(status -> status.mapVersion() > witnessed && newcomer.started);
    assertThat(centre.status().clusterVersion()).isEqualTo(BEFORE);

    witness.start();
    centre.await(status -> status.healthy() && status.clusterVersion() == AFTER);
  }

  @Test
  void aRebuiltMapKeepsItsVersion() {
    centre = Datacentre.of(3);
    upgrade(centre.machines);
    finish();
    centre.runFor(2);
    centre.network.addFilter(
        (_, _, message, _) ->
            !(message instanceof Control.Envelope) || Generation.of(centre.map().version()) > 0);

    centre.world.await(() -> Generation.of(centre.map().version()) > 0);
    assertThat(centre.map().clusterVersion()).isEqualTo(AFTER);
  }

  @Test
  void aClusterIsFoundedAtTheNewestVersionThatAllItsFoundersHave() {
    for (VersionRange last : List.of(OLD, NEW)) {
      centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(4));
      centre.network.useCodecs(Node.codecs());
      centre.network.setVersions("node-0", NEW);
      centre.network.setVersions("node-1", NEW);
      centre.network.setVersions("node-2", last);
      assertThat(centre.found(3).status().clusterVersion()).isEqualTo(last.newest());
    }
  }

  @Test
  void aZoneIsNotSafeToStopWhileANodeOfAnotherIsDown() {
    centre = Datacentre.of(6);
    centre.node(1).kill();
    assertThat(objectionsToStoppingZone("zone-0"))
        .anyMatch(why -> why.startsWith("node-1 doesn't"));
    assertThat(objectionsToStoppingZone("zone-1")).isEmpty();
    assertThatThrownBy(() -> objectionsToStoppingZone("zone-9")).hasMessageContaining("zone-9");
  }

  @Test
  void aZoneThatHoldsTwoCopiesIsNotSafeToStopThoughEachOfItsNodesIs() {
    centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(4));
    centre.zones = 2;
    centre.found(3);
    assertThat(centre.<List<String>>command(admin -> admin.objectionsToStopping("node-0")))
        .isEmpty();
    assertThat(objectionsToStoppingZone("zone-0"))
        .contains("node-0 and node-2 hold the same data (4 partitions)");
  }

  /** Tries to finish, and returns the request that follows the pledges, which does not arrive. */
  private Control.Raise holdBackRise() {
    List<Control.Raise> held = new ArrayList<>();
    SimNetwork.Filter filter =
        (_, _, message, _) -> !(message instanceof Control.Raise raise && held.add(raise));
    centre.network.addFilter(filter);
    assertThatThrownBy(this::finish).hasMessageContaining("has not raised the version");
    centre.network.removeFilter(filter);
    return held.getFirst();
  }

  private void upgrade(List<Machine> machines) {
    for (Machine machine : machines) {
      restart(machine, NEW);
      centre.await(status -> status.healthy() && status.leader() != null);
    }
  }

  private void restart(Machine machine, VersionRange release) {
    machine.kill();
    centre.network.setVersions(machine.host, release);
    machine.start();
  }

  private Finished finish() {
    centre.leader();
    return centre.command(AdminClient::finishUpgrade);
  }

  private String advice() {
    return centre.status().warnings().stream().map(Problem::remedy).toList().toString();
  }

  private List<String> objectionsToStoppingZone(String zone) {
    return centre.command(admin -> admin.objectionsToStoppingZone(zone));
  }
}
