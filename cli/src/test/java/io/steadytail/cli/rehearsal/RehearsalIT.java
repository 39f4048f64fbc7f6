package io.steadytail.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RehearsalIT {
  @TempDir private static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(dir);
    cluster.up("--set=shards=1", "--set=partitions=16");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aMemberRehearsesOnlyWhileItsClusterCanSpareIt() throws Exception {
    assertThat(cluster.redis(0, "set", "key", "value")).isEqualTo("OK");
    cluster.kill(0);
    Path log = dir.resolve("rehearsing.log");
    Path scratch = cluster.folder(0).resolve("rehearsal.tmp");
    Process node = start(log, dir, "server", "--config", cluster.file(0, ".conf"));
    Files.writeString(cluster.file(0, ".pid"), "" + node.pid());
    Shell.eventually(() -> assertThat(scratch.resolve("rehearsal-0")).exists());
    assertThat(cluster.redis(0, "ping")).isNotEqualTo("PONG");

    cluster.kill(1);

    Shell.eventually(() -> assertThat(log).content().contains("node-1 doesn't answer"));
    Shell.eventually(() -> assertThat(cluster.redis(0, "ping")).isEqualTo("PONG"));
    assertThat(scratch).doesNotExist();
    assertThat(log).content().doesNotContain("rehearsal-0");
    cluster.start(1);
    cluster.awaitHealthy();
    assertThat(cluster.redis(0, "--scan")).isEqualTo("key");
  }

  @Test
  void aGatewayFindsATakenPortAtOnceAndLeavesNoFilesWhenItIsStopped(@TempDir Path temporary)
      throws Exception {
    Path log = dir.resolve("gateway.log");
    Object[] words = {"gateway", "--seeds", cluster.seed(), "--port", cluster.sparePort};
    try (var _ = new ServerSocket(cluster.sparePort, 1, InetAddress.getLoopbackAddress())) {
      assertThat(start(log, temporary, words).waitFor()).isOne();
      assertThat(log).content().contains("can't listen on").doesNotContain("warming up");
    }

    Process gateway = start(log, temporary, words);
    try {
      Shell.eventually(
          () -> assertThat(temporary).isDirectoryRecursivelyContaining("glob:**/log-*"));
    } finally {
      gateway.destroy();
    }
    gateway.waitFor();

    assertThat(temporary).isDirectoryNotContaining("glob:**/steadytail-*");
    assertThat(log).content().doesNotContain("Serving");
  }

  private static Process start(Path log, Path temporary, Object... words) throws IOException {
    ProcessBuilder builder =
        Shell.builder(Stream.concat(Stream.of(Shell.STEADYTAIL), Stream.of(words)).toArray());
    builder.environment().put(Rehearsal.VARIABLE, "10m");
    builder.environment().put("STEADYTAIL_JAVA_OPTS", "-Djava.io.tmpdir=" + temporary);
    return builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }
}
