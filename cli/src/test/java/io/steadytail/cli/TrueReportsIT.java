package io.steadytail.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a command reports is so, whatever has happened to its folder. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrueReportsIT {
  @TempDir Path scratch;

  @Test
  void aCorrectedUpFoundsTheClusterAndDownStopsItUnderAnyName() throws Exception {
    try (var cluster = new TestCluster(scratch.resolve("data"));
        var renamed = new TestCluster(scratch.resolve("renamed"))) {
      assertThat(cluster.run("down").failed()).contains("nothing was stopped");
      assertThat(cluster.run("up", "--port", cluster.port, "--set", "http-listen=0.0.0.0").failed())
          .contains("refusing to listen");
      cluster.up("--set", "http-listen=", "--set", "partitions=16");
      assertThat(cluster.redis(0, "set", "fare", "12.50")).isEqualTo("OK");

      var copy = new TestCluster(Files.createDirectory(scratch.resolve("copy")));
      for (String name : new String[] {"cluster.properties", "node-0.pid"}) {
        Files.copy(cluster.dir.resolve(name), copy.dir.resolve(name));
      }
      assertThat(copy.run("down").succeeded()).contains("Stopped 0 of 3");
      assertThat(cluster.redis(0, "get", "fare")).isEqualTo("12.50");

      aFolderNeverStandsForAnotherClusterOnItsPorts(copy);
      aWaitingDrainFailsOnceItIsCancelledOrForgotten(cluster);

      long[] pids = {cluster.pid(0), cluster.pid(1)};
      Files.move(cluster.dir, renamed.dir);
      renamed.run("down").succeeded();
      for (long pid : pids) {
        assertThat(ProcessHandle.of(pid).flatMap(node -> node.info().commandLine())).isEmpty();
      }
    }
  }

  private void aFolderNeverStandsForAnotherClusterOnItsPorts(TestCluster stopped) throws Exception {
    Path backup = scratch.resolve("backup");
    assertThat(stopped.run("backup", backup).failed()).contains("is not running");

    try (var other = new TestCluster(scratch.resolve("other"))) {
      other.up("--set", "partitions=16");
      Path control = Files.createDirectories(stopped.folder(0).resolve("control"));
      Files.copy(other.folder(0).resolve("control/node"), control.resolve("node"));
      other.kill(0, 1, 2);
    }
    assertThat(stopped.run("backup", backup).failed()).contains("different cluster");
    assertThat(stopped.run("status", "--check").failed()).contains("different cluster");
  }

  private static void aWaitingDrainFailsOnceItIsCancelledOrForgotten(TestCluster cluster)
      throws Exception {
    cluster.kill(2);
    expectDrainToFail(
        cluster, () -> cluster.run("node", "drain", "node-0", "--cancel").succeeded());
    expectDrainToFail(
        cluster,
        () -> {
          cluster.kill(0);
          return cluster.run("up").succeeded();
        });
  }

  private static void expectDrainToFail(TestCluster cluster, Callable<?> cause) throws Exception {
    String draining = "\"draining\" ?: true";
    Process waiting = cluster.spawn("node", "drain", "node-0", "--wait", 3600);
    try {
      Shell.eventually(
          () -> assertThat(cluster.run("status", "--json").output()).containsPattern(draining));
      cause.call();
      Shell.eventually(() -> assertThat(waiting.isAlive()).as("the drain waits").isFalse());
      assertThat(waiting.exitValue()).isEqualTo(1);
      assertThat(cluster.run("status", "--json").output()).doesNotContainPattern(draining);
    } finally {
      waiting.destroyForcibly();
    }
  }

  @Test
  void upFoundsTheClusterThoughSomeNodesHadStartedBefore() throws Exception {
    try (var cluster = new TestCluster(scratch)) {
      int shardPortOfTheLast = cluster.port + 5;
      try (var _ = new ServerSocket(shardPortOfTheLast, 1, InetAddress.getLoopbackAddress())) {
        cluster
            .run("up", "--port", cluster.port, "--set", "shards=2", "--set", "shard-port-step=3")
            .failed();
        Shell.eventually(() -> assertThat(cluster.folder(0).resolve("control/node")).exists());
        cluster.run("down").succeeded();
      }
      cluster.up("--set", "partitions=16");

      assertThat(cluster.redis(0, "set", "fare", "12.50")).isEqualTo("OK");
    }
  }

  @Test
  void downLetsASlowStopFinish() throws Exception {
    Files.writeString(scratch.resolve("cluster.properties"), "nodes=1\nport=1\n");
    String node =
        """
        trap 'sleep 16; touch "$0/stopped"; exit' TERM
        echo $$ >"$0/node-0.pid"
        for i in $(seq 300); do sleep 1; done
        """;
    Shell.builder("sh", "-c", node, scratch, "--config", scratch.resolve("node-0.conf")).start();
    Shell.eventually(() -> assertThat(scratch.resolve("node-0.pid")).isNotEmptyFile());

    Shell.run(Shell.STEADYTAIL, "down", "--dir", scratch).succeeded();

    assertThat(scratch.resolve("stopped")).exists();
  }

  @Test
  void downFailsWhileANodeThatItCannotFindRuns() throws Exception {
    Files.writeString(scratch.resolve("cluster.properties"), "nodes=3\nport=1\n");
    Path lock = Files.createDirectory(scratch.resolve("node-1")).resolve("lock");
    try (var channel = FileChannel.open(lock, CREATE, WRITE);
        var _ = channel.lock()) {
      assertThat(Shell.run(Shell.STEADYTAIL, "down", "--dir", scratch).failed())
          .contains("still running", "node-1");
    }
  }

  @Test
  void usersThatAreAddedAtOnceAreAllSaved() throws Exception {
    String script =
        "cd \"$1\"; for n in a b c; do \"$0\" user $n read --password-file $n & done; wait";
    Shell.run("sh", "-c", script, Shell.STEADYTAIL, scratch).succeeded();
    assertThat(Files.readAllLines(scratch.resolve("users"))).hasSize(3);
  }

  /** A lock file would belong to whoever ran first, and a link's folder may be another's. */
  @Test
  void commandsTakeTurnsThroughLinksAndLeaveNothingThatCouldShutOutAnOwner() throws Exception {
    String script =
        """
        cd "$1"; mkdir real links; ln -s ../real/users links/users
        "$0" certs --out real a=localhost
        "$0" user a read --users real/users --password-file a
        "$0" user b read --users real/users --password-file b &
        "$0" user c read --users links/users --password-file c; wait
        """;
    Shell.run("sh", "-ec", script, Shell.STEADYTAIL, scratch).succeeded();

    assertThat(scratch.resolve("links").toFile().list()).containsOnly("users");
    assertThat(scratch.resolve("real").toFile().list())
        .containsOnly("users", "ca.pem", "ca.key", "a.pem", "a.key");
    assertThat(Files.readAllLines(scratch.resolve("real/users"))).hasSize(3);
  }

  /** The shell spells the names, since this process may have no UTF-8 locale either. */
  @Test
  void namesWithAccentsMeanTheSameInEveryLocaleAndOtherBytesAreRefused() {
    String script =
        """
        cd "$1"; name=$(printf "$2"); mkdir "$name"; cd "$name"
        trap 'cd "$1"; rm -r ./*' EXIT
        LC_ALL=C "$0" certs --out "$name" a=localhost && test -f "$name/a.pem"
        """;
    Shell.run("sh", "-c", script, Shell.STEADYTAIL, scratch, "caf\\303\\251").succeeded();
    assertThat(Shell.run("sh", "-c", script, Shell.STEADYTAIL, scratch, "caf\\351").failed())
        .contains("not UTF-8");
  }
}
