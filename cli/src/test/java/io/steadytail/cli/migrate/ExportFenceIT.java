package io.steadytail.cli.migrate;

import static io.steadytail.testkit.process.TestCluster.HOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** A batch of {@code export --follow} reaches Redis only after the cutover. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExportFenceIT {
  private static final String KEY = "key"; // In slot 12539.
  private static final String STALE = "a stale value";

  @TempDir static Path dir;
  private static TestCluster cluster;

  private final int port = new TestCluster(dir).port;
  private final int slowPort = port + 8;
  private final TestRedis servers = new TestRedis(dir);
  private final List<Process> followers = new ArrayList<>();
  private final Jedis source = new Jedis(HOST, cluster.port, 20_000);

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
    source.del(KEY, Claim.NAME, WrittenServers.NAME);
    source.close();
  }

  @Test
  void aReplacedFollowersBatchIsRefusedByARedisCluster() throws Exception {
    String clustered = "--cluster-enabled yes --cluster-port ";
    try (Jedis low = servers.redis(port, clustered + (port + 4));
        Jedis high =
            servers.redis(
                port + 1, clustered + (port + 5) + " --cluster-announce-port " + slowPort);
        var path = new SlowPath(slowPort, port + 1, STALE)) {
      low.clusterAddSlotsRange(0, 8191);
      high.clusterAddSlotsRange(8192, 16_383);
      Shell.run("redis-cli", "-p", port + 1, "cluster", "meet", HOST, port, port + 4).succeeded();
      Shell.eventually(() -> assertThat(low.clusterInfo()).contains("cluster_state:ok"));
      Shell.eventually(() -> assertThat(high.clusterInfo()).contains("cluster_state:ok"));

      strandABatch(port, path).destroyForcibly().waitFor();
      follow(port);
      cutOver(port, high);
      path.deliver();
      assertThat(high.get(KEY)).isEqualTo("newer");
    }
  }

  @Test
  void aBatchThatItsOwnFollowerGaveUpOnIsRefused() throws Exception {
    try (Jedis redis = servers.valkey(port, "");
        var path = new SlowPath(slowPort, port, STALE)) {
      strandABatch(slowPort, path);
      path.dropSender();
      cutOver(slowPort, redis);
      path.deliver();
      assertThat(redis.get(KEY)).isEqualTo("newer");
    }
  }

  @Test
  void aBatchIsRefusedByAServerThatWasAReplicaDuringTheTakeover() throws Exception {
    String replicating = "--repl-diskless-sync-delay 0";
    try (Jedis first = servers.redis(port, replicating);
        Jedis second = servers.redis(port + 1, replicating);
        var path = new SlowPath(slowPort, port, STALE)) {
      strandABatch(slowPort, path).destroyForcibly().waitFor();
      first.replicaof(HOST, port + 1);
      Shell.eventually(() -> assertThat(first.info("replication")).contains("link_status:up"));
      follow(slowPort);
      cutOver(slowPort, second);
      Shell.eventually(() -> assertThat(first.get(KEY)).isEqualTo("newer"));

      first.replicaofNoOne();
      path.deliver();
      assertThat(first.get(KEY)).isEqualTo("newer");
    }
  }

  @Test
  void aCutoverWaitsForAFormerPrimaryThatIsOutOfReach() throws Exception {
    try (Jedis first = servers.redis(port, "--repl-diskless-sync-delay 0");
        Jedis second = servers.redis(port + 1, "");
        var path = new SlowPath(slowPort, port, STALE)) {
      second.replicaof(HOST, slowPort);
      Shell.eventually(() -> assertThat(second.info("replication")).contains("link_status:up"));
      strandABatch(slowPort, path);
      path.cut();
      path.dropSender();
      second.replicaofNoOne();
      Shell.eventually(() -> assertThat(second.get(KEY)).isEqualTo("newer"));

      String former = HOST + ":" + slowPort;
      Shell.eventually(
          () ->
              assertThat(cluster.run("export", "--cutover", former).failed())
                  .contains("--stopped " + former));

      try (var _ = new SlowPath(slowPort, port, STALE)) {
        cutOver(slowPort, second);
      }
      path.deliver();
      assertThat(first.get(KEY)).isNull();
      assertThat(source.exists(WrittenServers.NAME)).isFalse();
    }
  }

  private Process strandABatch(int at, SlowPath path) throws Exception {
    source.set(KEY, STALE);
    Process follower = follow(at);
    path.awaitHeld();
    source.set(KEY, "newer");
    return follower;
  }

  private Process follow(int at) throws Exception {
    followers.add(cluster.spawn("export", "--follow", HOST + ":" + at));
    return followers.getLast();
  }

  private void cutOver(int at, Jedis owner) throws Exception {
    Shell.eventually(() -> assertThat(owner.get(KEY)).isEqualTo("newer"));
    Shell.eventually(() -> cluster.run("export", "--cutover", HOST + ":" + at).succeeded());
    assertThat(followers.getLast().waitFor()).isZero();
  }
}
