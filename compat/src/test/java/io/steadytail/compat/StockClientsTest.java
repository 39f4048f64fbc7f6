package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static io.steadytail.testkit.process.TestCluster.SHARD_PORT_STEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.api.io.TempDir;

/** One story, lived by every client: the checks, a crash, a restart, a new node, and an outage. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(OrderAnnotation.class)
class StockClientsTest {
  private static final int SHARDS = 2;
  private static final Duration REFRESH = Duration.ofSeconds(1);

  private record Client(String name, boolean cluster, Driver driver) {
    /** Enough keys to reach every node, in many slots. */
    List<String> keys() {
      return IntStream.range(0, 200).mapToObj(i -> name + ":kept:" + i).toList();
    }

    long serversOf(long nodes) {
      return name.endsWith("shards") ? nodes * SHARDS : nodes;
    }
  }

  private final List<Client> clients = new ArrayList<>();
  private final AtomicInteger churns = new AtomicInteger();
  private TestCluster cluster;
  private Process gateway;

  /** It sends nothing while a node is down. */
  private Client idle;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir);
    cluster.up("--set", "shards=" + SHARDS, "--set", "shard-port-step=" + SHARD_PORT_STEP);
    gateway = cluster.spawn("gateway", "--port", cluster.sparePort);
    TestCluster.awaitPort(cluster.sparePort);
    for (String mode : List.of("plain", "cluster", "shards")) {
      addEveryLibrary(mode, mode);
    }
    add(
        "node-redis-4",
        "plain",
        ScriptDriver.open("node", "clients/driver.js", "node-redis-4", "plain", cluster.port));
    idle =
        new Client(
            "idle",
            true,
            ScriptDriver.open("node", "clients/driver.js", "ioredis", "cluster", cluster.port));
    idle.driver.call("churn", idle.keys());
    add("jedis", "gateway", JedisDriver.open(false, cluster.sparePort));
    add("lettuce", "gateway", LettuceDriver.open(true, cluster.sparePort));
    assertThat(Shell.call("ss", "-Hltnp", "sport", "=", ":" + cluster.sparePort))
        .as("who listens at the gateway's port")
        .contains("pid=" + gateway.pid() + ",");
  }

  private void addEveryLibrary(String mode, String label) throws IOException {
    boolean aware = !mode.equals("plain");
    String script = aware ? "cluster" : "plain";
    int port = portFor(mode);
    add("jedis", label, JedisDriver.open(aware, port));
    add("lettuce", label, LettuceDriver.open(aware, port));
    for (String library : List.of("node-redis", "ioredis")) {
      add(library, label, ScriptDriver.open("node", "clients/driver.js", library, script, port));
    }
    add(
        "redis-py",
        label,
        ScriptDriver.open("/usr/bin/python3", "clients/driver.py", script, port));
    add("redis-cli", label, new CliDriver(aware, port));
  }

  /** The libraries that can refresh their topology, set as the manual recommends. */
  private void addRefreshingLibraries(String mode) throws IOException {
    String label = "refreshing-" + mode;
    int port = portFor(mode);
    add("jedis", label, JedisDriver.openRefreshing(port, REFRESH));
    add("lettuce", label, LettuceDriver.openRefreshing(port, REFRESH));
    add(
        "ioredis",
        label,
        ScriptDriver.open(
            "node", "clients/driver.js", "ioredis", "cluster", port, REFRESH.toMillis()));
  }

  private int portFor(String mode) {
    return cluster.port + (mode.equals("shards") ? SHARD_PORT_STEP : 0);
  }

  @AfterAll
  void stop() throws IOException {
    try (var _ = cluster) {
      gateway.destroy();
      gateway.onExit().join();
      idle.driver.close();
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
          writesEveryKey(client);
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
          readsEveryKey(client);
        });
  }

  @Order(4)
  @Test
  void ioredisKeepsTheOrderOfAKeysCommandsAfterARestart() throws Exception {
    // A key's two commands race only if they are close together, and either may win.
    for (int round = 0; round < 100; round++) {
      assertAreGone(churn(idle, 15), idle);
    }
  }

  /** Its pipelines also pass the limit of a loop's work, so some commands meet an overload. */
  @Order(5)
  @TestFactory
  Stream<DynamicTest> noClientUndoesADeleteBySendingARefusedWriteAgain() throws Exception {
    Map<Client, Future<List<String>>> deleted = new LinkedHashMap<>();
    try (var threads = Executors.newCachedThreadPool();
        var _ = Outage.begin(cluster)) {
      for (Client client : clients) {
        if (!(client.driver instanceof CliDriver)) {
          deleted.put(client, threads.submit(() -> churn(client, 1500)));
        }
      }
      Thread.sleep(1800);
    }
    assertThat(deleted.values())
        .as("confirmed deletes of the pipelines that met the outage")
        .anySatisfy(keys -> assertThat(keys.get()).isNotEmpty());
    return each(
        deleted.keySet().stream(), client -> assertAreGone(deleted.get(client).get(), client));
  }

  @Order(6)
  @TestFactory
  Stream<DynamicTest> refreshingClientsLearnOfANewNodeAndNoReadFails() throws Exception {
    for (Client client : clients) {
      readsEveryKeyAgain(client); // The outage has broken some connections.
    }
    int earlier = clients.size();
    addRefreshingLibraries("cluster");
    addRefreshingLibraries("shards");
    List<Client> refreshing = List.copyOf(clients.subList(earlier, clients.size()));
    for (Client client : refreshing) {
      writesEveryKey(client);
      assertThat(client.driver.call("nodes")).as(client.name).isEqualTo(client.serversOf(3));
    }
    cluster.up("--nodes", 4);
    return each(
        clients.stream(),
        client -> {
          while (refreshing.contains(client)
              && !client.driver.call("nodes").equals(client.serversOf(4))) {
            assertThat(Thread.interrupted()).as("out of time to learn of the node").isFalse();
            readsEveryKey(client);
          }
          readsEveryKey(client);
        });
  }

  @Order(7)
  @TestFactory
  Stream<DynamicTest> clientsThatLoadTheTopologyAfterwardsUseTheNewNode() throws Exception {
    for (int port : List.of(cluster.port, cluster.port + SHARD_PORT_STEP)) {
      eventually(
          () ->
              assertThat(Shell.call("redis-cli", "-p", "" + port, "cluster", "nodes").lines())
                  .hasSize(port == cluster.port ? 4 : 4 * SHARDS));
    }
    int earlier = clients.size();
    addEveryLibrary("cluster", "later-cluster");
    addEveryLibrary("shards", "later-shards");
    return each(
        clients.stream().skip(earlier),
        client -> {
          for (String key : client.keys().subList(0, 50)) {
            assertThat(client.driver.call("set", key, "v")).isEqualTo("OK");
          }
          assertThat(client.driver.call("nodes")).isEqualTo(client.serversOf(4));
        });
  }

  /** Sets new keys and then deletes them. Returns those whose delete was confirmed. */
  private List<String> churn(Client client, int count) throws IOException {
    String prefix = client.name + ":churn:" + churns.incrementAndGet() + ":";
    var keys = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    return ((List<?>) client.driver.call("churn", keys)).stream().map(String::valueOf).toList();
  }

  private void assertAreGone(List<String> deleted, Client by) throws Exception {
    // An overload may rightly refuse every delete, but not for ever.
    List<String> keys = deleted.isEmpty() ? eventually(() -> someDeletedBy(by)) : deleted;
    Driver witness = clients.getFirst().driver;
    assertThat(eventually(() -> witness.call("exists", keys)))
        .as("deleted keys that exist")
        .isEqualTo(0L);
  }

  private List<String> someDeletedBy(Client client) throws IOException {
    List<String> deleted = churn(client, 1500);
    assertThat(deleted).as("confirmed deletes").isNotEmpty();
    return deleted;
  }

  private static void writesEveryKey(Client client) throws IOException {
    for (String key : client.keys()) {
      assertThat(client.driver.call("set", key, "value of " + key)).isEqualTo("OK");
    }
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
        new Client(
            library + "-" + mode, mode.endsWith("cluster") || mode.endsWith("shards"), driver));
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
