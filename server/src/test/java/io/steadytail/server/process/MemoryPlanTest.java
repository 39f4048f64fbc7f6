package io.steadytail.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.redis.script.WorkerMemory;
import io.steadytail.testkit.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MemoryPlanTest {
  private static final long GIB = 1L << 30;

  @Test
  void settingsThatFitAreKept() throws IOException {
    var kubernetes = new MemoryPlan(2 * GIB, GIB);
    assertThat(kubernetes.fittedTo(6 * GIB, GIB / 2, 1)).isEqualTo(kubernetes);
  }

  @Test
  void theCacheGivesWayBeforeTheIndex() throws IOException {
    MemoryPlan plan = new MemoryPlan(500 * GIB, 2 * GIB).fittedTo(16 * GIB, GIB, 1);
    assertThat(plan.indexBytes()).isEqualTo(2 * GIB);
    assertThat(plan.cacheBytes()).isBetween(10 * GIB, 11 * GIB);
  }

  @Test
  void theCacheLeavesRoomForAFloodOnEveryLoopAndTheIndexKeepsItsSize() throws IOException {
    for (int shards : new int[] {1, 4, 16}) {
      MemoryPlan plan = new MemoryPlan(64 * GIB, 2 * GIB).fittedTo(16 * GIB, 2 * GIB, shards);
      long others =
          2 * GIB + (192 << 20) + WorkerMemory.MOST_BYTES + MemoryPlan.slackBytes(16 * GIB);
      long flood = shards * ((96L + 160) << 20);

      assertThat(plan.indexBytes()).isEqualTo(2 * GIB);
      assertThat(plan.cacheBytes() + plan.indexBytes() * 5 / 4 + others + flood)
          .isEqualTo(16 * GIB);
    }
  }

  /** An open bug. See journal/bugs/no-room-for-a-flood.md. */
  @Test
  void aSmallContainerWithAFullIndexHasRoomForAFlood() throws Exception {
    MemoryPlan plan = new MemoryPlan(GIB, GIB).fittedTo(2 * GIB, GIB / 2, 4);
    long free = 2 * GIB - GIB / 2 - (192 << 20) - plan.cacheBytes() - plan.indexBytes() * 5 / 4;

    assertThat(free).as("it fits without one").isPositive();
    KnownBug.expectFailure(
        "free for a flood",
        () -> assertThat(free).as("free for a flood").isGreaterThanOrEqualTo(GIB));
  }

  @Test
  void everythingFitsWhateverTheLimit() throws IOException {
    for (long total = GIB / 2; total < 100 * GIB; total += total / 3) {
      MemoryPlan.Heap heap = MemoryPlan.Heap.ofNode(16, new MemoryPlan(64 * GIB, 64 * GIB), total);
      MemoryPlan plan = new MemoryPlan(64 * GIB, 64 * GIB).fittedTo(total, heap.usualBytes(), 1);

      assertThat(heap.mostBytes()).isBetween(heap.usualBytes(), total / 2);
      assertThat(plan.cacheBytes()).isPositive().isLessThan(plan.indexBytes());
      assertThat(plan.cacheBytes() + plan.indexBytes() * 5 / 4 + heap.usualBytes())
          .isLessThan(total - GIB / 8);
    }
  }

  @Test
  void aSmallContainerKeepsRoomForTheJvmAndForLua() throws IOException {
    MemoryPlan plan = new MemoryPlan(GIB, GIB).fittedTo(512 << 20, 160 << 20, 1);

    long dataMib = (plan.cacheBytes() + plan.indexBytes() * 5 / 4) >> 20;
    assertThat(dataMib).isLessThanOrEqualTo(512 - 160 - 512 / 16 - 192 - 40);
  }

  @Test
  void aFullNodeOfOneGibHasRoomForARunawayScript() throws IOException {
    MemoryPlan plan = new MemoryPlan(GIB, GIB).fittedTo(GIB, GIB / 3, 1);

    long used = plan.cacheBytes() + plan.indexBytes() * 5 / 4 + GIB / 3 + (192 << 20);
    assertThat(used + WorkerMemory.MOST_BYTES).isLessThanOrEqualTo(GIB);
  }

  @Test
  void theHeapGrowsWithTheCacheButNeverAtItsCost() {
    assertThat(heapMib(GIB / 4, 64 * GIB)).isEqualTo(480);
    assertThat(heapMib(GIB, 64 * GIB)).isEqualTo(1024);
    assertThat(heapMib(8 * GIB, 64 * GIB)).isEqualTo(1440);
    assertThat(heapMib(8 * GIB, 10 * GIB)).isEqualTo(480);
  }

  private static long heapMib(long cacheBytes, long totalBytes) {
    return MemoryPlan.Heap.ofNode(2, new MemoryPlan(cacheBytes, GIB), totalBytes).usualBytes()
        >> 20;
  }

  @Test
  void moreThanTheShardsCanUseIsNamed() {
    var asked = new MemoryPlan(40 * GIB, 20 * GIB);
    assertThat(asked.usableBy(4).shortfall(asked, 4)).isEmpty();
    assertThat(asked.usableBy(2).shortfall(asked, 2).orElseThrow())
        .contains("don't fit in 2 shards", "the cache gets 32768 MiB and the index 12288 MiB");
  }

  @Test
  void tooLittleMemoryIsNamed() {
    assertThatThrownBy(() -> new MemoryPlan(GIB, GIB).fittedTo(GIB / 4, GIB / 12, 1))
        .hasMessageContaining("256 MiB of memory leave no room");
  }
}
