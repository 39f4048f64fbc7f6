package io.steadytail.cli;

import static io.steadytail.cli.TestClients.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No acknowledged write is lost, and no old one returned, whatever a node comes back with. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestartIT {
  private static final List<Integer> KEYS = IntStream.range(0, 200).boxed().toList();

  @TempDir Path scratch;
  private TestCluster cluster;

  @BeforeEach
  void start() {
    cluster = new TestCluster(scratch.resolve("cluster"));
    cluster.up();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void everyAcknowledgedWriteSurvivesKillingAllNodesUnderLoad() throws Exception {
    Set<Integer> acknowledged = ConcurrentHashMap.newKeySet();
    var next = new AtomicInteger();
    try (var client = TestClients.of(cluster);
        var writers = Executors.newVirtualThreadPerTaskExecutor()) {
      SteadytailClient brief = client.withTimeout(Duration.ofSeconds(2));
      for (int i = 0; i < 64; i++) {
        writers.execute(
            () -> {
              while (!writers.isShutdown()) {
                int key = next.incrementAndGet();
                try {
                  brief.put(bytes(key), value(key, "only"));
                  acknowledged.add(key);
                } catch (SteadytailException _) {
                  // Not acknowledged, so either outcome is right.
                }
              }
            });
      }
      while (acknowledged.size() < 20_000) {
        Thread.sleep(10);
      }
      cluster.kill(0, 1, 2);
    }
    cluster.up();
    expect(List.copyOf(acknowledged), "only");
  }

  @Test
  void aNodeWithAnEmptyFolderAnswersNothingUntilItHasRebuilt() throws Exception {
    leaveTheNewValuesOnNodeOneAlone();
    Shell.run("rm", "-r", cluster.folder(0)).succeeded();
    expectNoAnswerWithoutNodeOneAndThenTheNewValues();
  }

  @Test
  void aNodeWithAnOldCopyOfItsFolderAnswersNothingUntilItHasCaughtUp() throws Exception {
    Path oldCopy = leaveTheNewValuesOnNodeOneAlone();
    Shell.run("rm", "-r", cluster.folder(0)).succeeded();
    Shell.run("mv", oldCopy, cluster.folder(0)).succeeded();
    expectNoAnswerWithoutNodeOneAndThenTheNewValues();
  }

  @Test
  void aFolderOfAnotherClusterAtTheSameAddressEndsItsNodeOnceTheSeedsAreUp() throws Exception {
    write("foreign");
    cluster.kill(0, 1, 2);
    Path foreign = scratch.resolve("foreign");
    Shell.run("mv", cluster.dir, foreign).succeeded();
    cluster.up();
    write("own");
    cluster.kill(0, 1, 2);
    Shell.run("rm", "-r", cluster.folder(0)).succeeded();
    Shell.run("mv", foreign.resolve("node-0"), cluster.folder(0)).succeeded();

    Files.delete(cluster.file(0, ".log"));
    cluster.start(0);
    awaitInLogOfNodeZero("is node");
    assertThat(cluster.redis(0, "get", 0)).startsWith("REFUSED");
    cluster.start(1);
    cluster.start(2);
    awaitInLogOfNodeZero("belongs to another cluster");
    ProcessHandle.of(cluster.pid(0)).ifPresent(ending -> ending.onExit().join());
    Shell.run("rm", "-r", cluster.folder(0)).succeeded();
    cluster.up();
    cluster.awaitHealthy();
    expect(KEYS, "own");
  }

  /** Node 2 misses the new values, and the caller takes them from node 0. */
  private Path leaveTheNewValuesOnNodeOneAlone() throws Exception {
    write("old");
    cluster.kill(0);
    Path oldCopy = scratch.resolve("copy");
    Shell.run("cp", "-R", cluster.folder(0), oldCopy).succeeded();
    cluster.up();
    cluster.awaitHealthy();
    cluster.kill(2);
    write("new");
    cluster.kill(0, 1);
    return oldCopy;
  }

  private void expectNoAnswerWithoutNodeOneAndThenTheNewValues() throws Exception {
    cluster.start(0);
    cluster.start(2);
    for (int key = 0; key < 4; key++) {
      assertThat(cluster.redis(key % 2 * 2, "get", key)).startsWith("REFUSED");
    }
    cluster.startAllAndVouchForRestarts();
    cluster.kill(1);
    expect(KEYS, "new");
  }

  private void awaitInLogOfNodeZero(String text) throws Exception {
    while (!Files.readString(cluster.file(0, ".log")).contains(text)) {
      Thread.sleep(100);
    }
  }

  private void write(String generation) {
    try (var client = TestClients.of(cluster)) {
      KEYS.forEach(key -> client.put(bytes(key), value(key, generation)));
    }
  }

  private void expect(List<Integer> keys, String generation) {
    try (var client = TestClients.of(cluster)) {
      for (int key : keys) {
        assertThat(client.get(bytes(key))).as("key %d", key).isEqualTo(value(key, generation));
      }
    }
  }

  private static byte[] value(int key, String generation) {
    return bytes((generation + key).repeat(100));
  }
}
