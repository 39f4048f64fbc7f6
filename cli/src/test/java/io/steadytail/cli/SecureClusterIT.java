package io.steadytail.cli;

import static io.steadytail.cli.TestClients.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.PubSubClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecureClusterIT {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Path authority;

  @BeforeAll
  static void start() {
    for (String rights : List.of("read", "write")) {
      Shell.run(
              Shell.STEADYTAIL,
              "user",
              rights,
              rights,
              "--users=" + dir.resolve("security/users"),
              "--password-file=" + passwordFile(rights))
          .succeeded();
    }
    cluster = new TestCluster(dir);
    cluster.up("--secure");
    authority = dir.resolve("security/ca.pem");
  }

  @AfterAll
  static void noSecretWasShown() throws IOException {
    try (var _ = cluster) {
      for (int node = 0; node < 3; node++) {
        String shown =
            Files.readString(cluster.file(node, ".log"))
                + ProcessHandle.of(cluster.pid(node)).orElseThrow().info().commandLine();
        assertThat(shown).doesNotContain(password("read"), password("write"), password("admin"));
      }
    }
  }

  @Test
  void redisClientsNeedTlsAPasswordAndTheRight() throws IOException {
    assertThat(cluster.redis(0, "get", "fare")).contains("requires TLS");
    assertThat(cluster.redis(0, "--tls", "--cacert", authority, "get", "fare")).contains("NOAUTH");
    assertThat(redis("read", password("write"), "get", "fare")).contains("WRONGPASS");
    assertThat(redis("write", password("write"), "set", "fare", "9")).isEqualTo("OK");
    assertThat(redis("read", password("read"), "set", "fare", "0")).contains("NOPERM");
    assertThat(redis("read", password("read"), "-3", "get", "fare")).isEqualTo("9");
  }

  @Test
  void replicasEnforceRightsOnJavaClientsThemselves() throws IOException {
    byte[] large = new byte[4 << 20];
    try (var writer = TestClients.of(cluster, as("write", password("write")));
        var reader = TestClients.of(cluster, as("read", password("read")))) {
      writer.put(bytes("map"), large);
      assertThat(reader.get(bytes("map"))).isEqualTo(large);
      assertThatThrownBy(() -> reader.delete(bytes("map"))).isInstanceOf(ForbiddenException.class);
      assertThatThrownBy(() -> reader.increment(bytes("count"), 1))
          .isInstanceOf(ForbiddenException.class);
      assertThat(writer.increment(bytes("count"), 1)).isOne();
    }
  }

  @Test
  void aReaderHearsMessagesUntilItsUserIsRemovedAndNeverPublishes() throws Exception {
    Path users = Files.copy(dir.resolve("security/users"), dir.resolve("security/fewer-users"));
    Process gateway = gateway("--users=" + users);
    var settings = ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(30));
    try (var java = PubSubClient.connect(settings.withSecurity(as("read", password("read"))));
        var redis = new Socket(InetAddress.getLoopbackAddress(), cluster.sparePort)) {
      redis.setSoTimeout(30_000);
      redis.getOutputStream().write(bytes("auth read " + password("read") + "\nsubscribe news\n"));
      var heard = java.subscribe(bytes("news"));
      assertThatThrownBy(() -> java.publish(bytes("news"), bytes("false")))
          .isInstanceOf(ForbiddenException.class);
      assertThat(redis("read", password("read"), "publish", "news", "false")).contains("NOPERM");
      Shell.eventually(() -> assertThat(java.subscribers(bytes("news"))).isEqualTo(2));
      assertThat(redis("write", password("write"), "publish", "news", "true")).isEqualTo("2");
      assertThat(heard.poll(Duration.ofSeconds(30)).payload()).isEqualTo(bytes("true"));

      Files.write(
          users, Files.readAllLines(users).stream().filter(it -> !it.startsWith("read")).toList());
      Shell.eventually(
          () -> assertThat(viaGateway("auth read " + password("read"))).contains("WRONGPASS"));
      redis("write", password("write"), "publish", "news", "secret");
      assertThat(new String(redis.getInputStream().readAllBytes(), UTF_8))
          .contains("true")
          .doesNotContain("secret");
    } finally {
      stop(gateway);
    }
  }

  @Test
  void aClientThatIsTurnedAwayIsToldWhy() throws IOException {
    Path other = dir.resolve("other");
    Shell.run(Shell.STEADYTAIL, "certs", "--out", other, "node-0=127.0.0.1").succeeded();
    var stranger = Tls.serving(authority, other.resolve("node-0.pem"), other.resolve("node-0.key"));
    var admin = new Credentials("admin", password("admin"));

    expectRefusal(Access.PLAIN, "requires TLS");
    expectRefusal(as("read", "not the password"), "password is wrong");
    expectRefusal(new Access(stranger, null), "a password are required");
    expectRefusal(new Access(Tls.trusting(other.resolve("ca.pem")), admin), "TLS failed");
  }

  @Test
  void aGatewaysCertificateDoesNotMakeANode() {
    Path folder = dir.resolve("security");
    Shell.run(Shell.STEADYTAIL, "certs", "--out", folder, "--gateway", "side=127.0.0.1")
        .succeeded();
    var gateway = Tls.serving(authority, folder.resolve("side.pem"), folder.resolve("side.key"));
    expectRefusal(new Access(gateway, null), "can't talk to");
  }

  @Test
  void aGatewayLendsItsRightsOnlyToThoseWhoKnowItsPassword() throws Exception {
    Process gateway = gateway();
    try {
      assertThat(viaGateway("set lent 1")).contains("NOAUTH");
      assertThat(viaGateway("auth write guess\nset lent 1")).contains("WRONGPASS", "NOAUTH");
      assertThat(viaGateway("auth guess")).contains("WRONGPASS");
      assertThat(viaGateway("auth write " + password("write") + "\nset lent 2"))
          .isEqualTo("OK\nOK");
      assertThat(viaGateway("auth " + password("write") + "\nget lent")).isEqualTo("OK\n2");
    } finally {
      stop(gateway);
    }
  }

  @Test
  void aGatewayThatIsOpenByChoiceStillRefusesAWrongPassword() throws Exception {
    Process gateway = gateway("--allow-anonymous");
    try {
      assertThat(viaGateway("set open 1")).isEqualTo("OK");
      assertThat(viaGateway("auth write guess")).contains("WRONGPASS");
      assertThat(viaGateway("hello 3 auth write guess")).contains("WRONGPASS");
    } finally {
      stop(gateway);
    }
  }

  @Test
  void aGatewayOnLoopbackTakesAUsersFileWithoutTls() throws Exception {
    Process gateway = gateway("--users=" + dir.resolve("security/users"));
    try {
      assertThat(viaGateway("auth read " + password("read") + "\nset theirs 1"))
          .contains("OK", "NOPERM");
      assertThat(viaGateway("auth admin " + password("admin") + "\nset kept 1\nflushdb\nget kept"))
          .as("an admin has only the rights of the gateway's user")
          .startsWith("OK\nOK\nNOPERM")
          .endsWith("1");
    } finally {
      stop(gateway);
    }
  }

  @Test
  void onlyAnAdminChangesMembership() {
    String password = "--password-file=" + passwordFile("write");
    cluster.run("status", "--user=write", password).succeeded();
    assertThat(cluster.run("node", "drain", "node-2", "--user=write", password).failed())
        .containsIgnoringCase("admin");
  }

  /**
   * A running node of three is never removed, whoever asks, so one is stopped first. The page's
   * verdict follows it.
   */
  @Test
  void onlyAnAdminGivesUpOnData() throws Exception {
    String password = "--password-file=" + passwordFile("write");
    assertThat(cluster.run("accept-loss", "node-2", "--user=write", password).failed())
        .contains("needs ADMIN rights");
    cluster.kill(2);
    try {
      assertThat(cluster.run("node", "remove", "node-2", "--user=write", password).failed())
          .contains("needs ADMIN rights");
      Shell.eventually(() -> assertThat(verdict()).contains("NOT HEALTHY", "node-2"));
    } finally {
      cluster.up("--secure");
    }
    cluster.awaitHealthy();
    assertThat(cluster.run("status", "--json").succeeded()).doesNotContain("REMOVED", "LEAVING");
    Shell.eventually(() -> assertThat(verdict()).contains("Healthy: 2048 of 2048"));
  }

  @Test
  void aNodeWillNotListenBeyondLoopbackUnguarded() throws IOException {
    String config = "name = a\ndata = a\nseeds = localhost:1\nadvertise = localhost\n";
    for (String key : List.of("listen", "http-listen")) {
      Path file = Files.writeString(dir.resolve("open.conf"), config + key + " = 0.0.0.0");
      assertThat(Shell.run(Shell.STEADYTAIL, "server", "--config", file).failed())
          .contains("refusing to listen on 0.0.0.0", "allow-insecure");
    }
  }

  @Test
  void aNodeWhoseCertificateCannotWorkSaysSoAtItsStart() throws IOException {
    String good = Files.readString(cluster.file(0, ".conf"));
    for (String bad :
        List.of(
            good.replace("node-0.key", "node-1.key"),
            good.replace("ca.pem", "node-1.pem"),
            good + "advertise = 127.0.0.2")) {
      Path file = Files.writeString(dir.resolve("bad.conf"), bad);
      assertThat(Shell.run(Shell.STEADYTAIL, "server", "--config", file).failed())
          .contains("don't work for a node at");
    }
  }

  private static String verdict() {
    return Shell.run("curl", "-s", TestCluster.HOST + ":" + (cluster.port + 300) + "/verdict")
        .output();
  }

  private static Process gateway(String... options) throws Exception {
    var usual =
        Stream.of(
            "gateway",
            "--threads=1",
            "--port=" + cluster.sparePort,
            "--user=write",
            "--password-file=" + passwordFile("write"));
    Process gateway = cluster.spawn(Stream.concat(usual, Stream.of(options)).toArray());
    TestCluster.awaitPort(cluster.sparePort);
    return gateway;
  }

  private static void stop(Process gateway) {
    gateway.destroy();
    gateway.onExit().join();
  }

  private static String viaGateway(String lines) {
    return Shell.run("sh", "-c", "echo \"$1\" | redis-cli -p $2", "-", lines, cluster.sparePort)
        .output();
  }

  private static void expectRefusal(Access access, String reason) {
    assertThatThrownBy(() -> TestClients.of(cluster, access).close()).hasMessageContaining(reason);
  }

  private static Access as(String user, String password) {
    return new Access(Tls.trusting(authority), new Credentials(user, password));
  }

  private static String redis(String user, String password, String... words) {
    String script = "REDISCLI_AUTH=$1 redis-cli --tls --cacert \"$2\" -p $3 --user $4 ";
    return Shell.run(
            "sh",
            "-c",
            script + String.join(" ", words),
            "-",
            password,
            authority,
            cluster.port,
            user)
        .output();
  }

  private static Path passwordFile(String user) {
    return dir.resolve("security/" + user + ".password");
  }

  private static String password(String user) throws IOException {
    return Files.readString(passwordFile(user)).strip();
  }
}
