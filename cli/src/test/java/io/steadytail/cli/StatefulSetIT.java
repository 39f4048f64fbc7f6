package io.steadytail.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A StatefulSet's whole life. Plain processes run the shipped manifest's script, each start on a
 * new loopback address, and find each other through a hosts file.
 */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatefulSetIT {
  private static final String DOMAIN = "steadytail.default.svc.cluster.local";

  @TempDir Path scratch;
  private final Map<Integer, Process> pods = new TreeMap<>();
  private final Map<Integer, String> addresses = new TreeMap<>();
  private int port;
  private int starts;

  @AfterEach
  void deleteAll() throws InterruptedException {
    for (Process pod : pods.values()) {
      pod.destroyForcibly().waitFor();
    }
  }

  @Test
  void podsAreFoundedReplacedScaledAndRestarted() throws Exception {
    port = new TestCluster(scratch).port;
    Path certs = scratch.resolve("certs");
    Files.writeString(scratch.resolve("password"), "long enough");
    Shell.run(Shell.STEADYTAIL, "certs", "--out", certs, "node=*." + DOMAIN).succeeded();
    Shell.run(
            Shell.STEADYTAIL,
            "user",
            "ops",
            "admin",
            "--users",
            certs.resolve("users"),
            "--password-file",
            scratch.resolve("password"))
        .succeeded();
    schedule(0, 1, 2);
    Shell.eventually(() -> admin("init").succeeded());
    assertThat(awaitHealthy(3)).contains("16 of 16", "zone-0", "zone-1", "zone-2");
    assertThat(redis(0, "set", "fare", "12.50")).isEqualTo("OK");

    // A rolling update replaces one pod, and a lost volume comes back empty.
    pods.get(2).destroy();
    pods.get(2).waitFor();
    deleteVolume(2);
    schedule(2, 3);
    awaitHealthy(4);

    admin("node", "remove", "steadytail-3").succeeded();
    pods.get(3).waitFor();
    schedule(3);
    assertThat(pods.get(3).waitFor())
        .as("a removed pod that is restarted")
        .isEqualTo(ServerCommand.DISMISSED);

    // Scaling up again brings the same pod name, with a new volume.
    deleteVolume(3);
    schedule(3);
    pods.get(3).waitFor();
    schedule(3);
    assertThat(awaitHealthy(4)).contains("steadytail-3.1");

    deleteAll();
    schedule(0, 1, 2, 3);
    awaitHealthy(4);
    assertThat(redis(3, "get", "fare")).isEqualTo("12.50");
  }

  private void schedule(int... ordinals) throws IOException {
    for (int pod : ordinals) {
      addresses.put(pod, "127.0.77." + ++starts);
      Path next = scratch.resolve("hosts.new");
      Files.writeString(
          next,
          addresses.keySet().stream()
              .map(each -> addresses.get(each) + " " + host(each) + "\n")
              .collect(joining()));
      Files.move(next, scratch.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
      Files.createDirectories(volume(pod));
      ProcessBuilder builder = Shell.builder("bash", "-ec", script(pod));
      builder
          .environment()
          .putAll(
              Map.of(
                  "HOSTNAME", "steadytail-" + pod,
                  "NAMESPACE", "default",
                  "ZONE", "zone-" + pod % 3,
                  "PATH", Shell.STEADYTAIL.getParent() + ":" + System.getenv("PATH"),
                  "STEADYTAIL_JAVA_OPTS", hostsOption()));
      pods.put(
          pod,
          builder
              .redirectErrorStream(true)
              .redirectOutput(scratch.resolve(starts + ".log").toFile())
              .start());
    }
  }

  /** The manifest's, with this machine's paths and ports, and less memory. */
  private String script(int pod) throws IOException {
    String manifest = Files.readString(Shell.HOME.resolve("deploy/kubernetes/steadytail.yaml"));
    return manifest
        .substring(manifest.indexOf("- |\n") + 4, manifest.indexOf("\n          ports:"))
        .stripIndent()
        .replace("/tmp/steadytail.conf", scratch.resolve(pod + ".conf").toString())
        .replace("/var/lib/steadytail", volume(pod).toString())
        .replace("/etc/steadytail", scratch.resolve("certs").toString())
        .replace("0.0.0.0", addresses.get(pod))
        .replace(":7400", ":" + port)
        .replace("cache = 2GiB", "cache = 32MiB\npartitions = 16\nport = " + port);
  }

  private String awaitHealthy(int nodes) throws Exception {
    return Shell.eventually(
        () -> {
          String status = admin("status", "--check").succeeded();
          assertThat(status.lines().filter(line -> line.contains(" up "))).hasSize(nodes);
          return status;
        });
  }

  private Shell admin(Object... words) {
    List<Object> command =
        new ArrayList<>(List.of("env", "STEADYTAIL_JAVA_OPTS=" + hostsOption(), Shell.STEADYTAIL));
    command.addAll(List.of(words));
    command.addAll(
        List.of(
            "--seeds",
            host(0) + ":" + port + "," + host(1) + ":" + port + "," + host(2) + ":" + port,
            "--tls-ca",
            scratch.resolve("certs/ca.pem"),
            "--user",
            "ops",
            "--password-file",
            scratch.resolve("password")));
    return Shell.run(command.toArray());
  }

  private String redis(int pod, String... words) {
    List<Object> command =
        new ArrayList<>(
            List.of(
                "redis-cli",
                "-h",
                addresses.get(pod),
                "-p",
                port,
                "--tls",
                "--cacert",
                scratch.resolve("certs/ca.pem"),
                "--user",
                "ops",
                "--pass",
                "long enough",
                "--no-auth-warning"));
    command.addAll(List.of(words));
    return Shell.run(command.toArray()).succeeded();
  }

  private void deleteVolume(int pod) throws IOException {
    Files.move(volume(pod), scratch.resolve("deleted-" + starts));
  }

  private Path volume(int pod) {
    return scratch.resolve("volume-" + pod);
  }

  private String hostsOption() {
    return "-Djdk.net.hosts.file=" + scratch.resolve("hosts");
  }

  private static String host(int pod) {
    return "steadytail-" + pod + "." + DOMAIN;
  }
}
