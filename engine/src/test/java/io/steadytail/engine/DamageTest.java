package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** R9: damage is never mistaken for a torn tail or for absence. R7: it never revives a key. */
class DamageTest {
  private final StoreRig rig = new StoreRig(2).open();

  @Test
  void aFlippedBitInTheVeryLastWriteIsNotATornTail() {
    rig.put(0, "first", bytes("kept"));
    rig.sync();
    rig.put(0, "last", bytes("needle"));
    rig.sync();
    rig.kill();
    flipBitIn("log-", "needle");
    rig.open();
    assertThat(rig.store.hasLostKeys()).isTrue();
    assertThat(rig.read(0, "first")).isEqualTo(bytes("kept"));
  }

  @Test
  void lostKeysAreRememberedUntilAcknowledged() {
    rig.put(0, "key", bytes("needle"));
    rig.sync();
    flipBitIn("log-", "needle");
    rig.powerCycle();
    rig.powerCycle();
    assertThat(rig.store.hasLostKeys()).isTrue();
    rig.store.acknowledgeLostKeys();
    rig.sync();
    rig.powerCycle();
    assertThat(rig.store.hasLostKeys()).isFalse();
  }

  @Test
  void aDamagedValueKeepsItsVersionAndAnEqualOneReplacesIt() {
    Item item = rig.put(0, "key", bytes("needle"));
    rig.put(0, "neighbour", value(1, 2000));
    rig.rest(70);
    flipBitIn("log-", "needle");
    rig.powerCycle();
    assertThat(rig.store.hasLostKeys()).isFalse();
    assertThat(rig.read(0, "key")).isNull();
    assertThat(rig.reportedDamage).contains("0/key");
    assertThat(rig.store.get(0, item.key()).version()).isEqualTo(item.version());
    rig.store.put(0, item, Work.REPAIR);
    rig.sync();
    rig.powerCycle();
    assertThat(rig.read(0, "key")).isEqualTo(item.value());
  }

  @Test
  void theScrubFindsDamageThatNobodyReads() {
    rig.put(0, "key", bytes("needle"));
    rig.rest(70);
    rig.powerCycle();
    flipBitIn("log-", "needle");
    rig.rest(10);
    assertThat(rig.reportedDamage).containsExactly("0/key");
  }

  @Test
  void aRunningStoreHealsEveryFileThatIsDeletedUnderIt() {
    for (int i = 0; i < 200; i++) {
      rig.put(i % 3, "key" + i, value(i, 300));
    }
    rig.rest(70);
    rig.disk.fileNames().forEach(rig.disk::remove);
    rig.rest(70);
    rig.powerCycle();
    assertThat(rig.store.hasLostKeys()).isFalse();
    for (int i = 0; i < 200; i++) {
      assertThat(rig.read(i % 3, "key" + i)).isEqualTo(value(i, 300));
    }
  }

  @Test
  void aPurgedKeyStaysGoneWhicheverRunIsLost() {
    rig.put(0, "deleted", bytes("old"));
    for (int i = 0; i < 600; i++) {
      rig.put(0, "key" + i, bytes("v"));
    }
    rig.rest(70);
    rig.put(0, "deleted", null);
    rig.sync();
    assertThat(rig.store.purgeTombstones(0, Long.MAX_VALUE, 10)).isEqualTo(1);
    rig.rest(70);
    SimDisk.Snapshot sound = rig.disk.snapshot();
    assertThat(files("run-")).hasSizeGreaterThan(1);
    for (String run : files("run-")) {
      rig.disk.rollBack(sound);
      rig.disk.remove(run);
      rig.open();
      assertThat(rig.store.hasLostKeys()).isTrue();
      assertThat(rig.store.get(0, bytes("deleted"))).as(run).isNull();
    }
  }

  @Test
  void losingOneManifestCostsNothingAndLosingBothIsNoticed() {
    rig.put(0, "key", bytes("v"));
    rig.sync();
    for (String copy : files("manifest-")) {
      rig.disk.flipBit(copy, 300);
      rig.powerCycle();
      assertThat(rig.store.hasLostKeys()).isFalse();
    }
    rig.kill();
    files("manifest-").forEach(rig.disk::remove);
    assertThat(rig.open().store.hasLostKeys()).isTrue();
  }

  @Test
  void theOnlySoundManifestIsNotTheOneThatAPowerCutCanTear() {
    for (int i = 0; i < 40; i++) {
      rig.powerCycle(); // Openings make the manifest span sectors.
    }
    for (int i = 0; i < 400; i++) {
      rig.kill();
      rig.disk.flipBit(files("manifest-").get(i % 2), 300);
      rig.beginOpening();
      rig.world.runFor(Duration.ofNanos(rig.world.random().nextLong(12_000_000)));
      rig.powerCycle();
      assertThat(rig.store.hasLostKeys()).isFalse();
      rig.world.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void aDiskThatFailsEveryReadIsNotTakenForAnEmptyOne() {
    rig.put(0, "key", bytes("v"));
    rig.sync();
    rig.disk.failReads(1);
    assertThatThrownBy(rig::open).hasMessageContaining("fails to read");
    rig.disk.heal();
    assertThat(rig.open().read(0, "key")).isEqualTo(bytes("v"));
  }

  @Test
  void anotherStoresLogFilesAreNotTakenForUnusedOnes() {
    rig.put(0, "key", bytes("v"));
    rig.sync();
    var other = new StoreRig(3).open();
    other.rest(1);
    Map<String, byte[]> mixed = other.disk.snapshot().files();
    files("manifest-").forEach(name -> mixed.put(name, rig.disk.snapshot().files().get(name)));
    rig.disk.rollBack(new SimDisk.Snapshot(mixed));
    assertThat(rig.open().store.hasLostKeys()).isTrue();
  }

  private List<String> files(String prefix) {
    return rig.disk.fileNames().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private void flipBitIn(String prefix, String text) {
    int flipped = 0;
    for (String name : files(prefix)) {
      int at = new String(rig.disk.snapshot().files().get(name), ISO_8859_1).indexOf(text);
      if (at >= 0) {
        rig.disk.flipBit(name, 8L * at);
        flipped++;
      }
    }
    assertThat(flipped).isPositive();
  }
}
