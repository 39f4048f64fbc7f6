package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpIT {
  private static final Pattern LINK = Pattern.compile("]\\(([^)#:]+)(#[^)]*)?\\)");

  @TempDir Path scratch;

  @Test
  void upStartsOnlyWhatIsStoppedGrowsAndLeavesRemovedNodesAlone() throws Exception {
    try (var cluster = new TestCluster(scratch.resolve("with space"))) {
      cluster.up("--no-wait", "--set", "partitions=64");
      assertThat(cluster.up()).contains("All nodes are running", "redis-cli -p " + cluster.port);
      assertThat(cluster.redis(0, "set", "fare", "12.50")).isEqualTo("OK");

      long survivor = cluster.pid(1);
      cluster.kill(0);
      assertThat(cluster.up("--nodes", 4)).contains("Starting node-0, node-3.");
      assertThat(cluster.pid(1)).isEqualTo(survivor);
      assertThat(cluster.redis(3, "get", "fare")).isEqualTo("12.50");

      cluster.run("node", "remove", "node-1").succeeded();
      assertThat(cluster.run("down").succeeded()).contains("Stopped");
      Shell.run("rm", "-r", cluster.folder(1)).succeeded();
      assertThat(cluster.up()).contains("Starting node-0, node-2, node-3.");
      assertThat(cluster.redis(2, "get", "fare")).isEqualTo("12.50");
    }
  }

  @Test
  void emptyFoldersNeverBecomeANewCluster() throws Exception {
    try (var cluster = new TestCluster(scratch)) {
      cluster.up();
      cluster.run("down").succeeded();
      Shell.run("rm", "-r", cluster.folder(0), cluster.folder(1), cluster.folder(2)).succeeded();
      assertThat(cluster.run("up").failed()).contains("init");
      assertThat(cluster.redis(0, "get", "fare")).startsWith("REFUSED");
    }
  }

  @Test
  void aMistakeStartsNothingAndDoesNotUseUpTheFirstRun() throws Exception {
    try (var cluster = new TestCluster(scratch)) {
      assertThat(cluster.run("up", "--nodes", 2).failed()).contains("three copies");
      assertThat(cluster.run("up", "--set", "cache=lots").failed()).contains("a size with a unit");
      try (var _ = new ServerSocket(cluster.port + 2, 1, InetAddress.getLoopbackAddress())) {
        assertThat(cluster.run("up", "--port", cluster.port).failed())
            .contains("node-2 can't use port " + (cluster.port + 2));
      }
      assertThat(cluster.file(0, ".pid")).doesNotExist();
      cluster.up();
      assertThat(cluster.redis(1, "set", "a", "b")).isEqualTo("OK");
    }
  }

  @Test
  void aFolderThatIsInUseOrBelongsElsewhereIsRefused() throws Exception {
    try (var ours = new TestCluster(scratch.resolve("ours"))) {
      ours.up();
      assertThat(serve(ours, 0).failed()).contains("already in use");

      ours.kill(0, 1);
      Path own = Files.move(ours.folder(0), scratch.resolve("own"));
      Shell.run("cp", "-R", ours.folder(1), ours.folder(0)).succeeded();
      assertThat(serve(ours, 0).failed()).contains("node-1");

      try (var theirs = new TestCluster(scratch.resolve("theirs"))) {
        theirs.up();
      }
      Shell.run("rm", "-r", ours.folder(0)).succeeded();
      Files.move(scratch.resolve("theirs/node-0"), ours.folder(0));
      assertThat(ours.run("up").failed()).contains("cluster");

      Shell.run("rm", "-r", ours.folder(0)).succeeded();
      Files.move(own, ours.folder(0));
      ours.up();
    }
  }

  @Test
  void theReleaseArchiveRunsOutsideTheCheckout() throws IOException {
    String archive = Shell.run(Shell.HOME.resolve("bin/release"), scratch).succeeded();
    Shell.run("tar", "-xzf", archive, "-C", scratch, "--strip-components=1").succeeded();
    try (var cluster =
        new TestCluster(scratch.resolve("data"), scratch.resolve("bin/steadytail"))) {
      cluster.up();
      assertThat(cluster.redis(0, "set", "a", "b")).isEqualTo("OK");
      assertThat(cluster.redis(2, "get", "a")).isEqualTo("b");
    }
    checkTheSampleConfig(scratch.resolve("bin/steadytail"), scratch.resolve("deploy"));
    try (var files = Files.walk(scratch)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        assertThat(LINK.matcher(Files.readString(page)).results())
            .as("the links in %s", page)
            .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
      }
    }
  }

  /** With the files that docs/security.md makes for it. */
  private static void checkTheSampleConfig(Path program, Path deploy) {
    Shell.run(program, "certs", "--out", deploy, "node-a=node-a.example.com").succeeded();
    Shell.run(
            program,
            "user",
            "ops",
            "admin",
            "--users=" + deploy.resolve("users"),
            "--password-file=" + deploy.resolve("ops.password"))
        .succeeded();
    Shell.run(program, "server", "--check", "--config", deploy.resolve("steadytail.conf"))
        .succeeded();
  }

  private static Shell serve(TestCluster cluster, int node) {
    return Shell.run(Shell.STEADYTAIL, "server", "--config", cluster.file(node, ".conf"));
  }
}
