package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.Store.Put;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Two stores of one node. */
class MemoryBudgetTest {

  private static final int EACH_BYTES = 64 << 10;

  private final EngineSettings each = EngineSettings.tiny().withMemory(EACH_BYTES, EACH_BYTES);
  private final MemoryBudget budget = new MemoryBudget(each, 2);
  private final StoreRig busy = open(1);
  private final StoreRig quiet = open(2);

  @Test
  void aStoreTakesKeysUntilTheWholeNodesIndexIsFull() {
    quiet.put(0, "one", value(1, 10));
    quiet.sync();
    for (int key = 0; busy.store.room(true, false) == Put.ACCEPTED; key++) {
      busy.put(1, "key" + key, value(key, 10));
      busy.sync();
    }
    assertThat(busy.store.stats().indexBytes() + quiet.store.stats().indexBytes())
        .isBetween(2L * EACH_BYTES, 2L * EACH_BYTES * 9 / 8);
    assertThat(quiet.store.room(true, false)).isEqualTo(Put.INDEX_FULL);

    busy.store.replication().drop(1);
    busy.rest(5);
    assertThat(quiet.store.room(true, false)).isEqualTo(Put.ACCEPTED);
  }

  @Test
  void theCachesFollowThePartitionsAndNeverExceedTheirSum() {
    fill(busy, 1);
    fill(quiet, 1);
    assertThat(cacheBytes(busy)).isEqualTo(cacheBytes(quiet)).isEqualTo(EACH_BYTES);

    for (int round = 0; round < 4; round++) {
      fill(busy, 3);
      assertThat(cacheBytes(busy) + cacheBytes(quiet)).isLessThanOrEqualTo(2 * EACH_BYTES);
      fill(quiet, 1);
    }
    assertThat(cacheBytes(busy)).isGreaterThan(cacheBytes(quiet) * 5 / 2);
  }

  /** The clock's hand may be anywhere in the slab that goes. */
  @Test
  void aCacheThatShrinksAndGrowsGivesOnlyTheLatestValues() {
    var random = new SplittableRandom(1);
    var latest = new TreeMap<String, byte[]>();
    for (int round = 0; round < 60; round++) {
      int others = random.nextInt(8);
      budget.countPartition(others);
      for (int i = random.nextInt(400); i > 0; i--) {
        String key = "key" + random.nextInt(300);
        latest.put(key, value(random.nextLong(), random.nextInt(600)));
        busy.put(0, key, latest.get(key));
      }
      busy.rest(2);
      // The second read earns a value its place in the ring that is resized.
      latest.forEach(
          (key, value) ->
              assertThat(busy.read(0, key)).isEqualTo(value).isEqualTo(busy.read(0, key)));
      budget.countPartition(-others);
    }
    assertThat(busy.store.stats().cacheHits()).isGreaterThan(1000);
  }

  private static void fill(StoreRig rig, int partitions) {
    for (int key = 0; key < 300; key++) {
      rig.put(key % partitions, "key" + key, value(key, 480));
    }
    rig.rest(2);
  }

  private static long cacheBytes(StoreRig rig) {
    return rig.store.stats().cacheBytes();
  }

  private StoreRig open(long seed) {
    var rig = new StoreRig(seed);
    rig.settings = each;
    rig.memory = () -> budget;
    return rig.open();
  }
}
