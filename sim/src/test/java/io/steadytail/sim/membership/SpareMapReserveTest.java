package io.steadytail.sim.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.map.MapHeader;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A spare map that 0.4.0 wrote gets its reserve while there is room (R13). */
class SpareMapReserveTest {
  @Test
  void aRemovalIsSettledOnDisksThatFilledAfterTheUpgrade() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(16));
    centre.grow(1);
    centre.awaitBalanced();
    centre.runFor(5);
    for (Machine node : centre.machines) {
      node.kill();
      byte[] file = requireNonNull(node.shardDisk.snapshot().files().get(SpareMap.FILE));
      // One copy is left. Its header of 12 bytes ends with the length.
      int oneCopy = Math.ceilDiv(12 + ByteBuffer.wrap(file).getInt(8), 4096) * 4096;
      node.shardDisk.truncate(SpareMap.FILE, oneCopy);
      node.start();
      centre.runFor(1);
      assertThat(node.shardDisk.size(SpareMap.FILE)).isGreaterThan(2L * oneCopy);
      centre.awaitHealthy();
    }
    centre.machines.forEach(node -> node.shardDisk.capacity(0));

    centre.node(3).kill();
    centre.remove(centre.node(3));
    centre.runFor(30);

    assertThat(centre.node(0).node.map().header().margin()).isEqualTo(MapHeader.SETTLED);
  }
}
