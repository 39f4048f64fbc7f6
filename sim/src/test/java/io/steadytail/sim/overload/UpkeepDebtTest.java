package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static io.steadytail.sim.overload.StarvedCluster.failures;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/**
 * Open bugs: background work that falls behind a load which the cluster takes, or gets ahead of it.
 */
class UpkeepDebtTest {
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final long MILLI = 1_000_000;
  private static final int PARTITIONS = 64;
  private static final int KEYS = 500;
  private static final int RATE = 1000;

  private final List<Operation> calls = new ArrayList<>();
  private SimCluster cluster;
  private SimClient client;
  private SimNode a;
  private SimNode b;
  private SimNode c;

  /** See journal/bugs/busy-partition-never-catches-up.md. */
  @Test
  void aRestartedNodeCatchesUpWithABusyPartition() throws Exception {
    found(1, scaledDown());
    slowDisks(5);
    offer(RATE, 2, this::overwrite);
    c.crash();
    offer(RATE, 1, this::overwrite);
    c.start();

    offer(RATE, 15, this::overwrite);

    assertThat(failures(calls)).isZero();
    assertThat(c.count(Event.REPAIR_KEYS_LISTED)).as("keys listed").isGreaterThan(KEYS);
    KnownBug.expectFailure(
        "has caught up", () -> assertThat(c.isWhole()).as("has caught up").isTrue());
    cluster.world().await(c::isWhole);
  }

  /** See journal/bugs/busy-partition-never-catches-up.md. */
  @Test
  void survivorsSealABusyPartition() throws Exception {
    found(1, scaledDown());
    slowDisks(5);
    offer(RATE, 2, this::overwrite);
    c.crash();

    offer(RATE, 12, this::overwrite);

    assertThat(failures(calls)).isZero();
    KnownBug.expectFailure(
        "is sealed", () -> assertThat(a.isSealed() && b.isSealed()).as("is sealed").isTrue());
    cluster.world().await(() -> a.isSealed() && b.isSealed());
  }

  /** See journal/bugs/purge-floods-the-log.md. */
  @Test
  void aLargePurgeRefusesNoWrite() throws Exception {
    int deleted = 20_000;
    found(1, ReplicaSettings.defaults());
    c.crash(); // So that the first purge takes them all.
    offer(deleted / 2, 2, i -> client.delete(longKey(i), TIMEOUT, NOTHING));
    c.start();
    cluster.world().await(c::isWhole);
    slowDisks(20);
    offer(100, 5, this::overwrite);
    assertThat(failures(calls)).isZero();
    assertThat(purged(a)).isZero();

    for (int seconds = 0;
        cluster.members().stream().anyMatch(node -> purged(node) < deleted);
        seconds++) {
      assertThat(seconds).as("seconds until the purge").isLessThan(400);
      offer(50, 1, this::overwrite);
    }
    offer(50, 3, this::overwrite);

    KnownBug.expectFailure("is busy", () -> assertThat(reasons()).isEmpty());
  }

  /** See journal/bugs/busy-nodes-keep-expired-keys.md. */
  @Test
  void busyNodesPurgeExpiredKeys() throws Exception {
    found(PARTITIONS, scaledDown());
    lengthenTurns(5);

    offer(RATE, 24, this::putBriefly);

    // These expired over six eras ago, and four are promised.
    long old = calls.stream().limit(RATE * 4).filter(put -> holds(a, put.key())).count();
    assertThat(failures(calls)).isZero();
    KnownBug.expectFailure("old keys", () -> assertThat(old).as("old keys").isZero());
  }

  /** See journal/bugs/busy-pair-seals-late.md. */
  @Test
  void survivorsSealInTimeAfterAFlood() throws Exception {
    found(PARTITIONS, scaledDown());
    lengthenTurns(10);
    offer(RATE, 24, this::putBriefly);
    assertThat(failures(calls)).isZero();

    c.crash();
    cluster.world().runFor(Duration.ofSeconds(6));

    List<Integer> inTime = List.of(sealed(a), sealed(b));
    KnownBug.expectFailure(
        "sealed partitions",
        () -> assertThat(inTime).as("sealed partitions").containsOnly(PARTITIONS));
    cluster.world().runFor(Duration.ofSeconds(20));
    assertThat(List.of(sealed(a), sealed(b))).containsOnly(PARTITIONS);
  }

  /** See journal/bugs/full-disks-stop-deletes.md. */
  @Test
  void fullDisksGoOnTakingDeletes() throws Exception {
    int keys = 16_000;
    found(1, ReplicaSettings.defaults());
    offer(keys / 10, 10, i -> put(longKey(i), Expiry.NEVER));
    cluster.world().runFor(Duration.ofSeconds(30));
    for (int round = 0; round < 4; round++) {
      cluster.members().stream()
          .map(node -> node.disks().getLast())
          .forEach(disk -> disk.capacity(disk.usedBytes()));
      cluster.world().runFor(Duration.ofSeconds(2));
    }
    assertThat(failures(calls)).isZero();
    assertThat(cluster.members()).allMatch(node -> node.storeOf(0).stats().diskFull());

    offer(2000, keys / 2000, i -> client.delete(longKey(i - keys), TIMEOUT, NOTHING));

    assertThat(calls.subList(keys, keys + 1000)).allMatch(call -> call.result() == Result.OK);
    KnownBug.expectFailure("is busy", () -> assertThat(reasons()).isEmpty());
  }

  private int sealed(SimNode node) {
    List<Integer> counts = new ArrayList<>();
    node.tellReplicas(replicas -> counts.add(replicas.status().sealed()));
    cluster.world().await(() -> !counts.isEmpty());
    return counts.getFirst();
  }

  /** Pages of 4 keys and eras of 3 s, so that a light load and half a minute are enough. */
  private static ReplicaSettings scaledDown() {
    ReplicaSettings real = ReplicaSettings.defaults();
    return new ReplicaSettings(
        real.pingInterval(),
        real.retryInterval(),
        Duration.ofMillis(500),
        real.sealAfter(),
        Duration.ofSeconds(3),
        real.rescanInterval(),
        4,
        real.missingKeysBudget(),
        real.pairPurgesAt(),
        real.receipts());
  }

  /**
   * Tasks take no simulated time. So a busy loop is one that gets to its tasks only now and then.
   */
  private void lengthenTurns(int millis) {
    cluster.members().forEach(node -> takeATurn(node, millis));
  }

  private void takeATurn(SimNode node, int millis) {
    node.resume();
    cluster.world().schedule(1000, node::pause);
    cluster.world().schedule(millis * MILLI, () -> takeATurn(node, millis));
  }

  private boolean holds(SimNode node, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    int partition = cluster.map().partitionOf(bytes);
    return node.storeOf(partition).get(partition, bytes) != null;
  }

  /** Why calls failed, each reason once. */
  private List<String> reasons() {
    return calls.stream()
        .filter(call -> call.hasEnded() && call.result() != Result.OK)
        .map(Operation::toString)
        .map(text -> text.substring(text.indexOf('(')))
        .distinct()
        .toList();
  }

  private static String longKey(int number) {
    return "k".repeat(990) + number;
  }

  private static long purged(SimNode node) {
    return node.count(Event.TOMBSTONES_PURGED);
  }

  private void found(int partitions, ReplicaSettings pace) {
    Blueprint usual = Blueprint.onePartition();
    cluster =
        new SimCluster(
            1,
            new Blueprint(
                3,
                1,
                false,
                usual.cluster().withPartitions(partitions),
                pace,
                FullSize.engine(),
                usual.scheduler()));
    cluster.found();
    a = cluster.members().get(0);
    b = cluster.members().get(1);
    c = cluster.members().get(2);
    client = cluster.newClient(CoordinatorSettings.defaults());
    cluster.world().await(client::hasMap);
    offer(100, 1, i -> put("first" + i, Expiry.NEVER)); // Opens its links.
    calls.clear();
  }

  private void slowDisks(int millis) {
    cluster
        .members()
        .forEach(node -> node.disks().getLast().latency(millis * MILLI, millis * MILLI + 1));
  }

  private Operation overwrite(int call) {
    return put("key" + call % KEYS, Expiry.NEVER);
  }

  private Operation putBriefly(int call) {
    return put("key" + call, Expiry.after(Duration.ofSeconds(1)));
  }

  private Operation put(String key, Expiry expiry) {
    return client.put(key, 20, expiry, TIMEOUT, NOTHING);
  }

  private void offer(int perSecond, int seconds, IntFunction<Operation> call) {
    for (int i = 0; i < perSecond * seconds; i++) {
      calls.add(call.apply(calls.size()));
      cluster.world().runFor(Duration.ofSeconds(1).dividedBy(perSecond));
    }
  }
}
