package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which ends the shipped systemd unit answers with a restart. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DismissalIT {
  @TempDir Path dir;

  @Test
  void aReplacedNodeStaysDownButOneThatFailedDoesNot() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "partitions=16", "--set", "shards=1");
      Path config = cluster.file(2, ".conf");
      Shell failed = Shell.run(Shell.STEADYTAIL, "server", "--config", config);
      assertThat(failed.output()).contains("already in use");
      assertThat(isRestarted(failed)).isTrue();

      cluster.kill(2);
      String settings = Files.readString(config);
      Path old = Files.writeString(dir.resolve("old.conf"), settings);
      Files.writeString(
          config,
          settings
              .replaceFirst("(?m)^data = .*", "data = " + dir.resolve("successor"))
              .replaceFirst("(?m)^port = .*", "port = " + cluster.sparePort));
      Process successor =
          Shell.builder(Shell.STEADYTAIL, "server", "--config", config)
              .redirectErrorStream(true)
              .redirectOutput(dir.resolve("successor.log").toFile())
              .start();
      try {
        Shell.eventually(
            () -> assertThat(cluster.run("status").output()).contains(":" + cluster.sparePort));
        cluster.awaitHealthy();

        Shell replaced = Shell.run(Shell.STEADYTAIL, "server", "--config", old);

        assertThat(replaced.output()).containsAnyOf("already runs", "has since been started");
        assertThat(isRestarted(replaced)).as(replaced.output()).isFalse();
      } finally {
        successor.destroyForcibly().waitFor();
      }
    }
  }

  private static boolean isRestarted(Shell end) throws Exception {
    return end.status() != 0
        && !Files.readAllLines(Shell.HOME.resolve("deploy/systemd/steadytail.service"))
            .contains("RestartPreventExitStatus=" + end.status());
  }
}
