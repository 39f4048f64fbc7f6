package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Limits;
import io.steadytail.protocol.map.Slots;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.args.ClientType;
import redis.clients.jedis.args.ClusterFailoverOption;
import redis.clients.jedis.params.ClientKillParams;
import redis.clients.jedis.params.ScanParams;

/** Follows real Redis servers under writers, and plays the runbooks of docs/migration.md. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MigrationIT {
  private static final String REPLICATING = "--repl-diskless-sync-delay 0 ";

  @TempDir static Path dir;
  private static TestCluster cluster;

  private final int port = new TestCluster(dir).port;
  private final String url = TestCluster.HOST + ":" + port;
  private final TestRedis servers = new TestRedis(dir);
  private final List<Process> followers = new ArrayList<>();
  private final Path log = cluster.dir.resolve("commands.log");
  private final Jedis copy = new Jedis(TestCluster.HOST, cluster.port, 20_000);
  private int logStart;

  @BeforeAll
  static void start() {
    cluster = TestCluster.started(dir.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void empty() {
    followers.forEach(follower -> follower.destroyForcibly().onExit().join());
    servers.close();
    var page = copy.scan("0", new ScanParams().count(1000));
    for (;
        !page.isCompleteIteration();
        page = copy.scan(page.getCursor(), new ScanParams().count(1000))) {
      delete(page.getResult());
    }
    delete(page.getResult());
    copy.close();
  }

  private void delete(List<String> keys) {
    try (var batch = copy.pipelined()) {
      keys.forEach(batch::del);
    }
  }

  @Test
  void theRunbookLeadsAwayFromRedisAndBackWithTheRightsThatItNames() throws Exception {
    try (Jedis redis = servers.redis(port, "")) {
      redis.configSet("save", ""); // Or it would fork by itself after a minute.
      String manual = Files.readString(Shell.HOME.resolve("docs/migration.md"));
      String rights = manual.replaceFirst("(?s).*?ACL SETUSER mover on >PASSWORD ([^\n]*).*", "$1");
      redis.aclSetUser("mover", ("on >secret " + rights).split(" ", -1));
      String mover = "redis://mover@" + url;
      String password =
          "--redis-password-file=" + Files.writeString(dir.resolve("secret"), "secret");
      redis.rpush("queue", "job");
      redis.setrange("huge", Limits.MAX_VALUE_BYTES, "end");
      assertThat(cluster.run("import", "--check", mover, password).failed())
          .contains("won't fit (type): queue", "won't fit (size): huge");

      try (var writer = new Writer(1, port)) {
        writer.awaitWrites(5000);
        Process follower = follow("import", mover, password);
        assertThat(log).content().containsSubsequence("(size): huge", "2 keys won't fit", "lag");
        assertThat(cluster.run("import", "--cutover", mover).failed())
            .contains("still being written", "such as 'huge'", "such as 'queue'");
        assertThat(cluster.run("export", "--follow", "--overwrite", mover, password).failed())
            .contains("an import of '*'");

        writer.awaitWrites(5000);
        redis.aclSetUser("default", "-@write");
        cluster.run("import", "--cutover", mover, "--allow-omissions").succeeded();
        assertThat(Writer.contents(_ -> copy)).isEqualTo(Writer.contents(_ -> redis));
        assertThat(follower.waitFor()).isZero();
      }
      assertThat(redis.info("stats")).contains("total_forks:0");
      assertThat(cluster.run("import", "--verify", mover, password).failed()).contains("0 differ");
      cluster.run("import", "--verify", mover, password, "--allow-omissions").succeeded();
      assertThat(cluster.run("import", "--follow", mover, password).failed())
          .as("a supervisor that restarts the follower")
          .contains("already holds keys");

      String more = manual.replaceFirst("(?s).*?`ACL SETUSER mover (\\+@write[^`]*)`.*", "$1");
      redis.aclSetUser("mover", more.split(" ", -1));
      Process back;
      try (var writer = new Writer(2, cluster.port)) {
        writer.awaitWrites(1000);
        assertThat(cluster.run("export", "--follow", mover, password).failed())
            .contains("--overwrite");
        back = follow("export", mover, password, "--overwrite");
        assertThat(cluster.run("export", "--cutover", mover).failed())
            .contains("still being written");
        writer.awaitWrites(500);
      }
      cluster.run("export", "--cutover", mover).succeeded();
      assertThat(Writer.contents(_ -> redis)).isEqualTo(Writer.contents(_ -> copy));
      assertThat(redis.exists("queue", "huge")).isEqualTo(2);
      assertThat(redis.keys("steadytail*")).isEmpty();
      assertThat(back.waitFor()).isZero();
    }
  }

  @Test
  void noChangeIsLostToADroppedConnectionARestartOrANodesCrash() throws Exception {
    try (Jedis redis = servers.valkey(port, "")) {
      try (var writer = new Writer(3, port)) {
        writer.awaitWrites(5000);
        Process first = follow("import", url);
        redis.clientKill(new ClientKillParams().type(ClientType.NORMAL));
        awaitLog("waiting");
        redis.clientKill(new ClientKillParams().type(ClientType.PUBSUB));
        awaitLog("copied again");
        first.destroyForcibly().waitFor();
        writer.awaitWrites(5000);
      }
      // The writer has stopped, so only the new copy can bring what was missed.
      cluster.kill(1);
      follow("import", url);
      cluster.up();
      cutOver("import");
      assertThat(Writer.contents(_ -> copy)).isEqualTo(Writer.contents(_ -> redis));
    }
  }

  @Test
  void expiriesFlushesSwapsAndKeysThatStopFittingAreFollowed() throws Exception {
    copy.set("theirs", "kept");
    try (Jedis redis = servers.redis(port, "")) {
      redis.mset("our:flushed", "1", "ignored", "1");
      follow("import", url, "--match=our:*");
      redis.flushAll();
      Shell.eventually(() -> assertThat(copy.exists("our:flushed")).isFalse());

      redis.select(1);
      redis.mset("our:grows", "1", "our:renewed", "1", "our:renamed", "1");
      redis.select(0);
      redis.swapDB(0, 1);
      Shell.eventually(() -> assertThat(copy.exists("our:grows", "our:renewed")).isEqualTo(2));

      redis.rename("our:renamed", "our:new");
      redis.expire("our:renewed", 5000);
      redis.psetex("our:brief", 300, "1");
      redis.setrange("our:grows", Limits.MAX_VALUE_BYTES, "end");
      Shell.eventually(() -> assertThat(copy.exists("our:grows")).isFalse());
      // The copy that the swap began may not have ended. No attempt may succeed.
      String refusal;
      do {
        refusal = cluster.run("import", "--cutover", url, "--match=our:*").failed();
      } while (refusal.contains("the copy is not complete yet"));
      assertThat(refusal).contains("such as 'our:grows'");

      redis.set("our:grows", "small again");
      cutOver("import", "--match=our:*");
      assertThat(copy.mget("our:grows", "our:renamed", "our:new", "our:brief", "ignored", "theirs"))
          .containsExactly("small again", null, "1", null, null, "kept");
      assertThat(copy.ttl("our:renewed")).isBetween(4000L, 5010L);
    }
  }

  @Test
  void aPromotedReplicaIsFollowedAndWhatItNeverGotIsUndone() throws Exception {
    try (Jedis primary = servers.redis(port, REPLICATING);
        Jedis replica = replicaAt(port + 1)) {
      primary.set("shared", "1");
      Shell.eventually(() -> assertThat(replica.get("shared")).isEqualTo("1"));
      follow("import", url);
      replica.replicaofNoOne();
      primary.mset("shared", "lost", "lost", "1");
      Shell.eventually(() -> assertThat(copy.get("lost")).isEqualTo("1"));
      assertThat(cluster.run("import", "--cutover", url).failed())
          .contains("all act as the primary");

      servers.kill(port);
      replica.set("later", "1");
      cutOver("import");
      assertThat(copy.mget("shared", "lost", "later")).containsExactly("1", null, "1");
    }
  }

  /** Sentinel may have promoted it, on the far side of a split. */
  @Test
  void aCutoverWaitsForAReplicaThatIsOutOfReach() throws Exception {
    try (Jedis primary = servers.redis(port, REPLICATING)) {
      replicaAt(port + 1).close();
      follow("import", url);
      servers.kill(port + 1);
      Shell.eventually(() -> assertThat(primary.info("replication")).contains("slaves:0"));

      String replica = TestCluster.HOST + ":" + (port + 1);
      assertThat(cluster.run("import", "--cutover", url).failed()).contains("--stopped " + replica);
      cutOver("import", "--stopped", replica);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWayBackRepeatsWhatTheSameProcessHasLost(boolean byAFlush) throws Exception {
    try (Jedis redis = servers.redis(port, "");
        var _ = servers.redis(port + 1, REPLICATING)) {
      copy.set("fare", "12");
      long follower = follow("export", url).pid();
      Shell.run("kill", "-STOP", follower).succeeded();
      if (byAFlush) {
        redis.flushAll();
      } else {
        redis.replicaof(TestCluster.HOST, port + 1);
        Shell.eventually(() -> assertThat(redis.info("replication")).contains("link_status:up"));
        redis.replicaofNoOne();
        servers.kill(port + 1);
      }
      Shell.run("kill", "-CONT", follower).succeeded();

      cutOver("export");
      assertThat(redis.get("fare")).isEqualTo("12");
    }
  }

  @Test
  void theWayBackSparesWhatTheWayInLeftOutUntilTheClusterWritesIt() throws Exception {
    try (Jedis redis = servers.valkey(port, "")) {
      for (String key : List.of("spared", "rewritten")) {
        redis.hset(key, Map.of("name", "Ada", "code", "1"));
        redis.hexpire(key, 5000, "code");
      }
      follow("import", url);
      cutOver("import", "--allow-omissions");
      List.of("spared", "rewritten").forEach(key -> redis.hdel(key, "code")); // Now they fit.

      cluster.run("import", "redis://" + url + "/1", "--overwrite").succeeded();
      copy.set("rewritten", "new");
      follow("export", url, "--overwrite").destroyForcibly().waitFor();
      copy.del("rewritten");
      follow("export", url);
      cutOver("export");

      assertThat(redis.keys("*")).containsExactly("spared");
    }
  }

  /** An open bug. */
  @Test
  void aKeyThatAFailedBitfieldMakesIsFollowed() throws Exception {
    try (Jedis redis = servers.redis(port, "")) {
      follow("import", url);
      redis.bitfield("bits", "OVERFLOW", "FAIL", "INCRBY", "u2", "0", "5");
      cutOver("import");

      assertThat(redis.exists("bits")).isTrue();
      KnownBug.expectFailure("copied", () -> assertThat(copy.exists("bits")).as("copied").isTrue());
    }
  }

  /** An open bug. */
  @Test
  void aRestartedFollowerStillWaitsForAReplicaThatIsOutOfReach() throws Exception {
    try (Jedis primary = servers.redis(port, REPLICATING)) {
      replicaAt(port + 1).close();
      follow("import", url).destroyForcibly().waitFor();
      servers.kill(port + 1);
      Shell.eventually(() -> assertThat(primary.info("replication")).contains("slaves:0"));
      follow("import", url);

      Shell cutover = cluster.run("import", "--cutover", url);

      KnownBug.expectFailure("Cut over", cutover::failed);
    }
  }

  /** An open bug. */
  @Test
  void theWayBackDeletesALeftOutKeyThatTheClusterHasHadAndLost() throws Exception {
    try (Jedis redis = servers.valkey(port, "")) {
      redis.hset("user", Map.of("name", "Ada", "code", "1"));
      redis.hexpire("user", 5000, "code");
      cluster.run("import", url, "--overwrite").succeeded();
      redis.hdel("user", "code");
      copy.set("user", "new");
      copy.del("user");

      follow("export", url, "--overwrite");
      cutOver("export");

      KnownBug.expectFailure("kept", () -> assertThat(redis.exists("user")).as("kept").isFalse());
    }
  }

  @Test
  void aPrimaryThatItsReplicaKnowsByAnotherNameIsOnePrimary() throws Exception {
    servers.redis(port, REPLICATING).close();
    replicaAt(port + 1).close();
    follow("import", "localhost:" + port);
    cluster.run("import", "--cutover", "localhost:" + port).succeeded();
  }

  @Test
  void theWayBackRepeatsWhatAFailoverOfRedisHasLost() throws Exception {
    try (Jedis primary = servers.redis(port, REPLICATING);
        Jedis replica = replicaAt(port + 1)) {
      copy.set("deleted", "1");
      follow("export", url);
      Shell.eventually(() -> assertThat(replica.get("deleted")).isEqualTo("1"));
      replica.replicaof(TestCluster.HOST, port + 2); // Nothing listens there.
      copy.del("deleted");
      copy.set("late", "1");
      Shell.eventually(() -> assertThat(primary.keys("*")).containsExactly("late"));
      servers.kill(port);
      replica.replicaofNoOne();

      String host = "--stopped=" + TestCluster.HOST + ":";
      cutOver("export", host + port, host + (port + 2));
      assertThat(replica.keys("*")).containsExactly("late");
    }
  }

  @Test
  void aRedisClusterIsFollowedThroughAReshardAndAFailoverAndWrittenBack() throws Exception {
    try (Jedis low = clustered(0);
        Jedis high = clustered(1);
        Jedis spare = clustered(2)) {
      low.clusterAddSlotsRange(0, 8191);
      high.clusterAddSlotsRange(8192, 16_383);
      for (int i = 1; i <= 2; i++) {
        Shell.run(
                "redis-cli",
                "-p",
                port,
                "cluster",
                "meet",
                TestCluster.HOST,
                port + i,
                port + 4 + i)
            .succeeded();
      }
      Shell.eventually(() -> spare.clusterReplicate(low.clusterMyId()));
      Shell.eventually(() -> assertThat(spare.info("replication")).contains("link_status:up"));
      Shell.eventually(() -> assertThat(high.clusterInfo()).contains("cluster_state:ok"));
      Function<String, Jedis> owner = key -> slotOf(key) < 8192 + 100 ? spare : high;

      try (var writer = new Writer(4, port, port + 1, port + 2)) {
        writer.awaitWrites(5000);
        follow("import", url);
        Shell.run(
                (Object[])
                    "redis-cli --cluster reshard %s --cluster-from %s --cluster-to %s --cluster-slots 100 --cluster-yes"
                        .formatted(url, high.clusterMyId(), low.clusterMyId())
                        .split(" ", -1))
            .succeeded();
        writer.awaitWrites(2000);
        Shell.eventually(() -> assertThat(spare.clusterNodes()).contains("0-8291"));
        servers.kill(port);
        spare.clusterFailover(ClusterFailoverOption.TAKEOVER);
        writer.awaitWrites(5000);
      }
      cutOver("import");
      assertThat(Writer.contents(_ -> copy)).isEqualTo(Writer.contents(owner));

      String survivor = TestCluster.HOST + ":" + (port + 1);
      try (var writer = new Writer(5, cluster.port)) {
        writer.awaitWrites(500);
        follow("export", survivor, "--overwrite");
      }
      cluster.run("export", "--cutover", survivor).succeeded();
      assertThat(Writer.contents(owner)).isEqualTo(Writer.contents(_ -> copy));
      cluster.run("import", "--verify", survivor).succeeded();
    }
  }

  @Test
  void aFollowerEndsOnceAnotherHasTakenOver() throws Exception {
    servers.redis(port, "").close();
    assertThat(cluster.run("import", "--cutover", url).failed()).contains("no such migration");
    Process first = follow("import", url);
    follow("import", url);
    assertThat(first.waitFor()).isOne();
    cutOver("import");
  }

  @Test
  void aSourceThatWillNotNameItsChangesIsRefusedAtOnce() throws Exception {
    try (Jedis redis = servers.redis(port, "")) {
      redis.aclSetUser("default", "-client|tracking");
      assertThat(cluster.run("import", "--follow", url).failed()).contains("CLIENT TRACKING");
      assertThat(copy.exists(Claim.NAME)).isFalse();
    }
  }

  @Test
  void verifyingNamesEachKindOfDifference() throws Exception {
    try (Jedis redis = servers.redis(port, "")) {
      redis.sadd("same", "1", "2", "3");
      copy.sadd("same", "3", "1", "2");
      redis.set("missing", "");
      copy.set("extra\n", "1");
      redis.hset("value", "ab", "c");
      copy.hset("value", "a", "bc");
      redis.sadd("type", "1");
      copy.set("type", "1");
      redis.setex("life", 5000, "1");
      copy.setex("life", 4000, "1");
      redis.set("endless", "1");
      copy.setex("endless", 4000, "1");
      assertThat(cluster.run("import", "--verify", url).failed().lines())
          .contains(
              "only in Redis: missing",
              "only in the cluster: extra?",
              "another value: value",
              "another value: type",
              "another expiry: life",
              "another expiry: endless",
              "steadytail: 6 keys differ");
      cluster.run("import", "--verify", url, "--match=same").succeeded();

      redis.set("busy", "1");
      Process verify = cluster.spawn("import", "--verify", url, "--match=busy");
      while (verify.isAlive()) {
        redis.incr("busy");
      }
      assertThat(verify.exitValue()).isOne();
      assertThat(log).content().contains("changing: busy");
    }
  }

  @Test
  void onePassRidesOutDroppedConnections() throws Exception {
    try (Jedis redis = servers.redis(port, "")) {
      redis.eval("for i = 1, 10000 do redis.call('SET', 'rider:' .. i, i) end");
      Process pass = cluster.spawn("import", url);
      while (pass.isAlive() && !redis.info("commandstats").contains("cmdstat_get:")) {
        Thread.onSpinWait();
      }
      assertThat(redis.clientKill(new ClientKillParams().type(ClientType.NORMAL))).isPositive();
      assertThat(pass.waitFor()).isZero();
      assertThat(cluster.run("import", "--verify", url).succeeded()).contains("10,000 keys");
    }
  }

  /** Returns once it has copied what was there. */
  private Process follow(String command, String... words) throws Exception {
    logStart = Files.exists(log) ? Files.readString(log).length() : 0;
    Process follower =
        cluster.spawn(Stream.concat(Stream.of(command, "--follow"), Stream.of(words)).toArray());
    followers.add(follower);
    awaitLog("following");
    return follower;
  }

  private void awaitLog(String text) throws Exception {
    Shell.eventually(() -> assertThat(Files.readString(log).substring(logStart)).contains(text));
  }

  /** A follower that is copying again refuses for a while. */
  private void cutOver(String command, String... words) throws Exception {
    Object[] line = Stream.concat(Stream.of(command, "--cutover", url), Stream.of(words)).toArray();
    Shell.eventually(() -> cluster.run(line).succeeded());
    assertThat(followers.getLast().waitFor()).isZero();
  }

  private Jedis replicaAt(int at) throws Exception {
    Jedis replica = servers.redis(at, "--replicaof %s %d".formatted(TestCluster.HOST, port));
    Shell.eventually(() -> assertThat(replica.info("replication")).contains("link_status:up"));
    return replica;
  }

  private Jedis clustered(int index) throws Exception {
    return servers.redis(
        port + index, REPLICATING + "--cluster-enabled yes --cluster-port " + (port + 4 + index));
  }

  private static int slotOf(String key) {
    return Slots.of(key.getBytes(UTF_8));
  }
}
