package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty disk is filled with many small values. */
class RebuildTest {
  private static final int KEYS = 20_000;

  private Rig rig;

  private void fillTwoAndWipeTheThird() {
    rig.c.crash();
    for (int key = 0; key < KEYS; key++) {
      Item item = item("key" + key, 1, "v" + key);
      for (Rig.Host host : List.of(rig.a, rig.b)) {
        assertThat(host.store.put(rig.partitionOf(item), item, Work.REPAIR))
            .isEqualTo(Store.Put.ACCEPTED);
      }
      if (key % 200 == 199) {
        long stored = key + 1L;
        rig.await(() -> rig.a.status().values() == stored && rig.b.status().values() == stored);
      }
    }
    rig.idle();
    rig.c.disk.wipe();
  }

  /** Many partitions go in a convoy. One alone is fetched. */
  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void sourcesReadManyValuesAtOnce(int partitions) {
    rig = new Rig(partitions, 256);
    fillTwoAndWipeTheThird();
    rebuild();
    assertThat(rig.a.store.stats().valueDiskReads() + rig.b.store.stats().valueDiskReads())
        .isLessThan(KEYS / 10);
  }

  private void rebuild() {
    rig.c.start();
    rig.awaitWhole(rig.c);
    assertThat(rig.c.status().values()).isEqualTo(KEYS);
    for (int key = 0; key < KEYS; key += 97) {
      assertThat(rig.c.value("key" + key)).isEqualTo("v" + key);
    }
  }
}
