package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.secure.Authority;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.args.ClusterResetType;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.params.SetParams;

/** Imports from real Redis servers into one cluster. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImportIT {
  private static final int KEYS = 20_000;
  private static final long LATER = 4_102_444_800_000L;

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static SteadytailClient client;

  private final int port = new TestCluster(dir).port;
  private final TestRedis servers = new TestRedis(dir);

  @BeforeAll
  static void start() {
    cluster = TestCluster.started(dir.resolve("cluster"), 3);
    client =
        SteadytailClient.connect(
            ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(20)));
    client.put(bytes("own"), bytes("kept"));
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @AfterEach
  void stopRedis() {
    servers.close();
  }

  @Test
  void stringsArriveWithTheirExpiryThroughANodesCrashAndTheRestIsNamed() throws Exception {
    try (Jedis redis = redis(port, "")) {
      try (var batch = redis.pipelined()) {
        for (int i = 0; i < KEYS; i++) {
          batch.set(key(i), value(i), i % 2 == 0 ? new SetParams() : new SetParams().pxAt(LATER));
        }
      }
      redis.lpush("a list", "value");
      redis.select(1);
      redis.set("elsewhere", "1");
      assertThat(cluster.run("import", source(port)).failed()).contains("--overwrite");
      assertThat(client.get(key(0))).isNull();

      Process copy = cluster.spawn("import", source(port), "--overwrite");
      while (copy.isAlive() && client.scan(0, 100).keys().size() < 2) {
        Thread.sleep(5);
      }
      cluster.kill(1);
      copy.waitFor();
      assertThat(cluster.dir.resolve("commands.log"))
          .content()
          .contains(
              "Imported 20,000 keys",
              "1 keys of types that Steadytail lacks, such as 'a list'",
              "db1");
      assertThat(copy.exitValue()).isZero();
      for (int i = 0; i < KEYS; i++) {
        var found = client.lookUp(key(i));
        assertThat(found.value()).isEqualTo(value(i));
        // It is late by the time that its write took, which the command's timeout bounds.
        assertThat(found.expiresAtMillis() - (i % 2 == 0 ? 0 : LATER)).isBetween(-30_000L, 30_000L);
      }
      assertThat(client.get(bytes("own"))).isEqualTo(bytes("kept"));
      assertThat(client.get(bytes("elsewhere"))).isNull();
      cluster.up();

      redis.set(bytes("huge"), new byte[Limits.MAX_VALUE_BYTES + 1]);
      redis.set("unwanted", "1");
      assertThat(
              cluster
                  .run("import", "redis://" + source(port) + "/1", "--overwrite", "--match=*e")
                  .failed())
          .contains("Imported 1 keys", "such as 'huge'");
      assertThat(client.get(bytes("elsewhere"))).isEqualTo(bytes("1"));
      assertThat(client.get(bytes("unwanted"))).isNull();
    }
  }

  @Test
  void aRedisClusterIsReadFromEveryPrimaryOrTheImportFails() throws Exception {
    try (Jedis low = redis(port, "--cluster-enabled yes --cluster-port " + (port + 2));
        Jedis high = redis(port + 1, "--cluster-enabled yes --cluster-port " + (port + 3))) {
      low.clusterAddSlots(IntStream.range(0, 8192).toArray());
      high.clusterAddSlots(IntStream.range(8192, 16_384).toArray());
      Shell.run("redis-cli", "-p", port, "cluster", "meet", TestCluster.HOST, port + 1, port + 3)
          .succeeded();
      Shell.eventually(() -> low.set("bar", "in slot 5061"));
      Shell.eventually(() -> high.set("foo", "in slot 12182"));
      assertThat(cluster.run("import", source(port), "--overwrite").succeeded())
          .contains("Imported 2 keys")
          .doesNotContain("WARN");
      assertThat(client.getAll(List.of(bytes("bar"), bytes("foo"))))
          .containsExactly(bytes("in slot 5061"), bytes("in slot 12182"));

      // In a move that has stopped halfway, keys may be on a primary that no slot names yet.
      low.clusterSetSlotMigrating(5061, high.clusterMyId());
      assertThat(cluster.run("import", source(port + 1), "--overwrite").failed())
          .contains("slot 5061 is being moved");
      low.clusterSetSlotStable(5061);

      // The first now takes itself for the second too.
      high.configSet("cluster-announce-port", "" + port);
      Shell.eventually(() -> assertThat(low.clusterNodes()).doesNotContain(":" + (port + 1) + "@"));
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("one address for several primaries");
      high.configSet("cluster-announce-port", "0");
      Shell.eventually(() -> assertThat(low.clusterNodes()).contains(":" + (port + 1) + "@"));

      // The second is empty and has no slots, as after a failover, but the first has not heard.
      high.flushAll();
      high.clusterReset(ClusterResetType.SOFT);
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("slots have changed hands");
    }
  }

  @Test
  void aSourceThatIsWrittenMeanwhileFailsTheImport() throws Exception {
    try (Jedis redis = redis(port, "")) {
      redis.set("busy", "0");

      assertThat(importWhile(() -> redis.incr("busy"), "--match=*")).isOne();
      assertThat(cluster.dir.resolve("commands.log")).content().contains("was written during");
      assertThat(importWhile(() -> redis.incr("busy"), "--allow-writes")).isZero();
      assertThat(importWhile(() -> redis.get("busy"), "--match=*")).isZero();
    } finally {
      client.delete(bytes("busy"));
    }
  }

  @Test
  void aKeyThatIsTooLargeDoesNotHideThatTheSourceWasWritten() throws Exception {
    try (Jedis redis = redis(port, "")) {
      redis.setrange("oversized", Limits.MAX_VALUE_BYTES, "end");
      assertThat(importWhile(() -> redis.incr("busy"), "--match=over*")).isOne();
      assertThat(Files.readAllLines(cluster.dir.resolve("commands.log")).getLast())
          .contains("such as 'oversized'", "was written during");
    }
  }

  @Test
  void aSourceThatShowsNoCountersIsNotTakenForAnIdleOne() throws Exception {
    try (Jedis redis = redis(port + 1, "");
        var _ = TerseRedis.inFrontOf(port + 1, port)) {
      redis.hset("terse", "city", "Lyon");
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("Imported 1 keys", "was written", "has restarted", "has evicted")
          .doesNotContain("one address");
      cluster
          .run("import", source(port), "--overwrite", "--allow-writes", "--allow-evictions")
          .succeeded();
    }
  }

  private int importWhile(Runnable work, String option) throws Exception {
    Process copy = cluster.spawn("import", source(port), "--overwrite", option);
    while (copy.isAlive()) {
      work.run();
    }
    return copy.exitValue();
  }

  @Test
  void aSaveAtTheSourceNeitherHidesAWriteNorCountsAsOne() throws Exception {
    try (Jedis redis = redis(port, "")) {
      redis.set("early", "1");
      var first = new WriteCounters(redis);
      redis.save();
      assertThat(first.compareWith(redis)).isEqualTo(WriteCounters.Verdict.UNWRITTEN);

      var second = new WriteCounters(redis);
      redis.eval("return redis.call('del', 'early')");
      assertThat(second.compareWith(redis)).isEqualTo(WriteCounters.Verdict.WRITTEN);
      redis.save();
      assertThat(second.compareWith(redis)).isEqualTo(WriteCounters.Verdict.WRITTEN);
    }
  }

  @Test
  void aSourceThatStallsShortensNoLife() throws Exception {
    var stalling =
        new Connection(TestCluster.HOST, port) {
          @Override
          public List<Object> getMany(int count) {
            // The commands leave only now.
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            return super.getMany(count);
          }
        };
    List<Long> earlyMillis = new ArrayList<>();
    try (Jedis redis = redis(port, "")) {
      redis.set("lock", "held", new SetParams().ex(300));
      read(
          stalling,
          (key, _, life) -> {
            long copied = ((Expiry.After) life.now()).millis();
            earlyMillis.add(redis.pttl(key) - copied);
          });
    }
    assertThat(earlyMillis).singleElement().matches(early -> early <= 1);
  }

  @Test
  void aReplicaThatHasNotSyncedIsNoSource() throws Exception {
    redis(port, "--replicaof %s %d".formatted(TestCluster.HOST, port + 1)).close();
    assertThat(cluster.run("import", source(port), "--overwrite").failed()).contains("a replica");
  }

  @Test
  void norIsOneWhoseLinkIsUpSinceItMayLag() throws Exception {
    try (Jedis primary = redis(port + 1, "--repl-diskless-sync-delay 0");
        Jedis replica = redis(port, "--replicaof %s %d".formatted(TestCluster.HOST, port + 1))) {
      Shell.eventually(
          () -> assertThat(replica.info("replication")).contains("master_link_status:up"));
      assertThat(primary.role().getFirst()).isEqualTo("master");
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("a replica", "its primary, %s:%d".formatted(TestCluster.HOST, port + 1));
    }
  }

  @Test
  void aPatternMeansTheSameInEveryLocale() throws Exception {
    try (Jedis redis = redis(port, "")) {
      redis.set("são-paulo:1", "here");
    }
    String script =
        "LC_ALL=C \"$0\" import --dir \"$1\" --overwrite --match \"$(printf 's\\303\\243o*')\" $2";
    Shell.run("sh", "-c", script, Shell.STEADYTAIL, cluster.dir, source(port)).succeeded();
    assertThat(client.get(bytes("são-paulo:1"))).isEqualTo(bytes("here"));
    client.delete(bytes("são-paulo:1"));
  }

  @Test
  void aSecuredSourceNeedsItsAuthorityItsNameAndAPassword() throws Exception {
    Authority.in(dir).issue("redis", List.of(TestCluster.HOST), false);
    String files = " --tls-cert-file %s/redis.pem --tls-key-file %<s/redis.key".formatted(dir);
    try (Jedis redis = redis(port, "--tls-auth-clients no --tls-port " + (port + 1) + files)) {
      redis.set("secret", "fare");
      redis.aclSetUser("reader", "on", ">open sesame", "~*", "+@read", "+@transaction", "+info");
    }
    String url = "rediss://reader@" + source(port + 1);
    String trust = "--redis-tls-ca=" + dir.resolve("ca.pem");
    String right = passwordOption("open sesame");
    assertThat(cluster.run("import", url, right).failed()).contains("certification path");
    assertThat(
            cluster
                .run("import", url.replace(TestCluster.HOST, "localhost"), trust, right)
                .failed())
        .contains("matching localhost");
    assertThat(cluster.run("import", url, trust, passwordOption("guess")).failed())
        .contains("WRONGPASS");
    assertThat(cluster.run("import", url.replace("@", ":sesame@"), trust).failed())
        .contains("--redis-password-file")
        .doesNotContain("sesame");
    cluster.run("import", url, trust, right, "--overwrite").succeeded();
    assertThat(client.get(bytes("secret"))).isEqualTo(bytes("fare"));
  }

  @Test
  void aSourceThatIsNearlyFullLosesNoKeyToTheImport() throws Exception {
    try (Jedis redis = redis(port, "--maxmemory-policy allkeys-lru")) {
      try (var batch = redis.pipelined()) {
        for (int i = 0; i < 1500; i++) {
          batch.set(bytes("cached" + i), new byte[4000]);
        }
      }
      leaveFree(redis, 512 << 10);
      assertThat(cluster.run("import", source(port), "--overwrite").succeeded())
          .contains("Imported 1,500 keys");
      assertThat(redis.dbSize()).isEqualTo(1500);

      Process copy = cluster.spawn("import", source(port), "--overwrite");
      for (int i = 0; copy.isAlive(); i++) {
        redis.set(bytes("cached" + i % 4000), new byte[4000]);
      }
      assertThat(copy.exitValue()).isEqualTo(1);
      assertThat(cluster.dir.resolve("commands.log")).content().contains("the source evicted");
    }
  }

  @Test
  void norDoesOneWhoseRepliesAreLargerThanItsCollections() throws Exception {
    try (Jedis redis = redis(port, "--maxmemory-policy allkeys-lru")) {
      String[] members =
          IntStream.range(10_000, 10_500).mapToObj(i -> "" + i).toArray(String[]::new);
      for (int i = 0; i < 1000; i++) {
        redis.sadd("integers" + i, members);
      }
      leaveFree(redis, 1 << 20);
      var result = cluster.run("import", source(port), "--overwrite");
      assertThat(redis.dbSize()).isEqualTo(1000);
      assertThat(result.succeeded()).contains("Imported 1,000 keys");
    }
  }

  @Test
  void aValueWhoseReplyWouldEvictKeysIsReadOnlyWithLeave() throws Exception {
    try (Jedis redis = redis(port, "--maxmemory-policy allkeys-lru")) {
      redis.setrange("bulky", 3 << 20, "end");
      redis.set("slim", "1");
      leaveFree(redis, 1 << 20);
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("Imported 1 keys", "such as 'bulky'", "raise its maxmemory");
      assertThat(redis.dbSize()).isEqualTo(2);
      cluster.run("import", source(port), "--overwrite", "--allow-evictions").succeeded();
      assertThat(client.get(bytes("bulky"))).endsWith(bytes("end"));
    }
  }

  @Test
  void aCollectionIsJudgedByItsMembersAndNotByItsMemory() throws Exception {
    try (Jedis redis = redis(port, "")) {
      redis.eval("for i = 1, 2100000 do redis.call('ZADD', KEYS[1], i, i) end", 1, "best");
      redis.zremrangeByRank("best", 0, -101);
      assertThat(redis.memoryUsage("best", 0)).isGreaterThan(16 << 20);
      redis.eval(
          "for i = 1, 1400 do redis.call('HSET', KEYS[1], i, ARGV[1]) end",
          1,
          "fat",
          "x".repeat(100_000));
      assertThat(cluster.run("import", source(port), "--overwrite").failed())
          .contains("Imported 1 keys", "left out 1 keys", "such as 'fat'");
    }
    try (var copy = new Jedis(TestCluster.HOST, cluster.port, 20_000)) {
      assertThat(copy.zrange("best", 0, -1)).hasSize(100).endsWith("2100000");
    }
  }

  @Test
  void aFieldThatExpiresAsItIsReadIsNotMadePermanent() throws Exception {
    try (Jedis valkey = servers.valkey(port, "")) {
      valkey.hset("only", "code", "1234");
      valkey.hset("mixed", Map.of("code", "1234", "name", "Ada"));
      List<String> keys = List.of("only", "mixed");
      keys.forEach(key -> valkey.hexpire(key, 600, "code"));
      var late =
          new Connection(TestCluster.HOST, port) {
            @Override
            public void sendCommand(ProtocolCommand command, byte[]... words) {
              if (command == Protocol.Command.HPTTL) {
                keys.forEach(key -> valkey.hexpire(key, 0, "code"));
              }
              super.sendCommand(command, words);
            }
          };
      Map<String, String> copied = new HashMap<>();
      read(late, (key, value, _) -> copied.put(new String(key, UTF_8), new String(value, UTF_8)));
      assertThat(copied).containsOnlyKeys("mixed");
      assertThat(copied.get("mixed")).contains("Ada").doesNotContain("1234");
    }
  }

  @Test
  void aSourceThatWillNotSayWhetherFieldsExpireFailsTheImport() throws Exception {
    try (Jedis valkey = servers.valkey(port, "")) {
      valkey.hset("token", "code", "1234");
      valkey.hexpire("token", 600, "code");
      valkey.aclSetUser("default", "-hpttl");
    }
    assertThat(cluster.run("import", source(port), "--overwrite").failed()).contains("NOPERM");
  }

  private interface Values {
    void accept(byte[] key, byte[] value, RedisSource.Life life);
  }

  private static void read(Connection connection, Values values) {
    var sink =
        new RedisSource.Sink() {
          @Override
          public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
            values.accept(key, value, life);
          }

          @Override
          public void leftOut(byte[] key, Omission why) {}
        };
    try (var redis = new Jedis(connection)) {
      new RedisSource(redis, sink, false).read(List.copyOf(redis.keys(bytes("*"))));
    }
  }

  private static void leaveFree(Jedis redis, int bytes) {
    long used =
        Long.parseLong(redis.info("memory").replaceAll("(?s).*?used_memory:(\\d+).*", "$1"));
    redis.configSet("maxmemory", String.valueOf(used + bytes));
  }

  private Jedis redis(int at, String options) throws Exception {
    return servers.redis(at, options);
  }

  private static String passwordOption(String password) throws IOException {
    return "--redis-password-file="
        + Files.writeString(Files.createTempFile(dir, "password", ""), password + "\n");
  }

  private static String source(int port) {
    return TestCluster.HOST + ":" + port;
  }

  private static byte[] key(int i) {
    return i == 4 ? new byte[0] : new byte[] {(byte) 0xff, 0, (byte) (i >> 8), (byte) i};
  }

  private static byte[] value(int i) {
    byte[] value = new byte[i == 2 ? Limits.MAX_VALUE_BYTES : i % 1000];
    new Random(i).nextBytes(value);
    return value;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
