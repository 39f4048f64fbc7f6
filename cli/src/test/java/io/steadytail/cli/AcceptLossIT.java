package io.steadytail.cli;

import static io.steadytail.cli.TestClients.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Several disks are lost at once, on real processes. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
class AcceptLossIT {
  private static final int KEYS = 1000;
  private static final int FOLLOWERS = 10;

  @TempDir Path dir;

  @Test
  void acceptLossSaysWhatItCostsAndKeepsWhatRemains() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      try (SteadytailClient client = TestClients.of(cluster)) {
        for (int key = 0; key < KEYS; key++) {
          client.put(bytes(key), bytes("value " + key));
        }
        // A record that a flush has covered is never replayed, so damage to it would not show.
        for (int attempt = 0; ; attempt++) {
          String marker = "damage me " + attempt + "!";
          client.put(bytes(marker), bytes("lost"));
          for (int key = KEYS; key < KEYS + FOLLOWERS; key++) {
            client.put(bytes(key), bytes("value " + key));
          }
          cluster.kill(0, 1, 2);
          boolean flushed = !places("run-", marker).isEmpty();
          if (!flushed) {
            damageEveryLog(marker);
          }
          for (int node = 0; node < 3; node++) {
            cluster.start(node);
          }
          if (!flushed) {
            break;
          }
          cluster.awaitHealthy();
        }
        awaitStatus(cluster, "16 partitions", "accept-loss node-0 node-1 node-2");

        assertThat(cluster.run("accept-loss", "node-0", "node-1", "node-2").failed())
            .contains("16 partitions have only damaged or old copies", "--yes");
        assertThat(cluster.run("status").output()).contains("16 are unavailable");
        cluster.run("accept-loss", "--yes", "node-0", "node-1", "node-2").succeeded();
        cluster.awaitHealthy();
        for (int key = 0; key < KEYS + FOLLOWERS; key++) {
          assertThat(client.get(bytes(key))).isEqualTo(bytes("value " + key));
        }
      }
    }
  }

  @Test
  void aDiskThatTurnsUpAfterwardsUndoesNoConditionalWrite(@TempDir Path shelf) throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      cluster.kill(2);
      try (SteadytailClient client = TestClients.of(cluster)) {
        for (int key = 0; key < FOLLOWERS; key++) {
          client.put(bytes(key), bytes("lost"));
          client.put(bytes(key), bytes("lost"));
        }
      }
      cluster.kill(0, 1);
      Files.move(cluster.folder(0), shelf.resolve("found"));
      Files.move(cluster.folder(1), shelf.resolve("gone"));
      for (int node = 2; node >= 0; node--) {
        cluster.start(node);
      }
      awaitStatus(cluster, "16 partitions", "accept-loss node-0 node-1");
      assertThat(cluster.run("accept-loss", "--yes", "--force", "node-0", "node-1").succeeded())
          .contains("steadytail standby open");
      cluster.awaitHealthy();
      awaitStatus(cluster, "closed to writes", "steadytail standby open");

      try (SteadytailClient client = TestClients.of(cluster)) {
        assertThatThrownBy(() -> client.put(bytes(0), bytes("early")))
            .hasMessageContaining("read-only");
        cluster.run("standby", "open").succeeded();
        for (int key = 0; key < FOLLOWERS; key++) {
          assertThat(client.putIfAbsent(bytes(key), bytes("since"), Expiry.NEVER)).isTrue();
        }
        cluster.kill(0);
        Files.move(cluster.folder(0), shelf.resolve("spare"));
        Files.move(shelf.resolve("found"), cluster.folder(0));
        cluster.start(0);
        awaitStatus(cluster, "node-0 keeps 10 values unused", "node discard node-0");
        assertValuesStand(client);
        cluster.run("node", "discard", "node-0", "--yes").succeeded();
        cluster.awaitHealthy();
        assertValuesStand(client);
      }
    }
  }

  @Test
  void aLoneSurvivorTakesTwoNewNodesAtOnce() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      cluster.kill(1, 2);
      assertThat(cluster.run("node", "remove", "node-1", "node-2").failed())
          .contains("have lost two copies", "accept-loss node-1 node-2");
      assertThat(cluster.run("accept-loss", "--yes", "node-1", "node-2").failed())
          .contains("nothing was changed", "add nodes first");

      cluster.up("--nodes", 5, "--no-wait");

      awaitStatus(cluster, "node-3", "node-4", "accept-loss");
      assertThat(cluster.run("accept-loss", "--yes", "node-1", "node-2").failed())
          .contains("nothing was changed", "--force");
      cluster.run("accept-loss", "--yes", "--force", "node-1", "node-2").succeeded();
      cluster.awaitHealthy();
    }
  }

  private static void assertValuesStand(SteadytailClient client) {
    for (int key = 0; key < FOLLOWERS; key++) {
      assertThat(client.get(bytes(key))).isEqualTo(bytes("since"));
    }
  }

  private static void awaitStatus(TestCluster cluster, String... phrases) throws Exception {
    Shell.eventually(() -> assertThat(cluster.run("status").output()).contains(phrases));
  }

  private void damageEveryLog(String text) throws Exception {
    for (var place : places("log-", text).entrySet()) {
      byte[] bytes = Files.readAllBytes(place.getKey());
      bytes[place.getValue()] ^= 1;
      Files.write(place.getKey(), bytes);
    }
  }

  private Map<Path, Integer> places(String prefix, String text) throws Exception {
    var places = new HashMap<Path, Integer>();
    try (var files = Files.find(dir, 3, (f, _) -> f.getFileName().toString().startsWith(prefix))) {
      for (Path file : files.toList()) {
        places.put(file, new String(Files.readAllBytes(file), ISO_8859_1).indexOf(text));
      }
    }
    places.values().removeIf(at -> at < 0);
    return places;
  }
}
