package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.PartedMaps;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.Provenance;
import io.steadytail.testkit.SimDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes go on from older folders at new addresses. A fourth had joined since (R11). */
class RestoredElsewhereTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatTheFoldersLackEndsAndIsNotListed(boolean hasMovedToo) {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
    List<Machine> restored = List.copyOf(centre.machines);
    List<SimDisk> disks =
        restored.stream().flatMap(it -> List.of(it.controlDisk, it.shardDisk).stream()).toList();
    List<SimDisk.Snapshot> copies = disks.stream().map(SimDisk::snapshot).toList();
    centre.grow(1);
    centre.awaitHealthy();
    Machine late = centre.node(3);
    centre.machines.forEach(Machine::kill);
    centre.mayFork = true;
    for (int i = 0; i < disks.size(); i++) {
      disks.get(i).rollBack(copies.get(i));
    }
    restored.forEach(node -> node.host = "new-" + node.name);
    restored.forEach(node -> node.files = Provenance.FORCED);
    List<Endpoint> seeds = restored.stream().map(Machine::control).toList();
    restored.forEach(node -> node.start(seeds, List.of()));
    centre.runFor(60);

    late.host = hasMovedToo ? "new-" + late.name : late.host;
    late.start(seeds, List.of());
    centre.runFor(20);

    assertThat(late.failure).isEqualTo(PartedMaps.leftBehindMessage(late.name));
    assertThat(restored).allMatch(Machine::hasLease);
    ClusterMap map = restored.getFirst().node.map();
    assertThat(map.members().values()).extracting(Member::name).doesNotContain(late.name);
  }
}
