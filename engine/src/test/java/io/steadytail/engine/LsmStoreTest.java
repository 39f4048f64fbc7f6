package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static io.steadytail.engine.StoreRig.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The contract of {@link Store}, a clause at a time. */
class LsmStoreTest {
  private final StoreRig rig = new StoreRig(1);

  @Test
  void anItemShowsOnlyOnceItIsDurable() {
    Item item = rig.open().put(0, "fare", bytes("12.50"));
    assertThat(rig.store.get(0, item.key())).isNull();
    assertThat(rig.store.newestAccepted(0, item.key())).isEqualTo(item.version());
    assertThat(rig.store.replication().head().sequence()).isZero();
    rig.sync();
    assertThat(rig.store.get(0, item.key()).version()).isEqualTo(item.version());
    assertThat(rig.cachedValue(0, item.key())).isEqualTo(item.value());
  }

  @Test
  void anOlderVersionIsAcceptedAndChangesNothing() {
    Item older = rig.open().item("fare", bytes("old"));
    rig.put(0, "fare", bytes("new"));
    assertThat(rig.store.put(0, older, Work.FOREGROUND)).isEqualTo(Put.ACCEPTED);
    rig.sync();
    assertThat(rig.store.put(0, older, Work.FOREGROUND)).isEqualTo(Put.ACCEPTED);
    rig.powerCycle();
    assertThat(rig.read(0, "fare")).isEqualTo(bytes("new"));
    assertThat(rig.store.replication().head().sequence()).isEqualTo(1);
  }

  @Test
  void ofAKeysPutsInOneCommitOnlyTheLastIsWritten() {
    rig.open().rest(1);
    long before = rig.store.stats().tailBytes();
    for (int i = 0; i < 10; i++) {
      rig.put(0, "hot", value(i, 900));
    }
    rig.sync();

    assertThat(rig.store.stats().tailBytes() - before).isEqualTo(1024);
    rig.powerCycle();
    assertThat(rig.read(0, "hot")).isEqualTo(value(9, 900));
  }

  @Test
  void aPutIsDurableWhenItIsSaidToBeAlthoughANewerOneWaitsForALaterCommit() {
    rig.open().rest(1);
    rig.put(0, "hot", bytes("first"));
    boolean[] durable = {false};
    rig.store.whenDurable(() -> durable[0] = true);
    rig.put(0, "hot", value(1, 30_000));
    rig.await(() -> durable[0]);
    rig.powerCycle();

    assertThat(rig.read(0, "hot")).isEqualTo(bytes("first"));
  }

  @Test
  void aReadReturnsTheVersionThatItStartedOn() {
    rig.open().put(0, "fare", value(1, 3000));
    rig.sync();
    rig.powerCycle();
    List<byte[]> answers = new ArrayList<>();
    rig.disk.latency(20_000_000_000L, 20_000_000_000L);
    rig.store.readValue(0, bytes("fare"), Work.FOREGROUND, Long.MAX_VALUE, answers::add);
    rig.disk.latency(10_000, 10_000);
    for (int i = 0; i < 300; i++) {
      rig.put(0, "fare", value(i + 2, 1000));
      rig.sync();
    }
    assertThat(answers).isEmpty();
    rig.await(() -> !answers.isEmpty());
    assertThat(answers.getFirst()).isEqualTo(value(1, 3000));
    assertThat(rig.read(0, "fare")).isEqualTo(value(301, 1000));
  }

  @Test
  void anExpiredReadIsNotServedAndIsNoDamage() {
    rig.open().put(0, "fare", bytes("12.50"));
    rig.sync();
    rig.powerCycle();
    List<byte[]> answers = new ArrayList<>();
    rig.store.readValue(0, bytes("fare"), Work.FOREGROUND, rig.world.nowNanos() - 1, answers::add);
    assertThat(answers).containsExactly((byte[]) null);
    assertThat(rig.store.stats().valueDiskReads()).isZero();
    assertThat(rig.reportedDamage).isEmpty();
  }

  @Test
  void theLargestKeysAndValuesSurviveCleaning() {
    rig.settings = EngineSettings.defaults(1 << 20, 1 << 20);
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    rig.open().put(0, key, value(0, Limits.MAX_VALUE_BYTES));
    rig.put(0, "", new byte[0]);
    for (int i = 1; i < 12; i++) {
      rig.put(0, "other", value(i, Limits.MAX_VALUE_BYTES / 2));
    }
    rig.rest(10);
    assertThat(rig.store.stats().movedBytes()).isGreaterThanOrEqualTo(Limits.MAX_VALUE_BYTES);
    rig.powerCycle();
    assertThat(rig.read(0, key)).isEqualTo(value(0, Limits.MAX_VALUE_BYTES));
    assertThat(rig.read(0, "")).isEmpty();
  }

  @Test
  void aRolledBackStoreNeverReachesItsLostHistoryAgain() {
    rig.open().put(0, "a", bytes("1"));
    rig.sync();
    Position kept = rig.store.replication().head();
    SimDisk.Snapshot snapshot = rig.disk.snapshot();
    rig.put(0, "a", bytes("2"));
    rig.sync();
    Position lost = rig.store.replication().head();
    rig.kill();
    rig.disk.rollBack(snapshot);
    for (int i = 0; i < 40; i++) {
      rig.open().put(0, "a", bytes("3"));
      rig.sync();
    }
    assertThat(rig.store.replication().hasReached(kept)).isTrue();
    assertThat(rig.store.replication().hasReached(Position.START)).isTrue();
    assertThat(rig.store.replication().hasReached(lost)).isFalse();
  }

  @Test
  void aCrashLoopDoesNotMakeAStoreForgetWhatOthersHaveSeen() {
    Position seen = Position.START;
    for (int i = 0; i < 70; i++) {
      seen = rig.open().store.replication().head();
      rig.world.runFor(Duration.ofMillis(50));
      rig.kill();
    }

    for (int i = 0; i < 150; i++) {
      rig.open().put(0, "a", bytes("1"));
      rig.sync();
      rig.kill();
    }

    assertThat(rig.open().store.replication().hasReached(seen)).isTrue();
  }

  @Test
  void aFullIndexRefusesOnlyNewKeys() {
    rig.settings = EngineSettings.defaults(0, 64 << 10);
    rig.open();
    for (int i = 0; rig.store.room(true, false) == Put.ACCEPTED; i++) {
      rig.put(0, "key" + i, bytes("v"));
      rig.sync();
    }
    assertThat(rig.store.put(0, rig.item("new", bytes("v")), Work.FOREGROUND))
        .isEqualTo(Put.INDEX_FULL);
    rig.put(0, "key0", bytes("newer"));
    rig.store.replication().drop(0);
    rig.rest(1);
    rig.put(0, "new", bytes("v"));
  }

  @Test
  void writesThatWereAdmittedFindRoomLongAfterAdmissionHasStopped() {
    rig.open().disk.failSyncs(1);
    int admitted = 0;
    int stored = 0;
    while (rig.store.put(0, rig.item("a", value(1, 1000)), Work.FOREGROUND) == Put.ACCEPTED) {
      stored++;
      admitted += rig.store.room(true, false) == Put.ACCEPTED ? 1 : 0;
    }
    assertThat(stored).isBetween(3 * admitted, 5 * admitted);
  }

  @Test
  void aStalledDiskMakesItBusyAndBackgroundWritesGoFirst() {
    rig.open().disk.failSyncs(1);
    while (rig.store.put(0, rig.item("a", value(1, 1000)), Work.REPAIR) == Put.ACCEPTED) {
      assertThat(rig.store.room(true, false)).isEqualTo(Put.ACCEPTED);
    }
    Item last = rig.item("a", value(2, 200_000));
    assertThat(rig.store.put(0, last, Work.FOREGROUND)).isEqualTo(Put.ACCEPTED);
    assertThat(rig.store.room(false, false)).isEqualTo(Put.BUSY);
    rig.rest(5);
    assertThat(rig.store.get(0, last.key())).isNull();
    rig.disk.heal();
    rig.sync();
    rig.powerCycle();
    assertThat(rig.read(0, "a")).isEqualTo(last.value());
  }

  @Test
  void theSchedulerIsWarnedWellBeforeTheLogsQueueRefuses() {
    rig.open();
    int puts = 0;
    int beforeWarning = 0;
    while (rig.store.room(true, false) == Put.ACCEPTED) {
      beforeWarning += rig.pacer.fullReports() == 0 ? 1 : 0;
      rig.store.put(0, rig.item("key-" + puts, value(puts++, 100)), Work.FOREGROUND);
    }
    assertThat(beforeWarning).isBetween(puts / 2, puts * 3 / 4);
  }

  @Test
  void anotherClustersFolderIsRefusedAndLeftAlone() {
    rig.open().put(0, "fare", bytes("12.50"));
    rig.sync();
    rig.kill();
    SimDisk.Snapshot before = rig.disk.snapshot();
    rig.clusterId = new UUID(1, 2);
    assertThatThrownBy(rig::open).hasMessageContaining("belongs to another cluster");
    assertThat(rig.disk.snapshot()).usingRecursiveComparison().isEqualTo(before);
  }
}
