package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Loader;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Ownership;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.ValueType;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import redis.clients.jedis.HostAndPort;

/** A follower stands still at its worst moment, and another takes the migration over. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClaimIT {
  private static final byte[] CLAIM = Claim.NAME.getBytes(UTF_8);
  private static final byte[] KEY = "fare".getBytes(UTF_8);
  private static final String SET = "riders";
  private static final byte[] OLD = "old".getBytes(UTF_8);
  private static final byte[] NEW = "new".getBytes(UTF_8);

  @TempDir static Path dir;
  private static TestCluster cluster;

  private final int port = new TestCluster(dir).port;
  private final String url = TestCluster.HOST + ":" + port;
  private final SteadytailClient client = SteadytailClient.connect(settings());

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
    client.delete(CLAIM);
    client.delete(WrittenServers.NAME.getBytes(UTF_8));
    client.delete(KEY);
    client.delete(SET.getBytes(UTF_8));
    client.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"STRING", "SET"})
  void aWriteThatHadBegunNeverUndoesOneFromAfterTheCutover(ValueType type) {
    byte[] old = type == ValueType.STRING ? OLD : aSet();
    Claim first = newClaim();
    first.take(() -> {});
    Supplier<Expiry> standStill =
        () -> {
          migrate();
          client.put(KEY, NEW);
          return Expiry.NEVER;
        };
    try (var frozen = connect(first)) {
      var write = Loader.ofUnusedKeys(frozen).startPut(KEY, type, old, standStill);
      assertThatThrownBy(() -> Loader.await(write)).hasMessage(Ownership.LOST);
    }
    assertThat(client.get(KEY)).isEqualTo(NEW);
  }

  /** The first follower stands still with its versions reserved, and its claim just confirmed. */
  @Test
  @Order(Integer.MAX_VALUE) // The node stays down.
  void aSuccessorOutranksUnfinishedWritesThoughANodeIsDown() throws Exception {
    var reserved = new CountDownLatch(2);
    var goOn = new CompletableFuture<Boolean>();
    Ownership standStill =
        () -> {
          reserved.countDown();
          return goOn;
        };
    try (var servers = new TestRedis(dir);
        var redis = servers.redis(port, "");
        var frozen = connect(standStill)) {
      redis.sadd(SET, "member");
      var writes =
          CompletableFuture.allOf(
              frozen.putAsync(KEY, OLD), frozen.putAsync(SET.getBytes(UTF_8), OLD));
      reserved.await();
      cluster.kill(1);

      Process follower = cluster.spawn("import", "--follow", url);
      try {
        Path log = cluster.dir.resolve("commands.log");
        Shell.eventually(() -> assertThat(log).content().contains("following"));
        cluster.run("import", "--cutover", url).succeeded();
      } finally {
        goOn.complete(true);
        follower.destroyForcibly();
      }
      writes.handle((_, _) -> true).join();
    }
    assertThat(client.get(KEY)).isNull();
    assertThat(cluster.redis(0, "SMEMBERS", SET)).contains("member");
  }

  @Test
  void aFollowerDoesNotBeginIfAWholeMigrationHasPassedSinceItsChecks() {
    assertThatThrownBy(() -> newClaim().take(this::migrate))
        .hasMessageContaining("taken this migration over");
    assertThat(client.get(CLAIM)).isNull();
  }

  @Test
  void aFollowerThatWasRefusedLeavesNothingToResume() {
    Runnable refuse =
        () -> {
          assertThat(newClaim().isUnderWay()).isFalse();
          throw new CommandFailure("holds keys");
        };
    assertThatThrownBy(() -> newClaim().take(refuse)).hasMessage("holds keys");
    assertThat(client.get(CLAIM)).isNull();
  }

  @Test
  void aCutoverFailsIfAnotherFollowerHasJustTakenOver() {
    Claim first = newClaim();
    first.take(() -> {});
    first.check();
    byte[] successors =
        new String(client.get(CLAIM), UTF_8).replace("\"id\":\"", "\"id\":\"2").getBytes(UTF_8);
    client.put(CLAIM, successors);
    assertThatThrownBy(first::release).hasMessageContaining("taken this migration over");
    assertThat(client.get(CLAIM)).isEqualTo(successors);
  }

  @Test
  void aCutoverFailsIfTheMigrationHasEndedWithoutIt() {
    Claim first = newClaim();
    first.take(() -> {});
    migrate();
    assertThatThrownBy(first::release).hasMessageContaining("or ended it");
  }

  @Test
  void aFollowerOfAnotherRedisLeavesTheRunningOneAlone() {
    Claim first = newClaim();
    first.take(() -> {});

    assertThatThrownBy(() -> newClaim("redis://" + url + "/1").take(() -> {}))
        .hasMessageContaining("under way");
    first.check();
  }

  /** As after a promotion or a restore. That follower asks its own cluster whether it may write. */
  @Test
  void noExportStartsBesideOneOfTheClusterThatThisWasCopiedFrom() {
    new WrittenServers(client, "another").add(HostAndPort.from(url), "process");

    assertThat(cluster.run("export", "--follow", url).failed())
        .contains("may still write to " + url, "DEL " + WrittenServers.NAME);
  }

  /** A supervisor may restart the follower, which would resume over the applications' writes. */
  @Test
  void aRestoreDoesNotBringAFinishedMigrationBack() {
    Claim first = newClaim();
    first.take(() -> {});
    client.put(KEY, OLD);
    cluster.run("backup", dir.resolve("backup")).succeeded();
    first.release();
    client.delete(KEY);

    cluster.run("restore", "--overwrite", dir.resolve("backup")).succeeded();

    assertThat(client.get(KEY)).isEqualTo(OLD);
    assertThat(newClaim().isUnderWay()).isFalse();
  }

  private void migrate() {
    Claim successor = newClaim();
    successor.take(() -> {});
    successor.release();
  }

  private Claim newClaim() {
    return newClaim(url);
  }

  private Claim newClaim(String redis) {
    return new Claim(
        client, "import", new Scope("*"), CommandLine.populateCommand(new RedisOptions(), redis));
  }

  private byte[] aSet() {
    cluster.redis(0, "SADD", SET, "member");
    return client.lookUp(SET.getBytes(UTF_8)).value();
  }

  private static SteadytailClient connect(Ownership ownership) {
    return SteadytailClient.connect(
        settings().withCoordinator(CoordinatorSettings.defaults().withOwnership(ownership)));
  }

  private static ClientSettings settings() {
    return ClientSettings.of(cluster.seed()).withTimeout(Duration.ofMinutes(5));
  }
}
