package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes against cleaning that is paced too slowly for them. */
class CleaningDebtTest {
  private static final int KEYS = 2000;
  private static final long SLOW_SLICE_NANOS = 15_000_000;

  private final StoreRig rig = new StoreRig(5);
  private final SplittableRandom random = new SplittableRandom(5);
  private final byte[] value = value(1, 1000);
  private long peakBytes;

  @BeforeEach
  void fill() {
    rig.open();
    for (int key = 0; key < KEYS; key++) {
      rig.put(0, "key" + key, value);
      rig.sync();
    }
    rig.rest(5);
    rig.sliceDelayNanos = work -> work == Work.FOREGROUND ? 0 : SLOW_SLICE_NANOS;
  }

  @AfterEach
  void freeMemory() {
    rig.kill();
  }

  @Test
  void writesAreRefusedUntilCleaningKeepsUpAndTakenAgainOnceItDoes() {
    assertThat(refusedOf(20_000, Duration.ofMillis(10))).isBetween(5_000, 18_000);
    assertThat((double) peakBytes / rig.store.stats().liveBytes()).isLessThan(2.5);
    assertThat(rig.store.room(false, true)).as("a delete").isEqualTo(Put.ACCEPTED);

    rig.sliceDelayNanos = _ -> 0;
    rig.rest(3);
    assertThat(refusedOf(5_000, Duration.ofMillis(10))).isZero();
  }

  @Test
  void aLoadThatCleaningCanBearIsServedAsSoonAsAFloodEnds() {
    assertThat(refusedOf(10_000, Duration.ofMillis(2))).isGreaterThan(5_000);
    rig.rest(1);
    assertThat(refusedOf(100, Duration.ofMillis(200))).isZero();
  }

  @Test
  void theSchedulerIsWarnedATickBeforeTheFirstRefusal() {
    int writes = 0;
    while (refusedOf(1, Duration.ofMillis(10)) == 0) {
      assertThat(++writes).isLessThan(20_000);
    }
    assertThat(rig.pacer.fullReports()).isGreaterThan(1);
  }

  @Test
  void theBoundHoldsWhenManyWritesAreAdmittedBeforeAnyArrives() {
    for (int burst = 0; burst < 600; burst++) {
      long admitted =
          IntStream.range(0, 100).filter(_ -> rig.store.room(false, false) == Put.ACCEPTED).count();
      for (int i = 0; i < admitted; i++) {
        rig.put(0, "key" + random.nextInt(KEYS), value);
      }
      rig.world.runFor(Duration.ofMillis(500));
      peakBytes = Math.max(peakBytes, rig.disk.usedBytes());
    }
    assertThat((double) peakBytes / rig.store.stats().liveBytes()).isLessThan(2.6);
  }

  /** The other two replicas admit the writes, so this one's refusals don't stop them coming. */
  @Test
  void cleaningGoesOnWhileTheLogIsNeverClear() {
    rig.sliceDelayNanos = work -> work == Work.FOREGROUND ? SLOW_SLICE_NANOS : 0;
    rig.disk.latency(500_000, 500_000);
    EngineStats before = rig.store.stats();
    long floodBytes = 10L * KEYS * value.length;
    while (rig.store.stats().ingestedBytes() - before.ingestedBytes() < floodBytes) {
      while (rig.store.room(false, true) == Put.ACCEPTED) {
        rig.put(0, "key" + random.nextInt(random.nextInt(8) == 0 ? KEYS : 10), value);
      }
      rig.world.runFor(Duration.ofMillis(1));
    }
    assertThat(rig.store.stats().diskBytes() - before.diskBytes()).isLessThan(floodBytes / 3);
  }

  @Test
  void theDebtOfAMassDeleteRefusesNothing() {
    for (int key = KEYS / 4; key < KEYS; key++) {
      rig.put(0, "key" + (key * 7 % KEYS), null);
    }
    rig.sync();
    EngineStats deleted = rig.store.stats();
    assertThat(deleted.garbageBytes()).isGreaterThan(2 * deleted.liveBytes());
    assertThat(refusedOf(1_000, Duration.ofMillis(50))).isZero();
  }

  private int refusedOf(int writes, Duration gap) {
    int refused = 0;
    for (int i = 0; i < writes; i++) {
      if (rig.store.room(false, false) == Put.ACCEPTED) {
        rig.put(0, "key" + random.nextInt(KEYS), value);
      } else {
        refused++;
      }
      rig.world.runFor(gap);
      peakBytes = i % 100 == 0 ? Math.max(peakBytes, rig.disk.usedBytes()) : peakBytes;
    }
    return refused;
  }
}
