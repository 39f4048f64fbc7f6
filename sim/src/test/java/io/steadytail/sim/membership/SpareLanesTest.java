package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store;
import io.steadytail.engine.WritableStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpareLanesTest {
  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(1));

  /** A node's memory is dealt to its lanes before it learns how many shards it joined with. */
  @Test
  void aNodeThatReturnsWithMoreLanesThanShardsHoldsAsManyKeys() {
    assertThat(keysThatFit(centre.node(0), true, 32 << 10))
        .isEqualTo(keysThatFit(centre.node(1), false, 64 << 10));
  }

  private int keysThatFit(Machine machine, boolean spareLane, long indexBytesPerLane) {
    machine.kill();
    machine.spareLane = spareLane;
    machine.engine = machine.engine.withMemory(0, indexBytesPerLane);
    machine.start();
    centre.world.await(() -> machine.started);
    var store = (WritableStore) machine.node.store(0);
    int keys = 0;
    // No replica holds this partition, so none spreads its keys.
    while (store.put(1, tombstone(keys), Work.FOREGROUND) == Store.Put.ACCEPTED) {
      centre.world.runFor(Duration.ofMillis(20));
      keys++;
    }
    assertThat(store.room(true, true)).isEqualTo(Store.Put.INDEX_FULL);
    return keys;
  }

  private static Item tombstone(int key) {
    return Item.tombstone(ByteBuffer.allocate(200).putInt(key).array(), new Version(1, 1, 0));
  }
}
