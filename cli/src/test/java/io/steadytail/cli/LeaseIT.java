package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Leases on real processes and real clocks, shortened to ten seconds. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
class LeaseIT {
  @TempDir Path dir;

  @Test
  void twoNodesOfFiveAreGivenUpWithoutForceAndThenGetNoLease() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up(
          "--nodes=5",
          "--set=partitions=16",
          "--set=shards=1",
          "--set=experiments=true",
          "--set=lease=10s");
      cluster.kill(0, 1);
      cluster.run("node", "remove", "--no-wait", "node-0", "node-1");
      Shell.eventually(
          () -> assertThat(cluster.run("status").output()).contains("accept-loss node-0 node-1"));

      cluster.run("accept-loss", "--yes", "node-0", "node-1").succeeded();
      cluster.awaitHealthy();

      cluster.kill(2, 3, 4);
      for (int node = 0; node < 2; node++) {
        // Commands don't ask a node that their folder marks as removed.
        Files.deleteIfExists(cluster.file(node, ".removed"));
        cluster.start(node);
      }
      Shell.eventually(
          () -> assertThat(cluster.run("status").output()).contains("no lease on node-0, node-1"));
      // Longer than nodes wait for the cluster's calls.
      Thread.sleep(4000);
      assertThat(cluster.run("status").output())
          .contains("no lease on node-0, node-1", "start node-2, node-3, node-4");
    }
  }
}
