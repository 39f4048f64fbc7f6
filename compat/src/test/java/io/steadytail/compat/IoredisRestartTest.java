package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.Slots;
import io.steadytail.testkit.process.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IoredisRestartTest {
  private static final String SLOT = "" + Slots.of("{a}".getBytes(StandardCharsets.UTF_8));

  /**
   * One client sends throughout the restart of its node, and the other only afterwards. A third
   * refreshes its topology, and holds a watch while the node returns.
   */
  @Test
  void unawaitedCommandsKeepTheirOrderAndAWatchItsConnection(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.started(dir, 3);
        Driver busy = open(cluster, "");
        Driver idle = open(cluster, "");
        Driver watcher = open(cluster, "100")) {
      int node = Math.toIntExact((Long) busy.call("portOfSlot", SLOT)) - cluster.port;
      assertThat(idle.call("portOfSlot", SLOT)).isEqualTo((long) cluster.port + node);

      busy.call("count", "{a}busy");
      awaitMoreIncrements(busy, "{a}busy");
      cluster.kill(node);
      eventually(() -> watcher.call("watch", "{a}watched"));
      cluster.start(node);
      cluster.awaitHealthy();
      idle.call("count", "{a}idle");
      awaitMoreIncrements(busy, "{a}busy");
      awaitMoreIncrements(idle, "{a}idle");

      for (Driver client : List.of(busy, idle)) {
        assertThat(
                ((List<?>) client.call("counted"))
                    .stream().map(Long.class::cast).filter(n -> n > 0))
            .isNotEmpty()
            .isSorted();
      }

      busy.call("set", "{a}watched", "theirs");
      assertThat(watcher.call("transact", "{a}watched", "mine")).isNull();
    }
  }

  private static Driver open(TestCluster cluster, String refreshMillis) throws Exception {
    Driver client =
        ScriptDriver.open(
            "node", "clients/driver.js", "ioredis", "cluster", cluster.port, refreshMillis);
    eventually(() -> client.call("mset", "{a}busy", "0", "{a}idle", "0"));
    return client;
  }

  private static void awaitMoreIncrements(Driver client, String key) throws Exception {
    long before = eventually(() -> Long.parseLong((String) client.call("get", key)));
    eventually(
        () ->
            assertThat(Long.parseLong((String) client.call("get", key)))
                .isGreaterThan(before + 1000));
  }
}
