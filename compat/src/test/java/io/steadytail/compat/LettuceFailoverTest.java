package io.steadytail.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LettuceFailoverTest {
  /** The race is narrow, so each round is a new client, and the node's death is tried again. */
  @Test
  void commandsThatWaitedForADeadNodeGoBeforeNewOnes(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.started(dir, 3)) {
      KnownBug.expectFailure(
          "commands that were overtaken",
          () -> {
            for (int round = 0; round < 10; round++) {
              List<Long> counts = countThroughAFailover(cluster);
              assertThat(counts).as("a lost increment looks overtaken too").doesNotHaveDuplicates();
              long overtaken =
                  IntStream.range(1, counts.size())
                      .filter(i -> counts.get(i) < counts.get(i - 1))
                      .count();
              assertThat(overtaken).as("commands that were overtaken").isZero();
              cluster.start(2);
              cluster.awaitHealthy();
            }
          });
    }
  }

  /** The acknowledged counts, in the order in which their increments were sent. */
  private static List<Long> countThroughAFailover(TestCluster cluster) throws Exception {
    try (var client = RedisClusterClient.create("redis://" + cluster.seed());
        var connection = client.connect()) {
      int slot =
          client.getPartitions().stream()
              .filter(node -> node.getUri().getPort() == cluster.port + 2)
              .flatMap(node -> node.getSlots().stream())
              .findFirst()
              .orElse(0);
      String key =
          IntStream.iterate(0, i -> i + 1)
              .mapToObj(i -> "count" + i)
              .filter(name -> SlotHash.getSlot(name) == slot)
              .findFirst()
              .orElseThrow();
      connection.sync().exists(key);
      cluster.kill(2);
      List<CompletableFuture<Long>> replies = new ArrayList<>();
      var refreshes = CompletableFuture.runAsync(() -> refreshUntilOneIsMissing(client));
      while (!refreshes.isDone()) {
        replies.add(connection.async().incr(key).toCompletableFuture().exceptionally(_ -> 0L));
        LockSupport.parkNanos(100_000);
      }
      refreshes.join();
      return replies.stream().map(CompletableFuture::join).filter(count -> count > 0).toList();
    }
  }

  private static void refreshUntilOneIsMissing(RedisClusterClient client) {
    while (client.getPartitions().size() == 3) {
      LockSupport.parkNanos(200_000_000);
      client.refreshPartitions();
    }
    LockSupport.parkNanos(200_000_000);
  }
}
