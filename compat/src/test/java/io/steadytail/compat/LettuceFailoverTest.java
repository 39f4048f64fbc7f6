package io.steadytail.compat;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LettuceFailoverTest {
  /** Lettuce asks this once it routes by a new topology, and before it sends on what had waited. */
  private static final class Gate extends ClusterClientOptions {
    volatile Runnable meanwhile = () -> {};

    Gate() {
      super(ClusterClientOptions.builder());
    }

    @Override
    public boolean isCloseStaleConnections() {
      if (StackWalker.getInstance().walk(calls -> calls.anyMatch(Gate::reconfigures))) {
        meanwhile.run();
      }
      return super.isCloseStaleConnections();
    }

    private static boolean reconfigures(StackWalker.StackFrame call) {
      return call.getMethodName().equals("reconfigurePartitions");
    }
  }

  @Test
  void commandsThatWaitedForADeadNodeGoBeforeNewOnes(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.started(dir, 3);
        var client = RedisClusterClient.create("redis://" + cluster.seed())) {
      var gate = new Gate();
      client.setOptions(gate);
      var connection = client.connect();
      for (int node = 0; node < 3; node++) {
        connection.sync().exists(keyAt(client, cluster.port + node));
      }
      String key = keyAt(client, cluster.port + 2);
      var later = new CompletableFuture<Future<Long>>();
      gate.meanwhile =
          () -> {
            if (client.getPartitions().size() < 3 && !later.isDone()) {
              later.complete(connection.async().incr(key));
            }
          };

      cluster.kill(2);
      Future<Long> earlier = connection.async().incr(key);
      Shell.eventually(
          () -> {
            client.refreshPartitions();
            return assertThat(later).isDone();
          });
      var counts = List.of(earlier.get(1, MINUTES), later.join().get(1, MINUTES));

      assertThat(counts).as("a lost increment looks overtaken too").containsOnly(1L, 2L);
      KnownBug.expectFailure(
          "in the order sent", () -> assertThat(counts).as("in the order sent").isSorted());
    }
  }

  private static String keyAt(RedisClusterClient client, int port) {
    int slot =
        client.getPartitions().stream()
            .filter(node -> node.getUri().getPort() == port)
            .flatMap(node -> node.getSlots().stream())
            .findFirst()
            .orElseThrow();
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "count" + i)
        .filter(name -> SlotHash.getSlot(name) == slot)
        .findFirst()
        .orElseThrow();
  }
}
