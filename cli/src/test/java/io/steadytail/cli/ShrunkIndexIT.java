package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.redis.script.WorkerMemory;
import io.steadytail.server.process.MemoryPlan;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrunkIndexIT {
  private static final String USELESS = "with a larger `index`";

  /** The JVM's own, and little more than the least that the cache and the index need. */
  private static final long LEFT_BYTES = (192 + 36) << 20;

  @Test
  void aFullIndexThatTheMemoryLimitsIsBlamedOnTheMemory(@TempDir Path dir) throws Exception {
    try (var cluster = new TestCluster(dir)) {
      Shell.run(
              "env",
              crowdingHeap(),
              Shell.STEADYTAIL,
              "up",
              "--dir=" + dir,
              "--port=" + cluster.port,
              "--set=shards=1",
              "--set=partitions=16")
          .succeeded();
      assertThat(cluster.file(0, ".log")).content().contains("don't fit in");

      String status = Shell.eventually(() -> statusOnceFull(cluster));

      assertThat(status).contains("with more memory").doesNotContain(USELESS);
    }
  }

  /** In place of a container's limit, a heap leaves little memory. Hardly any of it is touched. */
  private static String crowdingHeap() {
    long total = MemoryPlan.totalBytes();
    long heap = total - MemoryPlan.slackBytes(total) - WorkerMemory.MOST_BYTES - LEFT_BYTES;
    return "STEADYTAIL_NODE_JVM=-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmn64m -Xms%d -Xmx%d"
        .formatted(heap, heap);
  }

  private static String statusOnceFull(TestCluster cluster) {
    String key = "k".repeat(1000) + "__rand_int__";
    String put = "redis-benchmark -p $0 -n 24000 -r 100000000 -c 8 -P 16 set $1 v";
    Shell.run("sh", "-c", put, cluster.port, key);
    String status = cluster.run("status", "--json").output();
    assertThat(status).contains("index is full");
    return status;
  }
}
