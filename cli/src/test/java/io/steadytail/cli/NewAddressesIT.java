package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes come back on other machines, with other addresses and more cores. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NewAddressesIT {
  private static final String NEW_HOST = "127.0.78.1";

  @TempDir Path scratch;

  @Test
  void theClusterStartsByItselfAndSaysThatItKeepsItsShards() throws Exception {
    List<Process> moved = new ArrayList<>();
    var cluster = new TestCluster(scratch.resolve("cluster"));
    try {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      assertThat(cluster.redis(0, "set", "fare", "12.50")).isEqualTo("OK");
      cluster.kill(0, 1, 2);
      for (int node = 0; node < 3; node++) {
        Path config = cluster.file(node, ".conf");
        Files.writeString(
            config,
            Files.readString(config)
                .replace(TestCluster.HOST, NEW_HOST)
                .replace("shards = 1", "shards: 3\nlisten = " + NEW_HOST));
        moved.add(
            Shell.builder(Shell.STEADYTAIL, "server", "--config", config)
                .redirectErrorStream(true)
                .redirectOutput(scratch.resolve(node + ".log").toFile())
                .start());
      }

      String seed = NEW_HOST + ":" + cluster.port;
      Shell.eventually(
          () -> Shell.run(Shell.STEADYTAIL, "status", "--check", "--seeds", seed).succeeded());
      assertThat(
              Shell.run("redis-cli", "-h", NEW_HOST, "-p", cluster.port, "get", "fare").succeeded())
          .isEqualTo("12.50");
      assertThat(scratch.resolve("0.log"))
          .content()
          .contains("joined with 1 shards", "with 1 shards\n");
      assertThat(moved.getFirst().info().arguments().orElseThrow()).contains("-Xms720m");
    } finally {
      for (Process node : moved) {
        node.destroyForcibly().waitFor();
      }
      cluster.close();
    }
  }
}
