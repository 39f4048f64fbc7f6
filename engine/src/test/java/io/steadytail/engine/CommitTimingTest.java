package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the log commits, in simulated time. */
class CommitTimingTest {
  private static final long MILLI = 1_000_000;
  private static final long DISK_NANOS = 100_000;

  /** A write and a sync for the batch, and again for its mark. */
  private static final long COMMIT_NANOS = 4 * DISK_NANOS;

  private final StoreRig rig = new StoreRig(7);

  @BeforeEach
  void open() {
    rig.settings = EngineSettings.defaults(1 << 20, 64 << 20);
    rig.disk.latency(DISK_NANOS, DISK_NANOS);
    rig.open().rest(1);
  }

  @Test
  void aWriteToAnIdleLogDoesNotWait() {
    stream(1000);
    rig.world.runFor(Duration.ofMillis(10));

    assertThat(nanosToCommit(() -> {})).isLessThan(COMMIT_NANOS + DISK_NANOS);
  }

  @Test
  void aStreamOfWritesIsCommittedEveryTwoMillisecondsWhileTheLoopHasTime() {
    rig.loop.seemBusy(0.5);
    stream(5000);
    assertThat(rig.store.stats().commits()).as("in a second").isBetween(490L, 510L);
  }

  @Test
  void aStreamOfWritesSharesFewCommitsOnABusyLoop() {
    rig.loop.seemBusy(0.7);
    stream(5000);

    assertThat(rig.store.stats().commits()).as("in a second").isBetween(240L, 260L);
  }

  @Test
  void aStreamOfPromptWritesIsCommittedEveryMillisecond() {
    stream(1000);
    long before = rig.store.stats().commits();
    for (int i = 0; i < 5000; i++) {
      stream(1);
      rig.store.commitSoon();
    }

    assertThat(rig.store.stats().commits() - before).as("in a second").isBetween(990L, 1010L);
  }

  @Test
  void promptWritesAreCommittedEveryTwoMillisecondsOnABusyLoop() {
    rig.loop.seemBusy(0.7);
    stream(1000);
    long before = rig.store.stats().commits();
    for (int i = 0; i < 5000; i++) {
      stream(1);
      rig.store.commitSoon();
    }

    assertThat(rig.store.stats().commits() - before).as("in a second").isBetween(490L, 510L);
  }

  @Test
  void writersThatEachWaitForTheirAcknowledgementGetShortIntervalsAgain() {
    stream(1000);
    long nanos = 0;
    for (int i = 0; i < 100; i++) {
      rig.put(0, "another writer's", value(i, 100));
      nanos += nanosToCommit(() -> {});
    }

    assertThat(nanos).isLessThan(110 * MILLI);
  }

  @Test
  void aReadThatWaitsForACommitSparesItTheInterval() {
    stream(1000);
    rig.sync();

    assertThat(nanosToCommit(rig.store::hurry)).isLessThan(COMMIT_NANOS + DISK_NANOS);
    assertThat(nanosToCommit(() -> {})).as("the next").isGreaterThan(COMMIT_NANOS + DISK_NANOS);
  }

  @Test
  void commitsFallOnTheSameTicksOfTheWallClockWheneverTheStreamBegan() {
    var phases = new HashSet<Long>();
    for (int round = 0; round < 20; round++) {
      rig.world.runFor(Duration.ofNanos(rig.world.random().nextLong(20 * MILLI)));
      stream(300);
      rig.sync();
      phases.add(rig.world.nowNanos() % (4 * MILLI) / (MILLI / 2));
    }

    assertThat(phases).hasSizeLessThanOrEqualTo(2);
  }

  private void stream(int writes) {
    for (int i = 0; i < writes; i++) {
      rig.world.runFor(Duration.ofNanos(200_000));
      rig.put(0, "key" + i, value(i, 100));
    }
  }

  private long nanosToCommit(Runnable afterPut) {
    long start = rig.world.nowNanos();
    rig.put(0, "timed", value(0, 100));
    afterPut.run();
    rig.sync();
    return rig.world.nowNanos() - start;
  }
}
