package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No one zone of three or more is ever needed, whatever the cluster is in the middle of. */
class ZonesTest {
  private final Datacentre centre =
      new Datacentre(1, ClusterSettings.defaults().withPartitions(64));

  @ParameterizedTest
  @CsvSource({"abc,cd", "abcd,abcd"})
  void growthKeepsEveryPartitionInThreeZones(String founders, String newcomers) {
    centre.found(centre.buildIn(founders));
    centre.buildIn(newcomers).forEach(Machine::start);
    centre.await(status -> status.balanced() && status.nodes().size() == centre.machines.size());
    assertEveryMapHadThreeZones();
  }

  @Test
  void replacingOneZoneWhileAnotherGrowsKeepsEveryPartitionInThreeZones() {
    centre.found(centre.buildIn("abc"));
    centre.buildIn("ad").forEach(Machine::start);
    centre.await(status -> status.nodes().size() == 5);
    centre.remove(centre.node(2));
    centre.awaitBalanced();
    assertEveryMapHadThreeZones();
  }

  @Test
  void aMoveIntoACrowdedZoneIsCalledOffWhenAThirdZoneJoins() {
    centre.found(centre.buildIn("abca"));
    Machine late = centre.buildIn("d").getFirst();
    centre.network.addFilter(
        (_, _, message, _) ->
            centre.map().named(late.name) != null
                || !(message instanceof Exchange exchange
                    && exchange.body() instanceof Body.Listing));
    centre.remove(centre.node(2));
    centre.world.await(() -> isAnyPartition(Placement.Phase.COPYING));
    late.start();
    centre.awaitBalanced();
    assertEveryMapHadThreeZones();
  }

  @Test
  void theLastNodeOfTheThirdZoneCanLeave() {
    centre.found(centre.buildIn("abca"));
    centre.remove(centre.node(2));
    assertThat(centre.awaitBalanced().node("node-2").partitions()).isZero();
  }

  @Test
  void aNodeIsNotSafeToStopIfTheRestCouldNotRenewTheirLeases() {
    centre.found(centre.buildIn("abc"));
    Machine idle = centre.buildIn("b").getFirst();
    idle.start();
    centre.world.await(() -> idle.started);
    idle.kill();
    centre.runFor(40);
    assertThat(centre.status().node(idle.name).partitions()).isZero();
    assertThat(centre.<List<String>>command(admin -> admin.objectionsToStopping("node-0")))
        .containsExactly("the nodes that stay up would be too few to renew their leases");
  }

  /** The removed node's seat in the map's group must move too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 3000})
  void losingTheLargestZoneDuringARemovalStrandsNoPartition(int afterMillis) {
    centre.found(centre.buildIn("aaabbc"));
    centre.begin(admin -> admin.remove(List.of("node-4")));
    centre.world.await(() -> isAnyPartition(Placement.Phase.SWAPPED));
    centre.world.runFor(Duration.ofMillis(afterMillis));
    centre.world.await(() -> isAnyPartition(Placement.Phase.SWAPPED));
    centre.world.runFor(Duration.ofMillis(250));
    centre.machines.subList(0, 3).forEach(Machine::kill);
    centre.runFor(60);
    assertThat(centre.status().unavailablePartitions()).isZero();
    assertThat(centre.status().leader()).isNotNull();
  }

  private boolean isAnyPartition(Placement.Phase phase) {
    return centre.map().placements().stream().anyMatch(placement -> placement.phase() == phase);
  }

  private void assertEveryMapHadThreeZones() {
    for (ClusterMap map : centre.everyMap()) {
      for (Placement placement : map.placements()) {
        assertThat(placement.members().stream().map(id -> map.member(id).zone()))
            .as("the zones of %s in map %d", placement, map.version())
            .doesNotHaveDuplicates();
      }
    }
  }
}
