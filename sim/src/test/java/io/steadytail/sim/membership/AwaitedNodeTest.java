package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.Provenance;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader removes a dead node that keys wait for, if that loses nothing. */
class AwaitedNodeTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  @Test
  void aDeathDuringAPeersRebootEndsByItself() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    CheckedLoad load = new CheckedLoad(centre);
    Machine dead = dieDuringAReboot(centre);

    centre.runFor(140);

    assertThat(centre.status().unavailablePartitions()).isZero();
    assertThat(removed(centre)).containsExactly(dead.name);
    load.finish();
  }

  /** The witness of each seal is in another zone, so nobody need even be removed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDeathWhileAnotherZoneIsUpgradedStopsNoKeyOnceThatIsBack(int seed) {
    Datacentre centre = Datacentre.of(seed, 6, SMALL);
    Machine dead = centre.node(0);
    List<Machine> zone = List.of(centre.node(1), centre.node(4));
    AtomicInteger left = new AtomicInteger();
    zone.forEach(machine -> machine.node.leave(left::incrementAndGet));
    centre.world.await(() -> left.get() == zone.size());
    zone.forEach(Machine::kill);
    centre.runFor(1);
    dead.kill();
    centre.runFor(3);

    zone.forEach(Machine::start);
    centre.runFor(140);

    assertThat(centre.status().unavailablePartitions()).isZero();
  }

  @Test
  void aNodeThatIsBackWithinTwoMinutesIsKept() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    Machine dead = dieDuringAReboot(centre);
    centre.runFor(100);

    dead.start();
    centre.runFor(30);

    assertThat(centre.status().healthy()).isTrue();
    assertThat(removed(centre)).isEmpty();
  }

  @Test
  void aNodeThatNoKeyWaitsForIsKept() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    centre.node(0).kill();

    centre.runFor(140);

    assertThat(removed(centre)).isEmpty();
  }

  @Test
  void aNodeIsKeptIfOnlyItCanShowThatTheOthersAreNoSnapshots() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    cutThePowerAndLoseOne(centre, Provenance.OWN);

    centre.runFor(140);

    assertThat(removed(centre)).isEmpty();
  }

  @Test
  void aPowerCutThatKillsAMachineEndsByItselfIfSnapshotsAreRuledOut() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    CheckedLoad load = new CheckedLoad(centre);
    cutThePowerAndLoseOne(centre, Provenance.CURRENT);

    centre.runFor(160);

    assertThat(centre.status().unavailablePartitions()).isZero();
    assertThat(removed(centre)).containsExactly(centre.node(0).name);
    load.finish();
  }

  /** Two nodes can be a majority there, so no bar would stop the dead one and a snapshot. */
  @Test
  void aNodeIsKeptAmongFourInThreeZones() {
    Datacentre centre = Datacentre.of(1, 4, SMALL);
    dieDuringAReboot(centre);

    centre.runFor(140);

    assertThat(removed(centre)).isEmpty();
  }

  private static Machine dieDuringAReboot(Datacentre centre) {
    List<Machine> members = centre.membersOf(0);
    members.get(0).kill();
    centre.runFor(12);
    members.get(1).kill();
    centre.runFor(3);
    members.get(0).start();
    centre.runFor(10);
    assertThat(centre.status().unavailablePartitions()).isPositive();
    return members.get(1);
  }

  private static void cutThePowerAndLoseOne(Datacentre centre, Provenance files) {
    centre.running().forEach(Machine::kill);
    for (Machine machine : centre.allBut(centre.node(0))) {
      machine.files = files;
      machine.start();
    }
  }

  private static List<String> removed(Datacentre centre) {
    return centre.map().members().values().stream()
        .filter(member -> member.status() == Member.Status.REMOVED)
        .map(Member::name)
        .toList();
  }
}
