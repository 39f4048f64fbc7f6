package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full store gives a quarter of its partitions away, and meanwhile catches up on the rest. */
class DroppingTest {
  private static final int PARTITIONS = 64;
  private static final int DROPPED = PARTITIONS / 4;

  private StoreRig rig;
  private int keys;

  @AfterEach
  void freeMemory() {
    rig.kill();
  }

  /** A node that restarts or hands over saves many states, and its drops wait behind them. */
  @Test
  void dropsBehindABacklogDoNotJamADiskWithNoFreeByte() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      rig = new StoreRig(seed).open();
      for (int key = 0; key < 30; key++) {
        rig.put(key % 16, "key" + key, value(key, 2000));
        rig.world.runFor(Duration.ofMillis(20));
      }
      rig.disk.capacity(0);
      rig.rest(2);

      int gapNanos = 1 + seed % 4 * 500_000;
      for (int start = 0; start < 3; start++) {
        rig.powerCycle();
        for (int state = 0; state < 300; state++) {
          rig.store.replication().putState(state % 16, value(state, 200));
          if (random.nextInt(8) == 0) {
            rig.store.replication().drop(random.nextInt(4));
          }
          rig.world.runFor(Duration.ofNanos(random.nextInt(gapNanos)));
        }
        rig.world.runFor(Duration.ofMillis(random.nextInt(200)));
      }
      rig.rest(5);

      assertThat(rig.store.trouble()).isIn(Trouble.NONE, Trouble.DISK_FULL);
      rig.kill();
    }
  }

  /** With these seeds the freed space is in a few large files. */
  @ParameterizedTest
  @ValueSource(ints = {11, 18, 23})
  void theFreedSpaceEndsTheShortage(int seed) {
    fill(seed);
    long whenFull = rig.store.stats().values();
    for (int partition = 0; partition < DROPPED; partition++) {
      rig.store.replication().drop(partition);
      rig.rest(1);
      for (int i = 0; i < whenFull / 100 && takesValues(); i++) {
        put(DROPPED + keys % (PARTITIONS - DROPPED), Work.REPAIR);
      }
    }
    rig.rest(120);

    EngineStats stats = rig.store.stats();
    assertThat(stats.diskFull() && stats.values() < whenFull * 0.9)
        .as("seed %d is full with a tenth less data: %s", seed, stats)
        .isFalse();
  }

  private void fill(int seed) {
    keys = 0;
    rig = new StoreRig(seed);
    rig.settings = EngineSettings.defaults(1 << 20, 64 << 20);
    rig.disk.capacity(64 << 20);
    rig.open();
    for (int round = 0; round < 3; round++) {
      while (takesValues()) {
        put(keys % PARTITIONS, Work.FOREGROUND);
        if (keys % 50 == 0) {
          rig.sync();
          rig.world.runFor(Duration.ofMillis(38));
        }
      }
      rig.rest(10);
    }
  }

  private boolean takesValues() {
    return rig.store.room(true, false) == Put.ACCEPTED;
  }

  private void put(int partition, Work work) {
    rig.store.put(partition, rig.item("key" + keys, value(keys, 4000)), work);
    keys++;
  }
}
