package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each opening on a full disk renames the spare files. Under two names one would be used twice. */
class RenamesTest {
  /** The disk itself checks the names at a power cut, and keeps the worst ones once in eight. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aPowerCutAfterTwoOpeningsLeavesEachFileOneName(int seed) {
    var rig = new StoreRig(seed).open();
    rig.put(0, "key", value(seed, 100));
    rig.rest(2);
    rig.disk.capacity(rig.disk.usedBytes());

    for (int round = 0; round < 40; round++) {
      openUntilOneIsRenamed(rig, openUntilOneIsRenamed(rig, rig.disk.fileNames()));
      rig.powerCycle();
      rig.rest(1);
      assertThat(rig.store.integrity().hasLostKeys()).isFalse();
      assertThat(rig.read(0, "key")).isEqualTo(value(seed, 100));
    }
  }

  /** Gives the names that are new by then. */
  private static List<String> openUntilOneIsRenamed(StoreRig rig, List<String> files) {
    rig.kill();
    List<String> before = rig.disk.fileNames();
    rig.beginOpening();
    rig.await(() -> !rig.disk.fileNames().containsAll(files));
    return rig.disk.fileNames().stream().filter(name -> !before.contains(name)).toList();
  }
}
