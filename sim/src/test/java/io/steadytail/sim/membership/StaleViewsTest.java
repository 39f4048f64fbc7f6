package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.testkit.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs: the nodes are well, but a client or a command has another view of them. */
class StaleViewsTest {
  private final Datacentre centre = Datacentre.of(3);

  /** See journal/bugs/rolling-restart-outruns-name-cache.md. */
  @Test
  void aClientWhoseNamesLagIsServedAfterARollingRestart() throws Exception {
    var caller = new Caller(centre);
    put(caller, "fare");
    long startNanos = centre.world.nowNanos();

    for (Machine node : centre.machines) {
      node.stop();
      node.advertised = node.name;
      node.host = "new-" + node.name;
      // The nodes see each new address at once, and the caller keeps the old ones.
      for (Machine asker : centre.machines) {
        for (Machine asked : centre.machines) {
          centre.network.misroute(asker.host, asked.name, asked.host);
        }
      }
      node.start();
      centre.world.await(() -> node.started);
      centre.runFor(5);
    }

    assertThat(centre.world.nowNanos() - startNanos).isLessThan(30_000_000_000L);
    KnownBug.expectFailure("REFUSED", () -> put(caller, "fare"));
    centre.machines.forEach(node -> centre.network.misroute("caller", node.name, node.host));
    centre.runFor(3);
    put(caller, "fare");
  }

  /**
   * A client with no periodic refresh reloads the topology only after an error or a close. See
   * journal/bugs/restarted-node-gets-no-cluster-clients.md.
   */
  @Test
  void aClusterClientHearsThatANodeIsBack() throws Exception {
    int nodeId = centre.map().named(centre.node(0).name).id();
    var redis = new RedisCaller(centre, nodeId);
    var newcomer = new RedisCaller(centre, nodeId);
    Machine away = centre.node(2);
    redis.call("CLUSTER SLOTS");
    away.stop();
    for (int second = 0; second < 10; second++) {
      readsKeys(redis);
      redis.call("CLUSTER SLOTS");
      centre.runFor(1);
    }
    String topology = redis.call("CLUSTER SLOTS");
    assertThat(topology).contains(centre.node(1).host).doesNotContain(away.host);

    away.start();
    centre.awaitHealthy();
    for (int second = 0; second < 60; second++) {
      topology = readsKeys(redis) ? topology : newcomer.call("CLUSTER SLOTS");
      centre.runFor(1);
    }

    String last = topology;
    assertThat(newcomer.call("CLUSTER SLOTS")).contains(away.host);
    KnownBug.expectFailure(
        "its topology", () -> assertThat(last).as("its topology").contains(away.host));
  }

  /** See journal/bugs/status-takes-silence-for-an-outage.md. */
  @Test
  void statusCountsNoPartitionThatIsServedAsUnavailable() throws Exception {
    centre.hiddenFromOperator = centre.allBut(centre.leader());

    ClusterStatus status = centre.status();

    var caller = new Caller(centre);
    IntStream.range(0, 200).forEach(key -> put(caller, "key" + key));
    assertThat(status.nodes()).filteredOn(node -> !node.serving()).hasSize(2);
    KnownBug.expectFailure(
        "unavailable", () -> assertThat(status.unavailablePartitions()).as("unavailable").isZero());
  }

  /** Whether no read gave it a reason to reload. */
  private static boolean readsKeys(RedisCaller redis) {
    return IntStream.range(0, 20).allMatch(key -> redis.call("GET key" + key).equals("$-1"));
  }

  private static void put(Caller caller, String key) {
    byte[] bytes = key.getBytes(UTF_8);
    caller.<Boolean>call(
        outcome -> caller.store.put(bytes, bytes, Expiry.NEVER, caller.deadline(), outcome));
  }
}
