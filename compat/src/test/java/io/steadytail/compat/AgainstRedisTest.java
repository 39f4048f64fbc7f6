package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.engine.KeyOrder;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisClient;

/** Sends the same bytes to a cluster and to a real redis-server, and expects the same back. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AgainstRedisTest {

  private TestCluster cluster;
  private RealServer redis;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.started(dir.resolve("cluster"), 3);
    redis = RealServer.start("redis-server", cluster.sparePort, dir);
  }

  @AfterAll
  void stop() {
    cluster.close();
    redis.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void repliesAndErrorsAreTheSame(int protocol) throws IOException {
    compare(protocol, RealServer.script("same-as-redis.txt"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void conditionalWritesAreTheSame(int protocol) throws IOException {
    compare(protocol, List.of("FLUSHDB"));
    compare(protocol, RealServer.script("conditional-as-redis.txt"));
  }

  /** Redis 7.0 has neither {@code IFEQ} nor {@code DELIFEQ}. */
  @Test
  void comparingByValueIsTheSameAsInValkey(@TempDir Path dir) throws Exception {
    assumeTrue(Shell.run("sh", "-c", "command -v valkey-server").status() == 0, "needs Valkey 9");
    try (var valkey = RealServer.start("valkey-server", cluster.sparePort - 1, dir)) {
      valkey.compare(cluster.port, 2, RealServer.script("conditional-as-valkey.txt"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aRandomPipelineGetsTheSameReplies(int protocol) throws IOException {
    List<String> shapes =
        List.of(
            "GET K",
            "GET K",
            "SET K V",
            "SET K V PXAT 4102444800123",
            "SET K V EXAT 1",
            "MSET K V K V K V",
            "MGET K K K",
            "DEL K K",
            "UNLINK K",
            "EXISTS K K K",
            "STRLEN K",
            "TYPE K",
            "SET K V NX GET",
            "SET K V XX KEEPTTL",
            "SET K 7 GET",
            "INCR K",
            "INCR K",
            "APPEND K 1",
            "GETDEL K",
            "GETEX K PERSIST",
            "PEXPIREAT K 4102444800456 LT",
            "EXPIREAT K 1 XX",
            "PEXPIRETIME K",
            "EXPIRETIME K");
    var random = new Random(protocol);
    List<String> commands = new ArrayList<>();
    while (commands.size() < 2000) {
      var command = new StringBuilder();
      for (String word : shapes.get(random.nextInt(shapes.size())).split(" ", -1)) {
        command.append(
            switch (word) {
              case "K" -> "\"random\\x00\\xff" + random.nextInt(30) + "\" ";
              case "V" -> "\"\\r\\n" + "v".repeat(random.nextInt(200)) + "\" ";
              default -> word + " ";
            });
      }
      commands.add(command.toString());
    }
    compare(protocol, commands);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x",
        "*3000000000",
        "*1\r\n+a",
        "*1\r\n$-1",
        "*1\r\n$x",
        "*1\r\n$600000000",
        "get \"a",
        "get 'a'b"
      })
  void protocolErrorsAreTheSame(String bytes) throws IOException {
    compare(2, List.of(bytes));
  }

  @Test
  void patternsMatchTheSameKeys() {
    // KEYS visits every partition in turn, which on busy cores can pass Jedis's default of 2 s.
    var patient = DefaultJedisClientConfig.builder().socketTimeoutMillis(30_000).build();
    var builder = RedisClient.builder().hostAndPort(TestCluster.HOST, cluster.port);
    try (var ours = builder.clientConfig(patient).build();
        var theirs = RedisClient.create(TestCluster.HOST, cluster.sparePort)) {
      for (String key : List.of("", "a", "b", "c", "ab", "abc", "a*c", "a]", "a-", "^", "\\")) {
        ours.set("p:" + key, "v");
        theirs.set("p:" + key, "v");
      }
      for (String pattern :
          List.of(
              "*", "?", "a*", "*c", "a?c", "[ab]", "[^a]", "[c-a]*", "a\\*c", "a[\\]]", "[a",
              "\\")) {
        assertThat(scan(ours, "p:" + pattern)).as(pattern).isEqualTo(scan(theirs, "p:" + pattern));
        assertThat(ours.keys("p:" + pattern)).as(pattern).isEqualTo(theirs.keys("p:" + pattern));
      }
    }
  }

  @Test
  void aWalkOfManyPagesMeetsEachKeyOnce() throws IOException {
    try (var ours = new RawConnection(cluster.port)) {
      List<String> commands = new ArrayList<>(List.of("FLUSHDB"));
      for (int i = 0; i < 6000; i += 200) {
        var pairs = IntStream.range(i, i + 200).mapToObj(n -> (n % 5 == 0 ? "{t}" : "") + n + " v");
        commands.add("MSET " + String.join(" ", pairs.toList()));
      }
      commands.addAll(List.of("DBSIZE", "KEYS 599[9]", "FLUSHDB", "DBSIZE", "GET 5999"));
      compare(2, commands);
      long seconds = Long.parseLong(ours.call("TIME").split("\r\n", -1)[2]);
      assertThat(System.currentTimeMillis() / 1000 - seconds).isBetween(0L, 60L);
    }
  }

  /** It holds the cursor in a double. These keys lie just where a page starts, or is rounded to. */
  @Test
  void nodeRedis4ScansEveryKey() throws IOException {
    List<String> keys =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "{a}edge:" + i)
            .filter(key -> KeyOrder.place(KeyOrder.hash(key.getBytes(UTF_8))) % (1 << 17) < 2)
            .limit(40)
            .toList();
    try (var old =
        ScriptDriver.open("node", "clients/driver.js", "node-redis-4", "plain", cluster.port)) {
      old.call("mset", keys.stream().flatMap(key -> Stream.of(key, "")).toList());
      assertThat(Set.copyOf((List<?>) old.call("scan", "*edge:*", "1")))
          .isEqualTo(Set.copyOf(keys));
    }
  }

  @Test
  void noKeyHasMoreTimeLeftThanItWasGiven() throws IOException {
    try (var ours = new RawConnection(cluster.port)) {
      for (int i = 0; i < 500; i++) {
        assertThat(ours.call("SET life:" + i + " v PX 100000")).isEqualTo("+OK\r\n");
        long left = Long.parseLong(ours.call("PTTL life:" + i).substring(1).strip());
        assertThat(left).isBetween(30_000L, 100_000L);
      }
    }
  }

  @Test
  void redisBenchmarkRunsInBothModes() {
    for (String mode : List.of("--csv", "--cluster")) {
      String report =
          Shell.run(
                  "redis-benchmark",
                  "-h",
                  TestCluster.HOST,
                  "-p",
                  cluster.port,
                  "-t",
                  "set,get",
                  "-n",
                  5000,
                  "-r",
                  1000,
                  "-P",
                  4,
                  "-c",
                  10,
                  "--csv",
                  mode)
              .succeeded();
      assertThat(report).contains("\"SET\"", "\"GET\"").doesNotContain("WARNING", "Error");
    }
  }

  private Set<String> scan(RedisClient client, String pattern) {
    return new TreeSet<>(client.scanIteration(1000, pattern).collect(new ArrayList<>()));
  }

  private void compare(int protocol, List<String> commands) throws IOException {
    redis.compare(cluster.port, protocol, commands);
  }
}
