package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Damage, failing disks, full disks and cleaning (R9). */
class DiskScenariosTest extends Scene {
  @Scenario("model: damage,damage_keeps_cursor")
  void aDamagedDiskDoesNotTrustItsCursors() {
    stopRepair().from(a);
    String value = putMissing(a, KEY);
    putMany("moves it out of the log that a start replays", 40, 500);
    pass(1000);
    put("saves the cursors again");
    pass(1000);
    b.crash();
    Damage.toText(this, b, "run", KEY);
    b.start();

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario("pitfall 19: damage in the middle of a log taken for a torn tail")
  void damageBeforeTheEndOfTheLogIsNotATornTail() {
    stopRepair();
    putMissing(c, KEY);
    String later = putMissing(c, "written after it");
    a.crash();
    Damage.toText(this, a, "log", KEY);
    Gate apart = separate(a, b);
    a.start();
    pass(3000);

    assertRefused(tryRead(a, c, "written after it"));
    assertThat(a.isWhole()).isFalse();
    apart.lift();
    assertThat(read(a, c, "written after it")).isEqualTo(later);
  }

  @Scenario
  void aRebuiltCopyIsCalledWholeOnlyOnceAPowerCutWouldLeaveItSo() {
    String value = put(KEY);
    wipe(c);
    dataOf(c).latency(20_000_000, 30_000_000);
    await(c::isWhole);
    restart(c);
    wipe(b);
    vouchForRestartsBeside(b, c);

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aDamagedLogIsKnownBadSoASecondLossStopsThePartition() {
    stopRepair();
    putMissing(c, KEY);
    a.crash();
    b.crash();
    Damage.toText(this, a, "log", KEY);
    dataOf(b).wipe();
    a.start();
    b.start();
    pass(3000);

    assertThat(a.behind()).singleElement().matches(copy -> copy.knownBad());
    assertRefused(tryRead(a, c, KEY));
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
  }

  @Scenario
  void aPowerCutThatGarblesTheSectorAfterEveryLogNeedsNoOperator() {
    put("deleted");
    delete("deleted");
    awaitPurge("deleted");
    String value = put(KEY);
    pass(20);
    cluster.members().forEach(SimNode::cutPower);
    cluster.members().forEach(node -> dataOf(node).garbleAfterLogs(8));
    cluster.members().forEach(SimNode::start);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void readErrorsWhileTwoNodesStartCostOnlyTime() {
    String value = put(KEY);
    putMany("moves it out of the log that a start replays", 40, 500);
    for (SimNode node : List.of(a, b)) {
      dataOf(node).failReads(0.8);
      restart(node);
    }
    pass(8000);
    List.of(a, b).forEach(node -> dataOf(node).heal());

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aValueThatALostTombstoneUncoversIsNotServed() {
    putMany("makes merges rare", 1000, 1);
    // A merge in between leaves no older run for the value to come back from. About one
    // try in four gets there, and each is checked.
    for (String key = KEY; !loseTombstoneOf(key); key += "!") {
      assertThat(key).hasSizeLessThan(KEY.length() + 50);
    }
  }

  private boolean loseTombstoneOf(String key) {
    put(key);
    putMany("keeps its segment " + key.length(), 20, 500);
    pass(1000);
    Map<String, byte[]> before = dataOf(a).snapshot().files();
    delete(key);
    awaitPurge(key);
    putMany("moves the purge out of the log that a start replays", 20, 500);
    pass(1000);
    put("saves the eras again");
    pass(1000);
    a.crash();
    Map<String, byte[]> after = dataOf(a).snapshot().files();
    after.keySet().stream()
        .filter(name -> name.startsWith("run-") && !before.containsKey(name))
        .filter(name -> new String(after.get(name), StandardCharsets.ISO_8859_1).contains(key))
        .forEach(dataOf(a)::remove);
    Gate apart = stop(PeerMessage.class).to(a);
    a.start();
    await(a::hasStarted);
    boolean uncovered = entryOn(a, key) != null;
    apart.lift();
    awaitWhole(a);

    assertEveryPairReads(key, null);
    return uncovered;
  }

  @Scenario("pitfall 5: a read error taken for absence")
  void anUnreadableValueIsNeitherAbsentNorForgotten() {
    stopRepair();
    put(KEY);
    putMissing(c, KEY);
    putMany("moves it out of the log that a start replays", 40, 500);
    restart(a);
    awaitWhole(a);
    long counter = entryOn(a, KEY).version().counter();
    Gate apart = separate(a, b);
    Damage.toValue(this, a, KEY);

    assertRefused(tryRead(a, c, KEY));
    Gate blinkers = stop(Request.class).from(client).to(b);
    String newer = put(KEY);
    assertThat(entryOn(a, KEY).version().counter()).isGreaterThan(counter);
    blinkers.lift();
    apart.lift();
    assertEveryPairReads(KEY, newer);
  }

  @Scenario
  void theScrubHealsAValueThatNobodyReads() {
    put(KEY);
    putMany("seals the segment", 40, 500);
    Damage.toValue(this, a, KEY);

    await(() -> a.count(Event.VALUES_HEALED) > 0);
  }

  /** Only the wiped disk could have shown that the write was never acknowledged. */
  @Scenario
  void aDamagedValueThatOnlyAWipedDiskMayHaveSharedAsksForAnOperator() {
    Gate noRepair = stopRepair();
    putOnlyOn(a, KEY);
    putMany("seals the segment", 40, 500);
    b.crash();
    dataOf(b).wipe();
    Damage.toValue(this, a, KEY);
    b.start();
    noRepair.lift();
    awaitStatus(now -> now.problems().toString().contains("accept-loss A B"));

    String other = put("another key");
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    assertEveryPairReads("another key", other);
  }

  /** The command reaches every partition, also those that it was not meant for. */
  @Scenario
  void aWriteOfTwoDisksIsNotGivenUpWhenOnlyOneIsNamed() {
    Gate noRepair = stopRepair();
    putMissing(c, KEY);
    putMany("seals the segment", 40, 500);
    b.crash();
    dataOf(b).wipe();
    Damage.toValue(this, a, KEY);
    b.start();
    await(b::hasStarted);
    cluster.operator().acceptLoss(List.of(a));
    pass(5000);
    // The command leaves the partition out of that order, but an older release's does not.
    var order = new LossOrder(2, Set.of(a.id()), Map.of(0, List.of()));
    List.of(a, b, c).forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));
    pass(3000);

    assertRefused(tryRead(b, c, KEY));
    noRepair.lift();
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
  }

  @Scenario("pitfall 18: a failed sync is retried and believed")
  void nothingIsAcknowledgedOnTheStrengthOfAFailedSync() {
    stopRepair();
    Gate third = stop(Request.Write.class).to(c);
    dataOf(a).failSyncs(1);
    Operation put = startPut(client, KEY);
    pass(100);
    assertThat(put.hasEnded()).isFalse();
    dataOf(a).heal();
    a.start();
    saved(put);
    String next = put("next");
    third.lift();
    a.cutPower();
    b.crash();
    dataOf(b).wipe();
    a.start();
    b.start();
    vouchForRestartsBeside(b, a);

    assertEveryPairReads(KEY, put.value());
    assertEveryPairReads("next", next);
  }

  @Scenario("pitfall 22: writes stay refused after space is freed")
  void aFullDiskRefusesWritesServesReadsAndRecovers() {
    String value = put(KEY);
    fillDisks();

    assertEveryPairReads(KEY, value);
    cluster.members().forEach(node -> dataOf(node).heal());
    pass(2000);
    assertEveryPairReads(KEY, put(KEY));
    assertThat(cluster.members()).allMatch(node -> node.starts() == 1);
  }

  @Scenario("pitfall 16: compaction short of space drops a tombstone but not its value")
  void deletesOnANearlyFullDiskStayDeleted() {
    putMany("old", 10, 500);
    fillDisks();
    for (int i = 0; i < 10; i++) {
      delete("old" + i);
    }
    for (int i = 0; i < 10; i++) {
      awaitPurge("old" + i);
    }
    cluster.members().forEach(this::restart);

    for (int i = 0; i < 10; i++) {
      assertEveryPairReads("old" + i, null);
    }
  }

  /** Each start on a full disk renames the spare files. Under two names one would be used twice. */
  @Scenario
  void crashesAndPowerCutsOnAFullDiskLoseNothing() {
    String value = put(KEY);
    pass(500);
    SimDisk disk = dataOf(a);
    disk.capacity(disk.usedBytes());
    for (int round = 0; round < 10; round++) {
      List<String> renamed = restartUntilOneIsRenamed(a, disk.fileNames());
      restartUntilOneIsRenamed(a, renamed);
      a.cutPower();
      a.start();
      await(a::hasStarted);
      pass(100);
    }
    disk.heal();
    b.crash();
    dataOf(b).wipe();
    b.start();

    assertEveryPairReads(KEY, value);
  }

  /** Gives the names that are new by then. */
  private List<String> restartUntilOneIsRenamed(SimNode node, List<String> files) {
    SimDisk disk = dataOf(node);
    node.crash();
    List<String> before = disk.fileNames();
    node.start();
    await(() -> !disk.fileNames().containsAll(files));
    return disk.fileNames().stream().filter(name -> !before.contains(name)).toList();
  }

  @Scenario("pitfall 17: the cleaner writes back a value that was deleted and purged meanwhile")
  void aSlowCleanerRevivesNothing() {
    dataOf(a).latency(1_000_000, 40_000_000);
    for (int round = 0; round < 6; round++) {
      putMany("churn", 30, 900);
      for (int i = round % 2; i < 30; i += 2) {
        delete("churn" + i);
      }
      pass(300);
    }
    awaitPurge("churn1");
    assertThat(a.cleanedBytes()).isPositive();
    restart(a);
    awaitWhole(a);

    for (int i = 1; i < 30; i += 2) {
      assertThat(valueOn(a, "churn" + i)).isNull();
    }
    // A node counts such a slow disk as sick in the end, so that fault must be lifted.
    dataOf(a).latency(20_000, 400_000);
  }

  @Scenario("pitfall 21: a cache keyed on file ids that are used again")
  void valuesStayRightWhileSegmentsAreRecycled() {
    Map<String, String> latest = new HashMap<>();
    for (int i = 0; i < 400; i++) {
      String key = "churn" + i % 7;
      latest.put(key, saved(client.put(key, 900, Expiry.NEVER, PATIENT, NOTHING)).value());
      String other = "churn" + i * 3 % 7;
      assertThat(saved(client.get(other, true, PATIENT, NOTHING)).value())
          .isEqualTo(latest.get(other));
    }
    await(() -> a.cleanedBytes() > 100_000);
  }

  /** Writes until one is refused. */
  private void fillDisks() {
    cluster.members().forEach(node -> dataOf(node).capacity(400_000));
    for (int i = 0; ; i++) {
      assertThat(i).as("the disks fill").isLessThan(1000);
      Operation put =
          finish(client.put("ballast" + i, 1000, Expiry.NEVER, Duration.ofSeconds(1), NOTHING));
      if (put.result() == Result.REFUSED) {
        assertThat(put.toString()).containsIgnoringCase("full");
        return;
      }
    }
  }
}
