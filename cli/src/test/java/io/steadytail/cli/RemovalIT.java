package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** What a removal does to the clients and commands that are at work meanwhile. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemovalIT {
  @TempDir Path dir;

  private record Counted(String key, long answered, long uncertain) {}

  @Test
  void aRemovedNodeAnswersEveryWriteThatItApplied() throws Exception {
    try (var threads = Executors.newCachedThreadPool();
        var cluster = new TestCluster(dir)) {
      startFour(cluster);
      List<Future<Counted>> counters =
          IntStream.range(0, 16)
              .mapToObj(i -> threads.submit(() -> countUntilClosed(cluster.port + 3, "rides" + i)))
              .toList();
      cluster.run("node", "remove", "node-3").succeeded();

      for (Future<Counted> counter : counters) {
        Counted seen = counter.get();
        long stored = Shell.eventually(() -> Long.parseLong(cluster.redis(0, "get", seen.key())));
        assertThat(stored).isBetween(seen.answered(), seen.answered() + seen.uncertain());
      }
    }
  }

  @Test
  void aDrainDoesNotHoldUpTheRebuildThatItWaitsFor() throws Exception {
    try (var cluster = new TestCluster(dir)) {
      startFour(cluster);
      cluster.kill(3);
      Process drain = cluster.spawn("node", "drain", "node-1", "--wait", 120);
      try {
        Shell.eventually(
            () ->
                assertThat(cluster.run("node", "safe-to-stop", "node-2").output())
                    .contains("being drained"));
        cluster.run("node", "remove", "node-3", "--no-wait").succeeded();

        assertThat(drain.waitFor()).isZero();
        assertThat(cluster.run("node", "safe-to-stop", "node-2").failed())
            .contains("being drained");
      } finally {
        drain.destroyForcibly();
      }
    }
  }

  private static void startFour(TestCluster cluster) {
    cluster.up("--nodes", 4, "--set", "partitions=16", "--set", "shards=1");
  }

  private static Counted countUntilClosed(int port, String key) {
    long answered = 0;
    long uncertain = 0;
    try (var redis = new Jedis(TestCluster.HOST, port, 20_000)) {
      while (true) {
        try {
          redis.incr(key);
          answered++;
        } catch (JedisDataException failed) {
          uncertain += failed.getMessage().startsWith("REFUSED") ? 0 : 1;
        }
      }
    } catch (JedisConnectionException closed) {
      return new Counted(key, answered, uncertain);
    }
  }
}
