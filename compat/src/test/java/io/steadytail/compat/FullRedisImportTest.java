package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Imports from a real Redis that has no room for one more connection. */
class FullRedisImportTest {
  private static final int FREE_BYTES = 8 << 10;

  @TempDir Path dir;

  /** Redis evicts the key before any command can read its count of evictions. */
  @Test
  void anImportThatSucceedsHasCopiedEveryKey() throws Exception {
    try (var cluster = TestCluster.started(dir.resolve("cluster"), 3)) {
      Process server = startRedis(cluster.sparePort);
      try {
        TestCluster.awaitPort(cluster.sparePort);
        importWhenFull(cluster);
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }

  private static void importWhenFull(TestCluster cluster) throws Exception {
    try (var redis = new Jedis(TestCluster.HOST, cluster.sparePort, 20_000)) {
      fill(redis);
      assertThat(redis.dbSize()).as("keys before the import").isEqualTo(2);

      String source = TestCluster.HOST + ":" + cluster.sparePort;
      Shell copy = cluster.run("import", source);

      assertThat(redis.info("stats").lines()).contains("evicted_keys:1");
      assertThat(copy.output()).contains("Imported 1 keys", "maxmemory");
      assertThat(copy.status()).as(copy.output()).isOne();
      assertThat(cluster.run("import", source, "--overwrite", "--allow-evictions").succeeded())
          .contains("Imported 1 keys");

      redis.configSet("maxmemory", "0");
      assertThat(cluster.run("import", source, "--overwrite").succeeded())
          .as("a source that no longer evicts")
          .contains("Imported 1 keys");
    }
  }

  /** Only the large key can be evicted, which leaves room for all the rest of the import. */
  private static void fill(Jedis redis) {
    // Its housekeeping would make room at some moment, by shrinking this connection's buffers.
    redis.sendCommand(() -> "DEBUG".getBytes(UTF_8), "PAUSE-CRON", "1");
    redis.set("small", "kept");
    redis.setrange("large", 1 << 20, "end");
    redis.expire("large", 86_400);
    long used =
        Long.parseLong(redis.info("memory").replaceAll("(?s).*?used_memory:(\\d+).*", "$1"));
    redis.configSet("maxmemory", String.valueOf(used + FREE_BYTES));
  }

  /** To track latencies, it would take more memory at the first use of each command. */
  private Process startRedis(int port) throws IOException {
    String line =
        "redis-server --bind %s --port %d".formatted(TestCluster.HOST, port)
            + " --maxmemory-policy volatile-lru --latency-tracking no --enable-debug-command local";
    return Shell.builder((Object[]) line.split(" "))
        .directory(dir.toFile())
        .redirectOutput(dir.resolve("redis.log").toFile())
        .start();
  }
}
