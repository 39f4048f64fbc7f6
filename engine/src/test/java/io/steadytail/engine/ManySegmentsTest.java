package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

/** A store's upkeep must not grow with its data. {@link LoopTaskProbe} has the times. */
class ManySegmentsTest {

  private static final int VALUE_BYTES = 400;

  /** Too little garbage for cleaning, given the labels of such small segments. */
  private static final double NEARLY_FULL = 0.89;

  private record Work(long manifestBytes, long listedNames, long mostAllocatedByATask) {}

  @Test
  void eightTimesTheSegmentsTakeAboutTheSameWork() {
    work(100); // Loading classes allocates too.
    Work few = work(2_000);
    Work many = work(16_000);
    assertThat(many.manifestBytes).isLessThan(2 * few.manifestBytes);
    assertThat(many.listedNames).isLessThan(2 * few.listedNames);
    assertThat(many.mostAllocatedByATask).isLessThan(2 * few.mostAllocatedByATask);
  }

  @Test
  void aScrubGoesOnWhereTheLastProcessLeftIt() {
    var shard = new SyntheticStore(EngineSettings.tiny(), 2_000, VALUE_BYTES, NEARLY_FULL);
    // In the middle, which no life is long enough to reach from either end.
    shard.disk.garble(shard.segmentNames.get(1_000), 20);
    long damaged = 0;
    for (int life = 0; life < 8 && damaged == 0; life++) {
      shard.store.close();
      shard.open();
      shard.overwrite(10, 6);
      assertThat(shard.store.stats().scrubbedBytes())
          .isLessThan(shard.store.stats().liveBytes() / 3);
      damaged = shard.store.stats().damagedValues();
    }
    assertThat(damaged).isPositive();
  }

  @Test
  void aDeletedSegmentIsNoticedAmongThousandsAndRescued() {
    var shard = new SyntheticStore(EngineSettings.tiny(), 3_000, VALUE_BYTES, NEARLY_FULL);
    shard.disk.remove(shard.segmentNames.getFirst());
    shard.world.runFor(Duration.ofSeconds(10));
    assertThat(shard.store.integrity().isInDoubt()).isFalse();
    shard.store.close();
    shard.open();
    shard.checkValues(10_000);
  }

  private static Work work(int segments) {
    var shard = new SyntheticStore(EngineSettings.tiny(), segments, VALUE_BYTES, NEARLY_FULL);
    shard.overwrite(10, 2); // A scrub begins by writing the whole manifest.
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var most = new LongAccumulator(Math::max, 0);
    shard.meter =
        task -> {
          long before = thread.getCurrentThreadAllocatedBytes();
          task.run();
          most.accumulate(thread.getCurrentThreadAllocatedBytes() - before);
        };
    shard.disk.manifestBytes = 0;
    shard.disk.listedNames = 0;
    shard.overwrite(10, 32);
    return new Work(shard.disk.manifestBytes, shard.disk.listedNames, most.get());
  }
}
