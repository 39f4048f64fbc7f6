package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores from standard input. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestorePipeIT {
  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.started(dir.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aBackupIsRestoredFromAPipe() throws Exception {
    byte[] key = "piped".getBytes(UTF_8);
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(2).nextBytes(value);
    Path file = dir.resolve("backup");
    BackupFileTest.writeInFormat2(
        file, List.of(new BackupFile.Entry(key, value, 0, ValueType.STRING)));
    String script = "cat \"$2\" | \"$0\" restore --dir \"$1\" $3 /dev/stdin";
    for (String option : List.of("--check", "--overwrite")) {
      Shell.run("sh", "-c", script, Shell.STEADYTAIL, cluster.dir, file, option).succeeded();
    }
    var settings = ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(20));
    try (var client = SteadytailClient.connect(settings)) {
      assertThat(client.get(key)).isEqualTo(value);
    }
  }

  @Test
  void aRestoreThatIsKilledLeavesNoCopyOfItsPipe() throws Exception {
    Path temporary = Files.createDirectory(dir.resolve("temporary"));
    String options = "STEADYTAIL_JAVA_OPTS=-Djava.io.tmpdir=" + temporary;
    Process restore =
        Shell.builder("env", options, Shell.STEADYTAIL, "restore", "--dir", cluster.dir, "-")
            .start();
    try {
      restore.getOutputStream().write(new byte[4 << 20]); // More than a pipe holds.
    } finally {
      restore.destroyForcibly().waitFor();
    }

    assertThat(temporary).isEmptyDirectory();
  }
}
