package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** One story, lived by every client: the checks, a crash, a restart, and then a new node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
class StockClientsTest {
  private static final int SHARDS = 2;
  private static final int SHARD_PORT_STEP = 600;

  private record Client(String name, boolean cluster, Driver driver) {
    /** Enough keys to reach every node, in many slots. */
    List<String> keys() {
      return IntStream.range(0, 200).mapToObj(i -> name + ":kept:" + i).toList();
    }
  }

  private final List<Client> clients = new ArrayList<>();
  private TestCluster cluster;
  private Process gateway;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir);
    cluster.up("--set", "shards=" + SHARDS, "--set", "shard-port-step=" + SHARD_PORT_STEP);
    gateway = cluster.spawn("gateway", "--port", cluster.sparePort);
    TestCluster.awaitPort(cluster.sparePort);
    for (String mode : List.of("plain", "cluster", "shards")) {
      boolean aware = !mode.equals("plain");
      String script = aware ? "cluster" : "plain";
      int port = cluster.port + (mode.equals("shards") ? SHARD_PORT_STEP : 0);
      add("jedis", mode, JedisDriver.open(aware, port));
      add("lettuce", mode, LettuceDriver.open(aware, port));
      for (String library : List.of("node-redis", "ioredis")) {
        add(library, mode, ScriptDriver.open("node", "clients/driver.js", library, script, port));
      }
      add(
          "redis-py",
          mode,
          ScriptDriver.open("/usr/bin/python3", "clients/driver.py", script, port));
      add("redis-cli", mode, new CliDriver(aware, port));
    }
    add(
        "node-redis-4",
        "plain",
        ScriptDriver.open("node", "clients/driver.js", "node-redis-4", "plain", cluster.port));
    add("jedis", "gateway", JedisDriver.open(false, cluster.sparePort));
    add("lettuce", "gateway", LettuceDriver.open(true, cluster.sparePort));
  }

  @AfterAll
  void stop() throws IOException {
    try (var _ = cluster) {
      gateway.destroy();
      gateway.onExit().join();
      for (Client client : clients) {
        client.driver.close();
      }
    }
  }

  @Order(1)
  @TestFactory
  Stream<DynamicTest> theSharedChecksPass() {
    return each(
        clients.stream(),
        client -> {
          sharedChecks(client.driver, client.name + ":first:");
          for (String key : client.keys()) {
            assertThat(client.driver.call("set", key, "value of " + key)).isEqualTo("OK");
          }
        });
  }

  @Order(2)
  @TestFactory
  Stream<DynamicTest> clusterClientsAndTheGatewayCarryOnWithoutADeadNode() throws Exception {
    cluster.kill(0);
    return each(
        clients.stream().filter(c -> c.name.endsWith("gateway") || keepsTopology(c)),
        StockClientsTest::readsEveryKeyAgain);
  }

  @Order(3)
  @TestFactory
  Stream<DynamicTest> theSameClientsPassAfterItsRestart() {
    cluster.up("--nodes", 3);
    return each(
        clients.stream(),
        client -> {
          readsEveryKeyAgain(client);
          sharedChecks(client.driver, client.name + ":second:");
        });
  }

  @Order(4)
  @TestFactory
  Stream<DynamicTest> clusterClientsLearnOfANewNodeAndNoReadFails() throws IOException {
    for (Client client : clients) {
      readsEveryKey(client);
    }
    cluster.up("--nodes", 4);
    return each(
        clients.stream(),
        client -> {
          long servers = client.name.endsWith("shards") ? 4 * SHARDS : 4;
          long deadline = System.nanoTime() + 60_000_000_000L;
          do {
            readsEveryKey(client);
            assertThat(System.nanoTime()).as("time to learn of the node").isLessThan(deadline);
          } while (client.cluster && !client.driver.call("nodes").equals(servers));
        });
  }

  private static void sharedChecks(Driver redis, String prefix) throws IOException {
    String a = prefix + "a";
    String b = prefix + "b";
    String missing = prefix + "missing";
    assertThat(redis.call("get", a)).isNull();
    for (String value : List.of("", "line\r\nbreak \0 Zürich 東京", "x".repeat(1 << 20), "12.50")) {
      assertThat(redis.call("set", a, value)).isEqualTo("OK");
      assertThat(redis.call("get", a)).isEqualTo(value);
    }
    assertThatThrownBy(() -> redis.call("incr", a)).hasMessageContaining("not an integer");
    assertThat(redis.call("strlen", a)).isEqualTo(5L);
    assertThat(redis.call("ttl", a)).isEqualTo(-1L);
    assertThat(redis.call("ttl", missing)).isEqualTo(-2L);
    assertThat(redis.call("setex", b, "1000", "soon")).isEqualTo("OK");
    assertThat((Long) redis.call("ttl", b)).isBetween(900L, 1000L);

    assertThat(redis.call("mset", a, "1", b, "2")).isEqualTo("OK");
    assertThat(redis.call("mget", a, missing, b)).isEqualTo(Arrays.asList("1", null, "2"));
    assertThat(redis.call("exists", a, missing, b)).isEqualTo(2L);
    assertThat(Set.copyOf((List<?>) redis.call("scan", prefix + "*"))).isEqualTo(Set.of(a, b));

    assertThatThrownBy(() -> redis.call("get", "k".repeat(1025))).hasMessageContaining("1 KiB");
    assertThat(redis.call("get", a)).isEqualTo("1");
    assertThat(redis.call("incr", a)).isEqualTo(2L);

    assertThat(redis.call("pipeline", a, "x", "y", "z"))
        .isEqualTo(List.of("OK", "x", "OK", "y", "OK", "z"));
    assertThat(redis.call("del", a, missing, b)).isEqualTo(2L);
    assertThat(redis.call("get", a)).isNull();
  }

  /** A call may fail while its client reconnects, but no answer may be wrong. */
  private static void readsEveryKeyAgain(Client client) throws Exception {
    for (String key : client.keys()) {
      assertThat(eventually(() -> client.driver.call("get", key))).isEqualTo("value of " + key);
    }
  }

  private static void readsEveryKey(Client client) throws IOException {
    for (String key : client.keys()) {
      assertThat(client.driver.call("get", key)).isEqualTo("value of " + key);
    }
  }

  /** redis-cli starts afresh for each call, knowing only the node that it is given. */
  private static boolean keepsTopology(Client client) {
    return client.cluster && !(client.driver instanceof CliDriver);
  }

  private void add(String library, String mode, Driver driver) {
    clients.add(
        new Client(library + "-" + mode, mode.equals("cluster") || mode.equals("shards"), driver));
  }

  private static Stream<DynamicTest> each(Stream<Client> some, ThrowingConsumer<Client> check) {
    return some.map(client -> dynamicTest(client.name, () -> runNamed(client, check)));
  }

  /** Maven's report numbers dynamic tests, so a failure has to name its client itself. */
  private static void runNamed(Client client, ThrowingConsumer<Client> check) {
    assertAll(
        client.name,
        () -> assertTimeoutPreemptively(Duration.ofMinutes(3), () -> check.accept(client)));
  }
}
