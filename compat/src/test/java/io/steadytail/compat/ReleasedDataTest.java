package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts the folders that released versions left behind when all three nodes were killed: format 1
 * from 01d2cac (0.1.0), format 2 from fa83151, format 3 from b245f88, format 4 from 0.3.0, and
 * format 5 from 0.4.0, 0.5.0 and 0.6.0, by {@code compat/keep-release}. Their maps fix their ports.
 */
class ReleasedDataTest {
  private static final String MAY_GO_BACK = "any node can go back to the older release";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "format-1, 10280, 0",
    "format-2, 10290, 0",
    "format-3, 27650, 41",
    "format-4, 27660, 41"
  })
  void aReleasedClusterStartsWholeAndRebuildsANode(String release, int port, long rides)
      throws Exception {
    unpack(Path.of("releases", release + ".zip"));
    try (var cluster = new TestCluster(dir)) {
      cluster.run("up").succeeded();
      cluster.awaitHealthy();
      String status = cluster.run("status", "--json").succeeded();
      assertThat(status)
          .as("the Raft log was resumed, and not rebuilt")
          .containsPattern("\"mapVersion\" ?: 1,");
      checkContents(port, rides);
      // These releases refuse a folder once this one has opened it.
      assertThat(status).contains("to no earlier release").doesNotContain(MAY_GO_BACK);

      cluster.run("down").succeeded();
      Files.move(cluster.folder(2).resolve("shard-0"), dir.resolve("lost"));
      cluster.startAllAndVouchForRestarts();
      checkContents(port, rides);
    }
  }

  @Test
  void format5KeepsItsCollectionsAndItsConsumersPlace() throws Exception {
    int port = 27670;
    unpack(Path.of("releases", "format-5.zip"));
    try (var cluster = new TestCluster(dir)) {
      cluster.run("up").succeeded();
      cluster.awaitHealthy();
      checkConsumerAndContents(cluster, port);
      cluster.run("down").succeeded();
      Files.move(cluster.folder(2).resolve("shard-0"), dir.resolve("lost"));
      cluster.startAllAndVouchForRestarts();
      checkContents(port, 41);
      checkCollections(port);
    }
  }

  /** Its control files have two halves, and its partitions' saved states have more fields. */
  @Test
  void soDoesThatOfClusterVersion4() throws Exception {
    unpack(Path.of("releases", "0.5.0.zip"));
    try (var cluster = new TestCluster(dir)) {
      cluster.run("up").succeeded();
      cluster.awaitHealthy();
      checkConsumerAndContents(cluster, 27680);
    }
  }

  /** Its logs have the entries of chains, a transaction, and collections in pages. */
  @Test
  void clusterVersion5KeepsItsPagesAndTransactions() throws Exception {
    int port = 27690;
    unpack(Path.of("releases", "0.6.0.zip"));
    try (var cluster = new TestCluster(dir)) {
      cluster.run("up").succeeded();
      cluster.awaitHealthy();
      checkConsumerAndContents(cluster, port);
      checkPagesAndTransaction(port);
    }
  }

  @Test
  void aReleasedBackupOfAWideCollectionIsRestored() throws Exception {
    unpack(Path.of("releases", "0.6.0.zip"));
    try (var cluster = new TestCluster(dir.resolve("new"))) {
      cluster.up("--set", "partitions=16");
      cluster.run("restore", dir.resolve("full.backup"), dir.resolve("later.backup")).succeeded();
      checkPagesAndTransaction(cluster.port);
    }
  }

  @Test
  void aReleasedChainOfBackupsIsRestored() throws Exception {
    unpack(Path.of("releases", "format-5.zip"));
    try (var cluster = new TestCluster(dir.resolve("new"))) {
      cluster.up("--set", "partitions=16");
      cluster.run("restore", dir.resolve("full.backup"), dir.resolve("later.backup")).succeeded();
      checkContents(cluster.port, 41);
      checkCollections(cluster.port);
    }
  }

  /** 0.3.0 made it from the folders of format 4. */
  @Test
  void aBackupOfTheFirstFormatIsRestored() {
    try (var cluster = new TestCluster(dir.resolve("new"))) {
      cluster.up("--set", "partitions=16");
      cluster.run("restore", Path.of("releases", "0.3.0.backup").toAbsolutePath()).succeeded();
      checkContents(cluster.port, 41);
    }
  }

  private void checkConsumerAndContents(TestCluster cluster, int port) {
    assertThat(cluster.run("status").succeeded()).contains("Consumer search");
    Path cursor = dir.resolve("search.cursor");
    assertThat(cluster.run("changes", "--name", "search", "--cursor", cursor, "--once").succeeded())
        .contains("\"delete\",\"key\":\"rider:50\"", "\"put\",\"key\":\"rider:199\"", "busy")
        .doesNotContain("relist");
    checkContents(port, 41);
    checkCollections(port);
  }

  private static void checkCollections(int port) {
    assertThat(redis(port, "hmget driver:7 state trips")).containsExactly("busy", "3");
    assertThat(redis(port, "smembers zone:north"))
        .containsExactlyInAnyOrder("driver:7", "driver:8");
    assertThat(redis(port, "zrange ratings 0 -1 withscores"))
        .containsExactly("driver:8", "3", "driver:7", "4.5");
    assertThat(redis(port, "hincrby driver:7 trips 1")).containsExactly("4");
    assertThat(redis(port, "hincrby driver:7 trips -1")).containsExactly("3");
  }

  private static void checkPagesAndTransaction(int port) {
    assertThat(redis(port, "hlen manual")).containsExactly("1200");
    assertThat(redis(port, "hget manual page:0:0")).containsExactly("revised");
    assertThat(redis(port, "hget manual page:11:99"))
        .containsExactly(("0123456789".repeat(10) + "123456789").repeat(10));
    assertThat(redis(port, "smembers fleet"))
        .containsExactlyInAnyOrderElementsOf(numbered("car:", 1, 500));
    assertThat(redis(port, "zrange queue 0 -2")).isEqualTo(numbered("rider:", 1, 500));
    assertThat(redis(port, "zincrby queue 1 rider:0")).containsExactly("1001");
    assertThat(redis(port, "mget {ada}:cents {ada}:draft {ada}:paid"))
        .containsExactly("3750", "", "ride-7");
    assertThat(redis(port, "rename {ada}:paid {ada}:draft")).containsExactly("OK");
  }

  private static List<String> numbered(String prefix, int from, int before) {
    return IntStream.range(from, before).mapToObj(i -> prefix + i).toList();
  }

  private static List<String> redis(int port, String command) {
    Object[] words = ("redis-cli -p " + port + " " + command).split(" ", -1);
    return Shell.run(words).succeeded().lines().toList();
  }

  private static void checkContents(int port, long rides) {
    var settings = ClientSettings.of(TestCluster.HOST + ":" + port);
    try (var client = SteadytailClient.connect(settings.withTimeout(Duration.ofSeconds(30)))) {
      for (int i = 0; i < 200; i++) {
        assertThat(client.get(bytes("rider:" + i)))
            .isEqualTo(i % 10 == 0 ? null : bytes("fare " + i));
      }
      assertThat(client.get(bytes("large"))).isEqualTo(bytes("0123456789".repeat(20_000)));
      assertThat(client.lookUp(bytes("expires")).expiresAtMillis()).isEqualTo(4_102_444_800_000L);
      client.put(bytes("rider:1"), bytes("fare 1"));
      if (rides > 0) {
        // A conditional write left this key a record and a step.
        assertThat(client.increment(bytes("rides"), 1)).isEqualTo(rides + 1);
        assertThat(client.increment(bytes("rides"), -1)).isEqualTo(rides);
      }
    }
  }

  private void unpack(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        var files = Files.walk(zip.getPath(""))) {
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(each -> Stream.of("ledger", "beat").noneMatch(each::endsWith))
              .sorted(Comparator.comparing(each -> each.endsWith("origin")))
              .toList()) {
        Path copy = dir.resolve(file.toString());
        Files.createDirectories(copy.getParent());
        if (file.endsWith("origin")) {
          markAsOriginal(copy);
        } else {
          Files.copy(file, copy);
        }
      }
    }
  }

  /** As the release that wrote the folder would have, here: the file holds its time of creation. */
  private static void markAsOriginal(Path origin) throws IOException {
    var made = (FileTime) Files.getAttribute(Files.createFile(origin), "creationTime");
    Files.setLastModifiedTime(Files.writeString(origin, made.toMillis() + "\n"), made);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
