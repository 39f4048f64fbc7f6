package io.steadytail.cli;

import static io.steadytail.cli.TestClients.bytes;
import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands in docs/security.md as they are written, with a folder for each machine. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RotationIT {
  private static final List<String> NODES = List.of("node-a", "node-b", "node-c");

  /** Servers get plain copies, which they may catch half done. The application's are swapped in. */
  private static final String PUSH =
      """
      reloads() { grep -c "Reloaded .*\\b${1##*/}\\b" "${1%/*}/log" || true; }
      push() {
        local -A due
        for file in "$@"; do
          for copy in machines/*/"${file##*/}"; do
            if [[ -f ${copy%/*}/log ]]; then
              due[$copy]=$(($(reloads "$copy") + 1))
              # This one is read twice: to sign in with, and to check clients by.
              [[ $copy != */sidecar.password ]] || due[$copy]=$((${due[$copy]} + 1))
              cp "$file" "$copy"
            else
              cp "$file" draft && mv draft "$copy"
            fi
          done
        done
        for copy in "${!due[@]}"; do
          while (($(reloads "$copy") < ${due[$copy]})); do
            ((SECONDS < 120)) || { echo "$copy was not reloaded"; exit 1; }
            sleep 0.1
          done
        done
      }
      """;

  @TempDir Path dir;
  private final int port = new TestCluster(Path.of("unused")).port;
  private final int edgePort = port + 3;
  private final int sidecarPort = port + 4;
  private final int edgeHttpPort = port + 5;
  private final Map<String, Process> servers = new HashMap<>();
  private final List<CompletableFuture<Integer>> loads = new ArrayList<>();
  private volatile boolean enough;

  @AfterEach
  void stop() {
    enough = true;
    servers.values().forEach(server -> server.destroyForcibly().onExit().join());
  }

  @Test
  void followingTheManualFailsNoRequestAndShutsOutWhatItReplaced() throws Exception {
    start();
    String oldPassword = password();
    Path oldAuthority = Files.copy(dir.resolve("certs/ca.pem"), dir.resolve("old-ca.pem"));
    double firstExpiry = metric(port + 300, "certificate_expiry_timestamp_seconds");
    assertThat(Duration.between(Instant.now(), Instant.ofEpochSecond((long) firstExpiry)).toDays())
        .isBetween(822L, 825L);

    try (var client = connect(fromFiles());
        var intruder = connect(new Access(leakedNodeKey(oldAuthority), null))) {
      intruder.put(bytes("intruder"), bytes("in"));
      startLoad(client);
      follow("### Change a password");
      follow("### Renew certificates");
      assertThat(metric(port + 300, "certificate_expiry_timestamp_seconds"))
          .isGreaterThan(firstExpiry);
      assertThat(metric(edgeHttpPort, "certificate_expiry_timestamp_seconds"))
          .isGreaterThan(firstExpiry);
      follow("### Replace the authority");
      eventually(() -> expectShutOut(intruder));
      filesThatCannotWorkAreRefused();
      enough = true;
      assertThat(loads).allSatisfy(rounds -> assertThat(rounds.join()).isGreaterThan(1));

      assertThat(password()).isNotEqualTo(oldPassword);
      for (int to : List.of(port, edgePort, sidecarPort)) {
        assertThat(redis(to, oldPassword, "get", "any")).contains("WRONGPASS");
      }
      var stale = new Access(Tls.trusting(oldAuthority), new Credentials("matcher", password()));
      assertThatThrownBy(() -> connect(stale)).hasMessageContaining("TLS failed");

      clientsThatRanThroughItAllCanDialAgain(client);
      aRemovedUserLosesItsConnections(client);
    }
  }

  private void start() throws Exception {
    follow("## Set up a secured cluster");
    shell(
        "steadytail certs --out certs --gateway edge=edge.example.com; cp matcher.password sidecar.password");
    for (String node : NODES) {
      machine(node, "certs/{ca.pem,users,%s.pem,%<s.key}".formatted(node));
      Files.writeString(
          dir.resolve("machines/" + node + "/conf"),
          """
          name = %s
          data = data
          port = %d
          advertise = 127.0.0.1
          seeds = %s
          shards = 1
          cache = 16MiB
          tls-ca = ca.pem
          tls-certificate = %1$s.pem
          tls-key = %1$s.key
          users = users
          """
              .formatted(node, port + NODES.indexOf(node), seeds()));
      serve(node, "server --config conf");
    }
    shell(
        "steadytail init --seeds %s --tls-ca certs/ca.pem --user ops --password-file ops.password"
            .formatted(seeds()));
    machine("application", "certs/ca.pem matcher.password");
    machine("edge", "certs/{ca.pem,users,edge.pem,edge.key} matcher.password");
    machine("sidecar", "certs/ca.pem sidecar.password");
    String gateway = "gateway --threads 1 --seeds " + seeds() + " --tls-ca ca.pem --user matcher ";
    serve("sidecar", gateway + "--password-file sidecar.password --port " + sidecarPort);
    serve(
        "edge",
        gateway
            + "--password-file matcher.password --tls-certificate edge.pem --tls-key edge.key"
            + " --users users --port %d --http-port %d".formatted(edgePort, edgeHttpPort));
    for (int to : List.of(port, port + 1, port + 2, edgePort, sidecarPort)) {
      eventually(() -> assertThat(redis(to, password(), "set", "any", "0")).isEqualTo("OK"));
    }
  }

  /** Clients that keep their connections, and clients that keep making new ones. */
  private void startLoad(SteadytailClient client) {
    for (String key : List.of("kept-1", "kept-2")) {
      repeat(round -> writeAndRead(client, key, round));
    }
    repeat(
        round -> {
          try (var fresh = connect(fromFiles())) {
            writeAndRead(fresh, "fresh", round);
          }
        });
    for (int to : List.of(port + 1, edgePort, sidecarPort)) {
      repeat(
          round -> {
            assertThat(redis(to, password(), "-r", 20, "set", to, round).lines())
                .containsOnly("OK");
            assertThat(redis(to, password(), "get", to)).isEqualTo("" + round);
          });
    }
  }

  private void filesThatCannotWorkAreRefused() throws Exception {
    Map<String, Integer> spoilt =
        Map.of("node-b/node-b.key", port + 301, "edge/edge.key", edgeHttpPort);
    for (var each : spoilt.entrySet()) {
      Path key = dir.resolve("machines/" + each.getKey());
      Files.copy(dir.resolve("certs/node-c.key"), key, StandardCopyOption.REPLACE_EXISTING);
      eventually(() -> assertThat(metric(each.getValue(), "security_files_refused")).isEqualTo(1));
    }
    shell("cp certs/node-b.key machines/node-b; cp certs/edge.key machines/edge");
    for (int http : spoilt.values()) {
      eventually(() -> assertThat(metric(http, "security_files_refused")).isZero());
    }
  }

  /** It shows the gateway's health and counters on the way. */
  private void clientsThatRanThroughItAllCanDialAgain(SteadytailClient client) throws Exception {
    assertThat(http(edgeHttpPort, "ready")).isEqualTo("ready 200");
    assertThat(metric(edgeHttpPort, "gateway_events_total{event=\"writes\"}")).isGreaterThan(40);
    assertThat(metric(edgeHttpPort, "gateway_nodes_down")).isZero();
    NODES.forEach(node -> servers.get(node).destroyForcibly().onExit().join());
    assertThat(http(edgeHttpPort, "ready")).contains("it can read no key").endsWith("503");
    assertThat(http(edgeHttpPort, "health")).endsWith("200");
    assertThat(metric(edgeHttpPort, "gateway_nodes_down")).isEqualTo(3);
    for (String node : NODES) {
      serve(node, "server --config conf");
    }
    eventually(() -> assertThat(client.get(bytes("intruder"))).isEqualTo(bytes("in")));
    for (int to : List.of(edgePort, sidecarPort)) {
      eventually(() -> assertThat(redis(to, password(), "get", "intruder")).isEqualTo("in"));
    }
    // Partitions catch up one by one, and the probe reads another key.
    eventually(() -> assertThat(http(edgeHttpPort, "ready")).isEqualTo("ready 200"));
  }

  private void aRemovedUserLosesItsConnections(SteadytailClient client) throws Exception {
    Path heard = dir.resolve("heard");
    var repeating =
        Shell.builder(redisCli(port, password(), "-r", -1, "-i", 0.1, "get", "intruder"));
    servers.put(
        "redis-cli", repeating.redirectErrorStream(true).redirectOutput(heard.toFile()).start());
    eventually(() -> assertThat(heard).content().startsWith("in"));
    shell("steadytail user matcher none --users certs/users; push certs/users");
    eventually(() -> assertThat(heard).content().contains("NOAUTH"));
    eventually(() -> expectShutOut(client));
  }

  private Tls leakedNodeKey(Path oldAuthority) throws IOException {
    return Tls.serving(
        oldAuthority,
        Files.copy(dir.resolve("certs/node-a.pem"), dir.resolve("leaked.pem")),
        Files.copy(dir.resolve("certs/node-a.key"), dir.resolve("leaked.key")));
  }

  private static Object expectShutOut(SteadytailClient client) {
    return assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(2)).get(bytes("any")))
        .isInstanceOf(RefusedException.class);
  }

  private static void writeAndRead(SteadytailClient client, String key, int round) {
    client.put(bytes(key), bytes(round));
    assertThat(client.get(bytes(key))).isEqualTo(bytes(round));
  }

  private void repeat(IntConsumer round) {
    loads.add(
        CompletableFuture.supplyAsync(
            () -> {
              int rounds = 0;
              while (!enough) {
                round.accept(rounds++);
              }
              return rounds;
            },
            task -> Thread.ofPlatform().daemon().start(task)));
  }

  /** Runs the first block of commands under a heading. */
  private void follow(String heading) throws IOException {
    String manual = Files.readString(Shell.HOME.resolve("docs/security.md"));
    var block = Pattern.compile("(?s)```sh\n(.*?)```").matcher(manual);
    assertThat(block.find(manual.indexOf(heading + "\n"))).isTrue();
    shell(block.group(1));
  }

  private void shell(String commands) {
    String local = commands.replaceAll("\\w+\\.example\\.com", TestCluster.HOST);
    String script = "cd \"$1\"; PATH=$2:$PATH\n" + PUSH + local;
    Shell.run("bash", "-euc", script, "-", dir, Shell.STEADYTAIL.getParent()).succeeded();
  }

  private void machine(String name, String files) {
    shell("mkdir -p machines/%s; cp %s machines/%1$s".formatted(name, files));
  }

  private void serve(String machine, String words) throws IOException {
    Path home = dir.resolve("machines/" + machine);
    servers.put(
        machine,
        Shell.builder("sh", "-c", "exec \"$0\" " + words, Shell.STEADYTAIL)
            .directory(home.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(home.resolve("log").toFile()))
            .start());
  }

  private String seeds() {
    return "%s:%d,%1$s:%d,%1$s:%d".formatted(TestCluster.HOST, port, port + 1, port + 2);
  }

  private Path application(String file) {
    return dir.resolve("machines/application/" + file);
  }

  private String password() {
    return Shell.run("cat", application("matcher.password")).succeeded();
  }

  private Access fromFiles() {
    return Access.withPasswordFile(
        Tls.trusting(application("ca.pem")), "matcher", application("matcher.password"));
  }

  private SteadytailClient connect(Access access) {
    return SteadytailClient.connect(
        ClientSettings.of(seeds()).withSecurity(access).withTimeout(Duration.ofSeconds(20)));
  }

  private String redis(int to, String password, Object... words) {
    return Shell.run(redisCli(to, password, words)).output();
  }

  private Object[] redisCli(int to, String password, Object... words) {
    List<Object> line = new ArrayList<>(List.of("env", "REDISCLI_AUTH=" + password));
    line.addAll(List.of("redis-cli", "--user", "matcher", "-p", to));
    line.addAll(
        to == sidecarPort ? List.of() : List.of("--tls", "--cacert", application("ca.pem")));
    line.addAll(List.of(words));
    return line.toArray();
  }

  private static String http(int port, String path) {
    String url = "http://%s:%d/%s".formatted(TestCluster.HOST, port, path);
    return Shell.run("curl", "-s", "-w", "%{http_code}", url)
        .succeeded()
        .replaceFirst("\n(\\d+)$", " $1");
  }

  private static double metric(int port, String name) {
    String start = "steadytail_" + name + " ";
    String line =
        http(port, "metrics")
            .lines()
            .filter(each -> each.startsWith(start))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(line.split(" ", -1)[1]);
  }
}
