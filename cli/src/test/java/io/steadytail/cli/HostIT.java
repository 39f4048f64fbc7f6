package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What hosts do to the processes on them. */
class HostIT {
  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
  void optionsForEveryJavaProgramArePassedOnExceptForHeapAndCollector(String variable) {
    String options = variable + "=-Xmx64m -XX:+UseG1GC -Dride='a  -Xmx1g' -Xms32m";
    for (String command : List.of("server", "status")) {
      assertThat(
              Shell.run(
                      "env",
                      options,
                      "STEADYTAIL_JAVA_OPTS=-XshowSettings:properties -XX:-AlwaysPreTouch",
                      Shell.STEADYTAIL,
                      command,
                      "--help")
                  .succeeded())
          .contains("ride = a  -Xmx1g", "Usage:");
    }
  }

  @Test
  void aCollectorInAFileOfOptionsIsLeftOutToo() throws Exception {
    Path file = Files.writeString(dir.resolve("options"), "-Dride=1");
    Object[] command = {"env", "JDK_JAVA_OPTIONS=@" + file, Shell.STEADYTAIL, "status", "--help"};
    assertThat(Shell.run(command).succeeded()).contains("Usage:");

    Files.writeString(file, "-XX:+UseG1GC");

    assertThat(Shell.run(command).succeeded()).contains("Usage:");
  }

  @Test
  void optionsForSteadytailMayChooseHeapAndCollector() {
    String options = "STEADYTAIL_JAVA_OPTS=-Xmx128m -XX:+UseZGC -XX:+PrintCommandLineFlags";
    assertThat(Shell.run("env", options, Shell.STEADYTAIL, "server", "--help").succeeded())
        .contains("-XX:+UseZGC", "-XX:MaxHeapSize=" + (128 << 20));
  }

  /** See journal/bugs/starting-heaps-take-every-core.md. */
  @Test
  void aStartingNodeTouchesItsHeapWithOneThread() {
    String options = "STEADYTAIL_JAVA_OPTS=-XX:ActiveProcessorCount=8 -Xlog:gc+heap=debug";
    assertThat(Shell.run("env", options, Shell.STEADYTAIL, "server", "--help").succeeded().lines())
        .filteredOn(line -> line.contains("PreTouch"))
        .isNotEmpty()
        .allMatch(line -> line.contains("with 1 workers"));
  }

  @Test
  void aCheckRefusesWhatAStartWould() throws IOException {
    String tls = "tls-ca = lost.pem\ntls-certificate = lost.pem\ntls-key = lost.pem\nusers = users";

    assertThat(check("listen = 0.0.0.0\nadvertise = a").failed()).contains("refusing to listen");
    assertThat(check(tls).failed().lines().toList().getLast()).contains("lost.pem");
  }

  private Shell check(String more) throws IOException {
    return Shell.run(Shell.STEADYTAIL, "server", "--check", "--config", config(7400, more));
  }

  @Test
  void aCacheBeyondTheMemoryIsCutToFit() throws IOException {
    assertThat(
            Shell.run(
                    "env",
                    "STEADYTAIL_JAVA_OPTS=-XX:-AlwaysPreTouch",
                    Shell.STEADYTAIL,
                    "server",
                    "--check",
                    "--config",
                    config(7400, "cache = 900GiB\nindex = 900GiB"))
                .succeeded())
        .contains("don't fit in");
  }

  @Test
  void theSignalsOfLogRotationStopNothing() throws Exception {
    try (var cluster = TestCluster.started(dir, 3)) {
      Process gateway = cluster.spawn("gateway", "--port", cluster.sparePort);
      try {
        TestCluster.awaitPort(cluster.sparePort);
        for (String signal : List.of("HUP", "USR1", "USR2")) {
          Shell.run("bash", "-c", "kill -%s %d %d".formatted(signal, cluster.pid(0), gateway.pid()))
              .succeeded();
        }
        // Long enough for an orderly stop, had one begun.
        assertThat(gateway.waitFor(4, TimeUnit.SECONDS)).isFalse();
        assertThat(cluster.redis(0, "set", "fare", 12)).isEqualTo("OK");
        assertThat(cluster.redis(cluster.sparePort - cluster.port, "get", "fare")).isEqualTo("12");
        assertThat(cluster.file(0, ".log")).content().doesNotContain("stopping");
      } finally {
        gateway.destroyForcibly().waitFor();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeEndsThoughNobodyReadsItsLog(boolean told) throws Exception {
    int port = new TestCluster(dir).port;
    String fillThePipe =
        "dd if=/dev/zero of=/dev/stdout bs=1 oflag=nonblock 2>/dev/null; exec \"$@\"";
    Process node =
        Shell.builder(
                "bash",
                "-c",
                fillThePipe,
                "-",
                Shell.STEADYTAIL,
                "server",
                "--config",
                config(port, ""))
            .redirectErrorStream(true)
            .start();
    try {
      Shell.eventually(
          () -> Shell.call("curl", "-sf", "http://127.0.0.1:" + (port + 300) + "/health"));
      if (told) {
        node.toHandle().destroy();
      } else {
        Files.move(dir.resolve("data"), dir.resolve("away"));
      }

      assertThat(node.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(node.exitValue()).isEqualTo(told ? 143 : 1);
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void theHttpThreadGivesWayToAShardOnItsCore() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      cluster.up("--set", "shards=1");
      cluster.kill(0);
      String oneCore =
          "taskset -c $(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status) \"$@\"";
      Shell.run("bash", "-c", oneCore, "-", Shell.STEADYTAIL, "up", "--dir", dir, "--no-wait")
          .succeeded();
      long pid = cluster.pid(0);
      Shell.eventually(
          () -> assertThat(niceness(pid, "http-port")).isGreaterThan(niceness(pid, "shard")));
    }
  }

  private static int niceness(long pid, String thread) {
    return Shell.run("ps", "-L", "-o", "ni=,comm=", "-p", pid)
        .output()
        .lines()
        .filter(line -> line.contains(thread))
        .map(line -> Integer.parseInt(line.strip().split(" ", 2)[0]))
        .findFirst()
        .orElseThrow();
  }

  private Path config(int port, String more) throws IOException {
    String text = "name = a\ndata = data\nshards = 1\nport = " + port;
    return Files.writeString(
        dir.resolve("node.conf"), text + "\nseeds = 127.0.0.1:" + port + "\n" + more + "\n");
  }
}
