package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.log.HighWater;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R9: damage is never mistaken for a torn tail or for absence. R11: it costs only what it hit. */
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
    assertThat(rig.store.integrity().hasLostKeys()).isTrue();
    assertThat(rig.read(0, "first")).isEqualTo(bytes("kept"));
  }

  @Test
  void filesFromBeforeTheHighWaterHaveLostKeysOnce() {
    rig.keepingHighWater().open().put(0, "first", bytes("kept"));
    rig.sync();
    SimDisk.Snapshot backup = rig.disk.snapshot();
    for (int i = 0; i < 5; i++) {
      rig.put(0, "last", bytes("lost"));
      rig.sync();
    }
    rig.kill();
    HighWater.Mark noted = rig.highWater.get();

    rig.disk.rollBack(backup);
    rig.open();
    assertThat(rig.store.integrity().hasLostKeys()).isTrue();
    assertThat(rig.read(0, "first")).isEqualTo(bytes("kept"));

    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).as("after a crash").isTrue();

    rig.store.integrity().acknowledgeLostKeys();
    rig.sync();
    rig.highWater.expect(noted);
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).as("once that is saved").isFalse();
  }

  @Test
  void theHighWaterOfAnotherStoreSaysNothing() {
    rig.keepingHighWater().open().kill();
    rig.highWater.expect(new HighWater.Mark(rig.highWater.get().storeId() + 1, 1000));

    assertThat(rig.open().store.integrity().hasLostKeys()).isFalse();
  }

  @Test
  void eachDamageVoidsPositionsButRemembersWhichWereReached() {
    rig.put(0, "first", bytes("kept"));
    rig.sync();
    Position reached = rig.store.replication().head();
    var beyond = new Position(reached.opening(), reached.sequence() + 2);
    for (String needle : new String[] {"needle", "pin-head", "thorn"}) {
      rig.put(0, "last", bytes(needle));
      rig.sync();
      rig.kill();
      flipBitIn("log-", needle);
      Replication history = rig.open().store.replication();
      assertThat(history.hasReached(reached)).isFalse();
      assertThat(history.hasEverReached(reached)).isTrue();
      assertThat(history.hasEverReached(beyond)).isFalse();
    }
  }

  @Test
  void lostKeysAreRememberedUntilAcknowledged() {
    rig.put(0, "key", bytes("needle"));
    rig.sync();
    flipBitIn("log-", "needle");
    rig.powerCycle();
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isTrue();
    rig.store.integrity().acknowledgeLostKeys();
    rig.sync();
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
  }

  @Test
  void aDamagedValueKeepsItsVersionAndAnEqualOneReplacesIt() {
    Item item = rig.put(0, "key", bytes("needle"));
    rig.put(0, "neighbour", value(1, 2000));
    rig.rest(70);
    flipBitIn("log-", "needle");
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    assertThat(rig.read(0, "key")).isNull();
    assertThat(rig.reportedDamage).contains("0/key");
    assertThat(rig.store.integrity().isValueLost(0, item.key())).isTrue();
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
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    for (int i = 0; i < 200; i++) {
      assertThat(rig.read(i % 3, "key" + i)).isEqualTo(value(i, 300));
    }
  }

  @Test
  void aLostRunCostsOnlyTheKeysThatItHeld() {
    for (int i = 0; i < 600; i++) {
      rig.put(0, "key" + i, bytes("v"));
    }
    rig.store.replication().putState(0, bytes("eras"));
    rig.rest(70);
    List<String> older = files("run-");
    rig.put(0, "newest", bytes("v"));
    rig.rest(70);
    rig.kill();
    files("run-").stream().filter(run -> !older.contains(run)).forEach(rig.disk::remove);

    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
    assertThat(rig.store.size(0).values()).isEqualTo(600);
    assertThat(rig.store.replication().recoveredStates().get(0)).isEqualTo(bytes("eras"));
  }

  @Test
  void damageInTheLogCostsOnlyTheBatchThatItHit() {
    for (String key : List.of("before", "needle", "after")) {
      rig.put(0, key, bytes("v"));
      rig.store.replication().putState(0, bytes(key));
      rig.sync();
    }
    rig.kill();
    flipBitIn("log-", "needle");

    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
    rig.powerCycle();
    assertThat(rig.read(0, "before")).isEqualTo(bytes("v"));
    assertThat(rig.read(0, "after")).isEqualTo(bytes("v"));
    assertThat(rig.store.replication().recoveredStates().get(0)).isEqualTo(bytes("after"));
  }

  @Test
  void aGarbledSectorJustPastTheEndOfTheLogIsNoDamage() {
    for (int i = 0; i < 60; i++) {
      rig.put(0, "key" + i, value(i, 100 * i));
      rig.sync();
      rig.kill();
      rig.disk.garbleAfterLogs(1);

      assertThat(rig.open().store.integrity().hasLostKeys()).isFalse();
      assertThat(rig.store.size(0).values()).isEqualTo(i + 1);
    }
  }

  @Test
  void everyValueOfAMissingFileIsCountedThoughCleaningIsHeldBack() {
    for (int i = 0; i < 60; i++) {
      rig.put(0, "key" + i, value(i, 900));
      rig.sync();
    }
    rig.rest(20);
    rig.kill();
    rig.disk.remove(
        rig.disk.snapshot().files().entrySet().stream()
            .filter(file -> file.getKey().startsWith("log-"))
            .filter(file -> new String(file.getValue(), ISO_8859_1).contains("key20"))
            .findFirst()
            .orElseThrow()
            .getKey());
    rig.sliceDelayNanos = work -> work == Work.FOREGROUND ? 0 : Duration.ofHours(1).toNanos();
    Integrity integrity = rig.open().store.integrity();

    assertThat(integrity.isInDoubt()).isTrue();
    rig.await(() -> !integrity.isInDoubt());
    int counted = integrity.damagedValues(0);
    assertThat(IntStream.range(0, 60).filter(i -> rig.read(0, "key" + i) == null))
        .isNotEmpty()
        .hasSize(counted);
  }

  @Test
  void anIdleStoreGetsOverTheDeletionOfAnyOneFile() {
    for (int i = 0; i < 40; i++) {
      rig.put(0, "key" + i, value(i, 700));
      rig.sync();
    }
    rig.rest(20);
    for (int round = 0; round < 30; round++) {
      List<String> names = rig.disk.fileNames();
      String name = names.get(names.size() - 1 - round % names.size());
      rig.disk.remove(name);
      rig.rest(30);

      assertThat(rig.store.integrity().isInDoubt()).as(name).isFalse();
    }
    assertThat(rig.open().store.integrity().hasLostKeys()).isFalse();
    for (int i = 0; i < 40; i++) {
      assertThat(rig.read(0, "key" + i)).isEqualTo(value(i, 700));
    }
  }

  @Test
  void noGarbledSectorLosesAnAcknowledgedKeyInSilence() {
    for (int i = 0; i < 20; i++) {
      rig.put(0, "key" + i, value(i, 70 * i));
      rig.sync();
    }
    SimDisk.Snapshot sound = rig.disk.snapshot();
    for (String log : files("log-")) {
      for (long sector = 0; sector < sound.files().get(log).length / 512; sector++) {
        rig.kill();
        rig.disk.rollBack(sound);
        rig.disk.flipBit(log, sector * 512 * 8);

        long left = rig.open().store.size(0).values();
        assertThat(left)
            .as("%s %d", log, sector)
            .isEqualTo(rig.store.integrity().hasLostKeys() ? 19 : 20);
      }
    }
  }

  @Test
  void theFilesOfAStoreThatLostBothManifestsAreKept() {
    rig.put(0, "key", bytes("v"));
    rig.rest(70);
    rig.kill();
    Map<String, byte[]> manifests = new TreeMap<>(rig.disk.snapshot().files());
    manifests.keySet().retainAll(files("manifest-"));
    manifests.keySet().forEach(rig.disk::remove);
    rig.open().rest(70);
    rig.open().rest(70);
    rig.kill();

    Map<String, byte[]> mended = rig.disk.snapshot().files();
    mended.putAll(manifests);
    rig.disk.rollBack(new SimDisk.Snapshot(mended));
    assertThat(rig.open().read(0, "key")).isEqualTo(bytes("v"));
  }

  @Test
  void readErrorsAtAnyMomentOfOpeningChangeNothing() {
    for (int i = 0; i < 300; i++) {
      rig.put(i % 3, "key" + i, value(i, 100));
      rig.sync();
    }
    rig.kill();
    SimDisk.Snapshot sound = rig.disk.snapshot();
    int refusals = 0;
    for (int micros = 0; rig.store == null; micros += 300) {
      rig.disk.heal();
      rig.beginOpening();
      rig.world.runFor(Duration.ofNanos(1000L * micros));
      rig.disk.failReads(1);
      rig.rest(10);
      if (rig.store == null) {
        refusals++;
        assertThat(rig.disk.snapshot()).usingRecursiveComparison().isEqualTo(sound);
      }
    }

    assertThat(refusals).isGreaterThan(10);
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
  }

  @Test
  void openingWaitsOutReadErrorsThatPass() {
    rig.put(0, "key", bytes("v"));
    rig.rest(70);
    rig.disk.failReads(0.9);
    rig.open();
    rig.disk.heal();

    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    assertThat(rig.read(0, "key")).isEqualTo(bytes("v"));
  }

  @Test
  void aValueThatFailsToReadIsNotCalledLost() {
    rig.put(0, "key", bytes("v"));
    rig.sync();
    rig.powerCycle();
    rig.disk.failReads(1);

    assertThat(rig.read(0, "key")).isNull();
    rig.rest(10);
    assertThat(rig.reportedDamage).as("worth refetching").containsExactly("0/key");
    assertThat(rig.store.integrity().isValueLost(0, bytes("key"))).isFalse();
  }

  @Test
  void losingOneManifestCostsNothingAndLosingBothIsNoticed() {
    rig.put(0, "key", bytes("v"));
    rig.sync();
    for (String copy : files("manifest-")) {
      rig.disk.flipBit(copy, 300);
      rig.powerCycle();
      assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    }
    rig.kill();
    files("manifest-").forEach(rig.disk::remove);
    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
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
      assertThat(rig.store.integrity().hasLostKeys()).isFalse();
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
    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
  }

  private List<String> files(String prefix) {
    return rig.disk.fileNames().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private void flipBitIn(String prefix, String text) {
    rig.flipBitIn(prefix, text.getBytes(ISO_8859_1));
  }
}
