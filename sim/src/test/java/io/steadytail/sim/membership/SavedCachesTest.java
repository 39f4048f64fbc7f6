package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.testkit.SimDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedCachesTest {
  private static final String SAVED = "the bytes of both shards' saved caches";
  private static final long FREE_BYTES = 24 << 20;
  private static final int KEYS = 800;

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(2));

  @Test
  void theShardsTogetherSaveNoMoreThanTheDiskHasFree() {
    List<Machine> machines = centre.build(3);
    Machine node = machines.getFirst();
    node.spareLane = true;
    machines.forEach(each -> each.engine = EngineSettings.defaults(2 * FREE_BYTES, FREE_BYTES));
    centre.found(machines);
    var caller = new Caller(centre);
    for (int i = 0; i < KEYS; i++) {
      byte[] key = ("key" + i).getBytes(StandardCharsets.UTF_8);
      caller.<Boolean>call(
          outcome ->
              caller.store.put(key, new byte[50_000], Expiry.NEVER, caller.deadline(), outcome));
    }
    centre.runFor(10);
    readEveryValue(node.node.store(0), 0);
    readEveryValue(node.node.store(1), 1);
    // Folders on one disk report the same free space.
    List<SimDisk> folders = List.of(node.shardDisk, node.spareDisk);
    folders.forEach(folder -> folder.capacity(folder.usedBytes() + FREE_BYTES));
    centre.runFor(5);
    assertThat(centre.status().healthy()).isTrue();

    node.stop();

    assertThat(folders).allSatisfy(folder -> assertThat(savedIn(folder)).isLessThan(FREE_BYTES));
    long saved = folders.stream().mapToLong(SavedCachesTest::savedIn).sum();
    assertThat(saved).as(SAVED).isPositive().isLessThan(FREE_BYTES);
  }

  /** Only values that clients have read are saved. */
  private void readEveryValue(Store store, int partition) {
    for (int round = 0; round < 2; round++) {
      for (Entry entry : store.scan(partition, 0, KEYS).entries()) {
        store.readValue(partition, entry.key(), Work.FOREGROUND, Long.MAX_VALUE, _ -> {});
        centre.world.runFor(Duration.ofMillis(1));
      }
    }
  }

  private static long savedIn(SimDisk folder) {
    return folder.fileNames().contains("cache") ? folder.size("cache") : 0;
  }
}
