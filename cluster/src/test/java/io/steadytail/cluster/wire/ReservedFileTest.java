package io.steadytail.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A {@link SavedFile} with a reserve, on a disk that has no free block. */
class ReservedFileTest {
  private static final String NAME = "raft";

  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private SimLoop loop = world.newLoop();
  private SavedFile<String> file =
      SavedFile.withReserve(loop, disk.mount(loop), NAME, String.class);

  @Test
  void itIsSavedAndGrowsAlsoAfterARestart() {
    saveAndFill("first");

    for (int length = 50_000; length <= 250_000; length += 50_000) {
      assertThat(save("x".repeat(length))).isTrue();
      assertThat(afterPowerCut()).isEqualTo("x".repeat(length));
    }
  }

  @Test
  void aValueThatOutgrowsItWaitsForRoom() {
    saveAndFill("first");
    String large = "x".repeat(1 << 20);

    assertThat(save(large)).isFalse();
    assertThat(afterPowerCut()).isEqualTo("first");
    disk.heal();
    assertThat(save(large)).isTrue();
    assertThat(afterPowerCut()).isEqualTo(large);
  }

  @Test
  void aFileWithoutOneOpensAndIsNotOverwrittenPastItsMiddle() {
    String old = "x".repeat(2000);
    file = new SavedFile<>(loop, disk.mount(loop), NAME, String.class);
    saveAndFill(old);
    disk.truncate(NAME, disk.size(NAME) / 2); // Earlier releases wrote one copy.

    assertThat(afterPowerCut()).isEqualTo(old);
    assertThat(save("short")).isFalse();
    assertThat(afterPowerCut()).isEqualTo(old);
  }

  @Test
  void withNoRoomToGetOneItIsStillSaved() {
    file = new SavedFile<>(loop, disk.mount(loop), NAME, String.class);
    save("of an earlier release");
    disk.capacity(disk.usedBytes() + (400 << 10));
    afterPowerCut();

    for (String value : List.of("second", "third")) {
      assertThat(save(value)).isTrue();
      assertThat(afterPowerCut()).isEqualTo(value);
    }
  }

  @Test
  void damageNeverBringsBackAnOldValue() {
    saveAndFill("first");
    save("second");
    disk.flipBit(NAME, 100);
    assertThat(afterPowerCut()).isEqualTo("second");

    disk.heal();
    save("third");
    disk.flipBit(NAME, 100);
    assertThat(afterPowerCut()).isEqualTo("third");

    disk.flipBit(NAME, 100);
    disk.flipBit(NAME, disk.size(NAME) / 2 * 8 + 100);
    assertThat(afterPowerCut()).isNull();
  }

  @Test
  void norDoesASaveThatFailed() {
    save("first");
    disk.failSyncs(1);
    save("second");
    disk.heal();
    disk.capacity(0);
    assertThat(save("x".repeat(5000))).isTrue();

    disk.killProcess();
    disk.remove(NAME);
    assertThat(load()).isNull();
  }

  @Test
  void noPowerCutOrErrorLosesAFinishedSave() {
    var random = new SplittableRandom(1);
    List<String> allowed = new ArrayList<>(List.of("first"));
    save("first");
    for (int round = 0; round < 1000; round++) {
      disk.capacity(random.nextInt(5) == 0 ? Long.MAX_VALUE : 0);
      disk.failWrites(random.nextInt(3) * 0.2);
      disk.failSyncs(random.nextInt(3) * 0.1);
      for (int saves = random.nextInt(3); saves >= 0; saves--) {
        String value = (round + "/" + saves).repeat(random.nextInt(1, 1000));
        allowed.add(value);
        file.save(value);
        file.whenSaved(() -> allowed.subList(0, allowed.indexOf(value)).clear());
        long retries = saves > 0 ? random.nextInt(2) : 0;
        world.runFor(Duration.ofSeconds(retries).plusNanos(random.nextLong(3_000_000)));
      }

      assertThat(afterPowerCut()).isIn(allowed);
    }
  }

  private void saveAndFill(String value) {
    assertThat(save(value)).isTrue();
    disk.capacity(0);
  }

  private boolean save(String value) {
    boolean[] saved = {false};
    file.save(value);
    file.whenSaved(() -> saved[0] = true);
    world.runFor(Duration.ofSeconds(3));
    return saved[0];
  }

  private String afterPowerCut() {
    disk.powerLoss();
    return load();
  }

  private String load() {
    loop.kill();
    loop = world.newLoop();
    file = SavedFile.withReserve(loop, disk.mount(loop), NAME, String.class);
    List<String> loaded = new ArrayList<>();
    file.load(loaded::add);
    world.await(() -> !loaded.isEmpty());
    return loaded.getFirst();
  }
}
