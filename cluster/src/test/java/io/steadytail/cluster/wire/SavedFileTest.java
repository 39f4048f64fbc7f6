package io.steadytail.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What crashes and power cuts leave of a control file. */
class SavedFileTest {
  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private final SplittableRandom random = new SplittableRandom(1);

  /** The last value that was saved or loaded, and those that were begun since. */
  private final List<String> allowed = new ArrayList<>();

  private SimLoop loop = world.newLoop();
  private SavedFile<String> file;

  @BeforeEach
  void saveAValue() {
    assertThat(load()).isNull();
    beginToSave("saved");
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void noPowerCutLosesItThoughARenameMayLoseBothNames() {
    for (int round = 1; round < 500; round++) {
      beginToSave("x".repeat(round * 100));
      runAMoment();
      disk.powerLoss();

      assertThat(load()).isIn(allowed);
    }
  }

  /** A node acts on what it loads, and the page cache shows it more than the disk holds. */
  @Test
  void norDoesOneUndoWhatARestartHasLoaded() {
    for (int round = 1; round < 2000; round++) {
      disk.failSyncs(random.nextInt(2) * 0.4);
      beginToSave("x".repeat(round * 10));
      runAMoment();
      disk.heal();
      String loaded = load();
      assertThat(loaded).isIn(allowed);
      file.whenSaved(() -> allowNoneBefore(loaded));
      if (random.nextBoolean()) {
        beginToSave("y".repeat(round * 10));
        runAMoment();
      }
      disk.powerLoss();

      assertThat(load()).isIn(allowed);
    }
  }

  @Test
  void itIsLoadedFromADiskThatTakesNoWriteButCountsAsSavedOnlyLater() {
    disk.failWrites(1);
    assertThat(load()).isEqualTo("saved");
    boolean[] saved = {false};
    file.whenSaved(() -> saved[0] = true);
    world.runFor(Duration.ofSeconds(3));
    assertThat(saved[0]).isFalse();

    disk.heal();
    world.await(() -> saved[0]);
  }

  @Test
  void aValueThatAnEarlierReleaseLeftOnlyUnderItsDraftsNameIsFound() {
    disk.link("node", "node.new");
    disk.remove("node");

    assertThat(load()).isEqualTo("saved");
  }

  @Test
  void aDraftThatItLeftBesideTheFileIsDeletedBeforeItGrowsOld() {
    disk.replace("node.new", disk.snapshot().files().get("node"));

    assertThat(load()).isEqualTo("saved");
    disk.powerLoss();

    assertThat(disk.fileNames()).containsExactly("node");
  }

  private void beginToSave(String value) {
    allowed.add(value);
    file.save(value);
    file.whenSaved(() -> allowNoneBefore(value));
  }

  private void allowNoneBefore(String value) {
    allowed.subList(0, allowed.indexOf(value)).clear();
  }

  private void runAMoment() {
    world.runFor(Duration.ofNanos(random.nextLong(2_000_000)));
  }

  private String load() {
    loop.kill();
    loop = world.newLoop();
    file = new SavedFile<>(loop, disk.mount(loop), "node", String.class);
    List<String> loaded = new ArrayList<>();
    file.load(loaded::add);
    world.await(() -> !loaded.isEmpty());
    return loaded.getFirst();
  }
}
