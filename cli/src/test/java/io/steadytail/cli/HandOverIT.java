package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole cluster is moved by copying its folders. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandOverIT {
  @TempDir Path scratch;

  @Test
  void theCopiesServeWithNoLossToAcceptAndTheOriginalsNeverStartAgain() throws Exception {
    try (var cluster = new TestCluster(scratch.resolve("cluster"))) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      assertThat(cluster.redis(0, "set", "fare", "12.50")).isEqualTo("OK");
      assertRefused(node("hand-over", cluster.folder(0)), 1, "in use");
      cluster.kill(0, 1, 2);

      for (int node = 0; node < 3; node++) {
        Path folder = cluster.folder(node);
        String ticket = node("hand-over", folder).succeeded().replaceAll("(?s).*COPY ", "").strip();
        Files.move(folder, original(node));
        Shell.run("cp", "-a", original(node), folder).succeeded();
        assertRefused(node("adopt", folder), 1, "ticket");
        Shell.run(Shell.STEADYTAIL, "node", "adopt", folder, ticket).succeeded();
      }
      Path config = scratch.resolve("original.conf");
      Files.writeString(
          config,
          Files.readString(cluster.file(0, ".conf"))
              .replaceFirst("(?m)^data *=.*", "data = " + original(0)));
      assertRefused(Shell.run(Shell.STEADYTAIL, "server", "--config", config), 78, "handed over");

      cluster.up();
      cluster.awaitHealthy();
      assertThat(cluster.redis(1, "get", "fare")).isEqualTo("12.50");
    }
  }

  private Path original(int node) {
    return scratch.resolve("original-" + node);
  }

  private static Shell node(String command, Path folder) {
    return Shell.run(Shell.STEADYTAIL, "node", command, folder);
  }

  private static void assertRefused(Shell ended, int status, String why) {
    assertThat(ended.status()).isEqualTo(status);
    assertThat(ended.output()).contains(why);
  }
}
