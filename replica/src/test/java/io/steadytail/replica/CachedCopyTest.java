package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import java.util.List;
import org.junit.jupiter.api.Test;

class CachedCopyTest {
  private static final int KEYS = 10;
  private static final String VALUE = "v".repeat(300);

  private final Rig rig = new Rig(2);

  @Test
  void aValueThatEitherPeerHasCachedIsCopiedWithoutADiskRead() {
    rig.c.crash();
    List<Rig.Host> peers = List.of(rig.a, rig.b);
    for (int key = 0; key < KEYS; key++) {
      Item item = item("key" + key, 1, VALUE);
      peers.forEach(host -> host.write(item));
    }
    rig.idle();
    for (Rig.Host host : peers) {
      host.crash();
      host.start();
      rig.awaitWhole(host);
    }
    for (int key = 0; key < KEYS; key++) {
      Item item = item("key" + key, 1, VALUE);
      peers
          .get(key / 3 % 2)
          .store
          .readValue(
              rig.partitionOf(item), item.key(), Work.FOREGROUND, Long.MAX_VALUE / 2, _ -> {});
    }
    rig.idle();
    long before = diskReads();
    rig.c.start();
    rig.awaitWhole(rig.c);

    assertThat(rig.c.status().values()).isEqualTo(KEYS);
    assertThat(diskReads()).isEqualTo(before).isPositive();
  }

  private long diskReads() {
    return rig.a.store.stats().valueDiskReads() + rig.b.store.stats().valueDiskReads();
  }
}
