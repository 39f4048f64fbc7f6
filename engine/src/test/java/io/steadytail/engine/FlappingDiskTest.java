package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bugs/full-disk-flaps.md. */
class FlappingDiskTest {
  private static final int KEYS = 3300;
  private static final int WRITES_A_SECOND = 100;

  /** It depends on how many blank files the store has just then, so several moments are tried. */
  @Test
  void aDiskThatAnotherProgramHasFilledDoesNotGoInAndOutOfTrouble() throws Exception {
    IntSummaryStatistics spells =
        IntStream.rangeClosed(10, 15)
            .map(FlappingDiskTest::spellsIfFilledAfter)
            .summaryStatistics();

    assertThat(spells.getMax()).isPositive();
    KnownBug.expectFailure(
        "spells of trouble", () -> assertThat(spells.getMax()).as("spells of trouble").isOne());
  }

  private static int spellsIfFilledAfter(int seconds) {
    var rig = new StoreRig(1);
    var random = new Random(1);
    rig.settings = EngineSettings.defaults(1 << 20, 64 << 20);
    rig.open();
    for (int key = 0; key < KEYS; key++) {
      rig.put(0, "key" + key, nextValue(random));
      rig.world.runFor(Duration.ofNanos(500_000));
    }
    rig.rest(30);
    assertThat(spellsIn(seconds, rig, random)).isZero();

    rig.disk.capacity(rig.disk.usedBytes());
    int spells = spellsIn(90, rig, random);
    rig.kill();
    return spells;
  }

  /** Overwrites keys, and counts how often the disk comes to be called full. */
  private static int spellsIn(int seconds, StoreRig rig, Random random) {
    int spells = 0;
    for (int write = 0; write < seconds * WRITES_A_SECOND; write++) {
      boolean wasWell = rig.store.trouble() == Trouble.NONE;
      var _ =
          rig.store.put(
              0, rig.item("key" + random.nextInt(KEYS), nextValue(random)), Work.FOREGROUND);
      rig.world.runFor(Duration.ofSeconds(1).dividedBy(WRITES_A_SECOND));
      spells += wasWell && rig.store.trouble() == Trouble.DISK_FULL ? 1 : 0;
    }
    return spells;
  }

  private static byte[] nextValue(Random random) {
    return value(random.nextLong(), random.nextInt(5) == 0 ? 8000 : 100);
  }
}
