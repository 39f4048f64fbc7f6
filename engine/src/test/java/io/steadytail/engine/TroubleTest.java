package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R12: a store knows when it can't store, and when it can again. */
class TroubleTest {
  private final StoreRig rig = new StoreRig(5).open();

  @SuppressWarnings("ImmutableEnumChecker")
  enum Illness {
    WRITES_FAIL(disk -> disk.failWrites(1), Trouble.DISK_FAILING),
    SYNCS_FAIL(disk -> disk.failSyncs(1), Trouble.DISK_FAILING),
    READS_FAIL(disk -> disk.failReads(1), Trouble.DISK_FAILING),
    HANGS(disk -> disk.hang(true), Trouble.DISK_HUNG),
    FILLS(disk -> disk.capacity(0), Trouble.DISK_FULL);

    final Consumer<SimDisk> begin;
    final Trouble trouble;

    Illness(Consumer<SimDisk> begin, Trouble trouble) {
      this.begin = begin;
      this.trouble = trouble;
    }
  }

  @ParameterizedTest
  @EnumSource
  void anIdleStoreNoticesAndRecoversByItself(Illness illness) {
    rig.put(0, "before", bytes("1"));
    rig.rest(5);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);

    illness.begin.accept(rig.disk);
    rig.rest(6);
    for (int second = 0; second < 100; second++) {
      assertThat(rig.store.trouble()).isEqualTo(illness.trouble);
      rig.rest(1);
    }

    rig.disk.heal();
    rig.rest(8);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);
    rig.put(0, "after", bytes("2"));
    rig.sync();
    rig.powerCycle();
    assertThat(rig.store.integrity().hasLostKeys()).isFalse();
    assertThat(rig.read(0, "before")).isEqualTo(bytes("1"));
    assertThat(rig.read(0, "after")).isEqualTo(bytes("2"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatShowsFreeSpaceButGivesNoneIsFullAndTakesDeletes(boolean lacksInodes) {
    rig.rest(5);
    if (lacksInodes) {
      rig.disk.useUpInodes();
    } else {
      rig.disk.quota(rig.disk.usedBytes());
    }
    offerValues();
    assertStays(Trouble.DISK_FULL);
    rig.put(0, "key0", null);
    rig.sync();

    rig.disk.heal();
    rig.rest(8);
    assertStays(Trouble.NONE);
    rig.powerCycle();
    assertThat(rig.read(0, "key0")).isNull();
    assertThat(rig.read(0, "key1")).isEqualTo(value(1, 200));
  }

  @Test
  void oneThatStillHasRoomInItsOwnFilesIsNotFailing() {
    offerValues();
    rig.disk.useUpInodes();

    for (int i = 0; i < 6000; i++) {
      var value = i < 2000 ? value(i, 300) : i < 4000 ? null : value(i, 20);
      rig.store.put(0, rig.item("key" + i % 2000, value), Work.FOREGROUND);
      rig.world.runFor(Duration.ofMillis(5));
      assertThat(rig.store.trouble()).isIn(Trouble.NONE, Trouble.DISK_FULL);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log-", "run-", "manifest-a"})
  void aStoreThatCannotMakeOneKindOfFileIsFailing(String kind) {
    rig.rest(5);
    rig.disk.forbid(kind);
    offerValues();
    assertStays(Trouble.DISK_FAILING);
    rig.disk.heal();
    rig.rest(8);
    assertStays(Trouble.NONE);
  }

  private void offerValues() {
    for (int i = 0; i < 2000; i++) {
      rig.store.put(0, rig.item("key" + i, value(i, 200)), Work.FOREGROUND);
      rig.world.runFor(Duration.ofMillis(5));
    }
  }

  @Test
  void aLogThatHasNoRoomForAFileDoesNotBlameTheDisk() {
    rig.settings = EngineSettings.defaults(0, 1 << 20);
    rig.kill();
    rig.disk.wipe();
    rig.open();
    rig.disk.capacity(rig.disk.usedBytes());
    rig.rest(6);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.DISK_JAMMED);

    rig.disk.heal();
    rig.rest(8);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);
  }

  @Test
  void aStoreThatCommitsAtEveryOtherTickIsWellAgainToo() {
    rig.disk.hang(true);
    rig.rest(8);
    rig.disk.heal();
    for (int i = 0; i < 6; i++) {
      rig.put(0, "key", value(i, 10));
      rig.rest(2);
    }

    assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);
  }

  /** A commit is a write and a sync, so it takes twice as long: more than a tick. */
  @ParameterizedTest
  @ValueSource(ints = {275, 350, 475})
  void aSlowDiskThatCountedAsWellDoesSoAgainAfterAHang(int millis) {
    slowDown(millis);
    assertStays(Trouble.NONE);
    rig.disk.hang(true);
    rig.rest(5);
    assertStays(Trouble.DISK_HUNG);

    rig.disk.hang(false);
    rig.rest(15);
    assertStays(Trouble.NONE);
  }

  /**
   * Reads that outlast a tick come first, and then commits that take about as long as the limit.
   */
  @ParameterizedTest
  @CsvSource({"500, 501, 1", "750, 751, 1", "450, 540, 1", "700, 840, 1", "850, 1020, 9"})
  void aSlowDiskDoesNotKeepGoingOutAndIn(long leastMillis, long mostMillis, int mostChanges) {
    slowDown(1);
    rig.disk.latency(leastMillis * 1_000_000, mostMillis * 1_000_000);
    rig.disk.hang(true);
    rig.rest(5);
    rig.disk.hang(false);

    int changes = 0;
    for (int tick = 0; tick < 1200; tick++) {
      Trouble before = rig.store.trouble();
      rig.world.runFor(Duration.ofMillis(500));
      changes += rig.store.trouble() == before ? 0 : 1;
    }

    assertThat(changes).isBetween(1, mostChanges);
  }

  @Test
  void aDiskThatAnswersOnlyBetweenHangsStaysOut() {
    slowDown(1);
    rig.disk.hang(true);
    rig.rest(5);
    for (int i = 0; i < 10; i++) {
      rig.disk.hang(false);
      rig.world.runFor(Duration.ofMillis(100));
      rig.disk.hang(true);
      assertStays(Trouble.DISK_HUNG);
    }
  }

  @Test
  void aDiskThatWorksOnlyBetweenErrorsStaysOut() {
    slowDown(1);
    rig.disk.failReads(1);
    rig.rest(5);
    for (int i = 0; i < 40; i++) {
      rig.disk.failReads(i % 2);
      rig.world.runFor(Duration.ofMillis(500));
      assertThat(rig.store.trouble()).isEqualTo(Trouble.DISK_FAILING);
    }
  }

  private void slowDown(int millis) {
    rig.settings = EngineSettings.defaults(0, 1 << 20);
    rig.open().rest(5);
    rig.disk.latency(millis * 1_000_000L, millis * 1_000_000L + 1);
  }

  private void assertStays(Trouble trouble) {
    rig.world.runUntil(() -> rig.store.trouble() != trouble, Duration.ofSeconds(10));
    assertThat(rig.store.trouble()).isEqualTo(trouble);
  }

  @Test
  void aSlowDiskThatFailsNowAndThenIsNoTrouble() {
    rig.disk.latency(1_000_000, 30_000_000);
    rig.disk.failSyncs(0.05);
    for (int i = 0; i < 500; i++) {
      rig.put(0, "key" + i % 20, value(i, 500));
      rig.sync();
      assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);
    }
  }

  @Test
  void aFullIndexIsTroubleUntilKeysGo() {
    rig.settings = EngineSettings.defaults(0, 64 << 10);
    rig.open();
    for (int i = 0; rig.store.room(true, false) == Store.Put.ACCEPTED; i++) {
      rig.put(0, "key" + i, bytes("v"));
      rig.sync();
    }
    rig.rest(1);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.INDEX_FULL);

    rig.store.replication().drop(0);
    rig.rest(4);
    assertThat(rig.store.trouble()).isEqualTo(Trouble.NONE);
  }

  /** The largest budget leaves only a third more that the index can address. */
  @Test
  void overwritesThatEnlargeEntriesCannotTakeTheIndexAThirdPastItsBudget() {
    rig.settings = EngineSettings.defaults(0, 1 << 20);
    rig.open();
    int keys = 0;
    while (rig.store.room(true, false) != Store.Put.INDEX_FULL) {
      for (int i = 0; i < 100; i++) {
        rig.store.put(0, rig.item("" + keys++, bytes("v")), Work.REPAIR);
      }
      rig.sync();
    }
    for (Work work : List.of(Work.FOREGROUND, Work.REPAIR)) {
      for (int i = 0; i < keys; i++) {
        var wide = new Version(Long.MAX_VALUE / 2, 1, 0);
        rig.store.put(0, new Item(bytes("" + i), wide, Long.MAX_VALUE, bytes("v")), work);
        if (i % 100 == 0) {
          rig.sync();
        }
      }
    }

    assertThat(rig.store.indexShare()).isBetween(1.2, 1.33);
    var noLarger = new Version(Long.MAX_VALUE / 2 + 1, 1, 0);
    assertThat(rig.store.put(0, Item.tombstone(bytes("0"), noLarger), Work.FOREGROUND))
        .isEqualTo(Store.Put.ACCEPTED);
  }

  @Test
  void aSpareFileThatAPowerCutLeftUnderTwoNamesIsNotUsedTwice() {
    rig.open();
    rig.put(0, "key", bytes("v"));
    rig.rest(3);
    rig.kill();
    rig.disk.fileNames().stream()
        .filter(name -> name.startsWith("log-"))
        .forEach(name -> rig.disk.link(name, name + "000"));
    rig.disk.capacity(rig.disk.usedBytes());
    rig.open().rest(3);
    rig.kill();

    assertThat(rig.open().store.integrity().hasLostKeys()).isFalse();
    assertThat(rig.read(0, "key")).isEqualTo(bytes("v"));
  }
}
