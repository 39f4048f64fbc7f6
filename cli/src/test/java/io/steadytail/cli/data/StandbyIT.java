package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The runbook of docs/standby.md, on real nodes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandbyIT {
  @TempDir Path dir;
  private final List<Process> mirrors = new ArrayList<>();

  @Test
  void aStandbyTakesOverAndTheOldClusterComesBack() throws Exception {
    try (var east = started("east", 16);
        var west = started("west", 4)) {
      follow(east, west);
      loseTheSource(east, west);
      switchBack(east, west);
    } finally {
      mirrors.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void aMirrorWaitsForAClusterThatIsDownWhenItStarts() throws Exception {
    try (var east = started("east", 4);
        var west = started("west", 4)) {
      east.redis(1, "SET", "text", "1");
      west.run("standby", "mark", "--from", east.seed()).succeeded();
      east.run("down").succeeded();

      Process mirror = mirror(east, west);
      Shell.eventually(
          () -> assertThat(west.dir.resolve("commands.log")).content().contains("no cluster"));
      east.up();

      assertThat(mirror.isAlive()).as("the mirror runs").isTrue();
      awaitReply(west, "1", "GET", "text");
    } finally {
      mirrors.forEach(Process::destroyForcibly);
    }
  }

  private void follow(TestCluster east, TestCluster west) throws Exception {
    byte[] large = new byte[4 << 20];
    try (var client =
        SteadytailClient.connect(
            ClientSettings.of(east.seed()).withTimeout(Duration.ofSeconds(20)))) {
      client.put("large".getBytes(UTF_8), large);
    }
    east.redis(1, "SET", "text", "1", "EX", 1000);
    east.redis(1, "ZADD", "scores", 1.5, "m");
    assertThat(east.run("standby", "mark", "--from", west.seed()).failed()).contains("holds keys");
    west.run("standby", "mark", "--from", east.seed()).succeeded();
    assertThat(west.run("status").succeeded()).contains("Role: read-only standby of ");
    assertThat(west.run("standby", "promote").failed()).contains("--force");
    Process first = mirror(east, west);
    awaitReply(west, String.valueOf(large.length), "STRLEN", "large");
    assertThat(west.redis(1, "SET", "text", "2")).contains("read-only");
    awaitReply(west, "1", "GET", "text");
    String watched = "WATCH text\nMULTI\nEVAL_RO 'return 40 + 2' 1 text\nEXEC\n";
    assertThat(
            Shell.run("sh", "-c", "printf %s \"$0\" | redis-cli -p $1", watched, west.port)
                .succeeded())
        .endsWith("42");

    first.destroyForcibly().waitFor();
    east.redis(1, "DEL", "large");
    east.redis(1, "HSET", "large", "f", "v");
    mirror(east, west);
    awaitReply(west, "v", "HGET", "large", "f");
    assertThat(west.run("mirror", "--verify", "--from", east.seed()).succeeded())
        .contains("3 keys. 0 differ");
    Shell.eventually(
        () -> assertThat(west.run("standby", "status").succeeded()).contains("every write"));
  }

  private void loseTheSource(TestCluster east, TestCluster west) throws Exception {
    mirrors.getLast().destroyForcibly().waitFor();
    east.redis(1, "SET", "unmirrored", "1");
    assertThat(west.run("standby", "promote").succeeded())
        .contains("is a primary", "Later ones may be missing");
    assertThat(west.redis(1, "SET", "text", "3")).contains("OK");

    east.run("standby", "close").succeeded();
    assertThat(east.run("status").succeeded()).contains("Role: closed to writes");
    assertThat(west.run("status").succeeded()).doesNotContain("Role");
    assertThat(east.redis(1, "INCR", "text")).contains("read-only");
    Path saved = dir.resolve("unmirrored.json");
    east.run("standby", "rejoin", "--from", west.seed(), "--save", saved).succeeded();
    assertThat(east.run("standby", "rejoin", "--from", west.seed(), "--save", saved).succeeded())
        .contains("keep any earlier file");
    assertThat(saved).content().contains("\"key\":\"unmirrored\"");
  }

  private void switchBack(TestCluster east, TestCluster west) throws Exception {
    Process mirror = mirror(west, east);
    awaitReply(east, "0", "EXISTS", "unmirrored");
    west.redis(1, "SET", "text", "4");

    assertThat(east.run("standby", "switch", "--from", west.seed(), "--timeout=60s").succeeded())
        .contains("Switched");

    assertThat(east.redis(1, "INCR", "text").strip()).isEqualTo("5");
    assertThat(east.redis(1, "KEYS", "*").lines()).containsOnly("text", "scores", "large");
    assertThat(west.redis(1, "DEL", "text")).contains("read-only");
    assertThat(mirror.waitFor()).isEqualTo(1);
  }

  private TestCluster started(String name, int partitions) {
    var cluster = new TestCluster(dir.resolve(name));
    cluster.up("--set", "partitions=" + partitions);
    return cluster;
  }

  private Process mirror(TestCluster source, TestCluster standby) throws IOException {
    mirrors.add(standby.spawn("mirror", "--from", source.seed()));
    return mirrors.getLast();
  }

  private static void awaitReply(TestCluster cluster, String reply, Object... command)
      throws Exception {
    Shell.eventually(() -> assertThat(cluster.redis(1, command).strip()).isEqualTo(reply));
  }
}
