package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fills the disk. Deletes come one at a time, so each costs the log a block. */
class FullDiskTest {
  private static final int KEYS = 6000;

  @ParameterizedTest
  @CsvSource({"20, false", "200, false", "1000, false", "20, true", "200, true", "1000, true"})
  void withNoFreeByteReadsDeletesAndRestartsGoOn(int valueBytes, boolean takesWhatIsFreed) {
    var rig = new StoreRig(valueBytes);
    rig.settings = EngineSettings.defaults(1 << 20, 16 << 20);
    rig.open();
    saveStates(rig);
    for (int key = 0; key < KEYS; key++) {
      rig.put(key % 4, "key" + key, value(key, valueBytes));
      rig.sync();
    }
    rig.rest(10);
    rig.disk.capacity(takesWhatIsFreed ? 0 : rig.disk.usedBytes());
    rig.rest(2);
    int ballast = 0;
    while (rig.store.room(true, false) != Store.Put.DISK_FULL) {
      rig.put(0, "ballast" + ballast++, value(1, 1000));
      rig.sync();
    }

    for (int i = 0; i < KEYS; i++) {
      int key = i * 7 % KEYS;
      assertThat(rig.read(key % 4, "key" + key)).isEqualTo(value(key, valueBytes));
      rig.put(key % 4, "key" + key, null);
      rig.store.replication().putState(key % 4, value(i, 100));
      if (i % 100 == 99 && rig.store.replication().roomToPurge(50) > 0) {
        rig.store.replication().purgeTombstones(key % 4, Long.MAX_VALUE, 50);
      }
      if (i % 400 == 0) {
        saveStates(rig);
      }
      rig.sync();
      if (i % 2500 == 250) {
        rig.powerCycle();
      }
    }

    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    assertThat(rig.store.stats().values()).isEqualTo(ballast);
    rig.disk.heal();
    rig.rest(10);
    rig.put(0, "after", bytes("v"));
    rig.sync();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void largeValuesThatArriveAsTheDiskFillsDoNotBlockDeletes(int seed) {
    var rig = new StoreRig(seed);
    rig.settings = EngineSettings.defaults(1 << 20, 16 << 20);
    rig.open();
    for (int key = 0; key < 3000; key++) {
      rig.put(0, "key" + key, value(key, 1000));
      rig.sync();
    }
    byte[] large = value(0, seed % 2 == 0 ? 4 << 20 : 200_000);
    int[] unanswered = {0};
    for (int i = 0; i < 30; i++) {
      if (i >= 2 * seed && i % 3 == 0) {
        rig.disk.capacity(rig.disk.usedBytes());
      }
      Item item = rig.item("large" + i % 4, large);
      Runnable put =
          () -> {
            unanswered[0]--;
            rig.store.put(1, item, Work.FOREGROUND);
          };
      if (rig.store.writeAhead(List.of(item), Work.FOREGROUND, put)) {
        unanswered[0]++;
      }
      rig.world.runFor(Duration.ofMillis(seed * 10L));
    }
    rig.rest(10);

    assertThat(unanswered[0]).isZero();
    assertThat(rig.store.trouble().stopsLog()).isFalse();
    for (int key = 0; key < 3000; key++) {
      rig.put(0, "key" + key * 7 % 3000, null);
      rig.sync();
    }
  }

  /** As a shard of a small cluster does at each start and in each era. */
  private static void saveStates(StoreRig rig) {
    for (int partition = 0; partition < 1024; partition++) {
      rig.store.replication().putState(partition, value(partition, 350));
    }
  }
}
