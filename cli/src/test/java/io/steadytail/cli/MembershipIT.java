package io.steadytail.cli;

import static io.steadytail.cli.TestClients.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.SteadytailClient;
import io.steadytail.core.Release;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, against real processes. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
class MembershipIT {
  private static final int KEYS = 200;

  @TempDir Path dir;

  @Test
  void nodesAreDrainedRemovedAndGivenUpWithoutLosingAKey() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=64");
      try (SteadytailClient client = TestClients.of(cluster)) {
        for (int key = 0; key < KEYS; key++) {
          client.put(bytes(key), bytes("value " + key));
        }
        assertThat(cluster.run("init").failed()).contains("already in the cluster");
        assertThat(cluster.run("node", "remove", "node-0").failed()).contains("three are needed");
        assertThat(cluster.run("node", "remove", "nobody").failed()).contains("no node named");

        cluster.awaitHealthy();
        cluster.run("node", "drain", "node-1").succeeded();
        assertThat(cluster.run("node", "safe-to-stop", "node-2").failed())
            .contains("being drained");
        cluster.run("node", "drain", "node-1", "--cancel").succeeded();

        cluster.up("--nodes", 4);
        assertThat(cluster.run("node", "remove", "node-0").succeeded()).endsWith("Removed node-0.");

        cluster.awaitHealthy();
        cluster.kill(1, 2);
        cluster.start(2);
        assertThat(cluster.run("status").succeeded())
            .contains("NOT HEALTHY", "node-1 doesn't answer", Release.VERSION);
        assertThat(cluster.run("status", "--check").status()).isOne();
        // Only node 2's process died, so it proves that it is no snapshot.
        assertThat(cluster.run("node", "remove", "node-1").succeeded()).contains("lack a copy");

        assertThat(cluster.up("--nodes", 5)).contains("Starting node-4.");
        cluster.awaitHealthy();
        for (int key = 0; key < KEYS; key++) {
          assertThat(client.get(bytes(key))).isEqualTo(bytes("value " + key));
        }
      }
    }
  }
}
