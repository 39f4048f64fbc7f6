package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Hashes;
import io.steadytail.client.Sets;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that follow the change feed, on real nodes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FeedIT {
  @TempDir static Path dir;
  private static TestCluster cluster;
  private static SteadytailClient client;

  @BeforeAll
  static void start() {
    cluster = new TestCluster(dir.resolve("cluster"));
    cluster.up("--set", "partitions=16");
    client =
        SteadytailClient.connect(
            ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(20)));
  }

  @AfterAll
  static void stop() {
    cluster.close();
    client.close();
  }

  @Test
  void changesOfEveryTypeArePrintedAndACursorResumesThem() throws Exception {
    client.put(bytes("r:text"), bytes("é\n\""), new Expiry.At(4_102_444_800_123L));
    client.put(bytes("r:raw"), new byte[] {-1});
    client.put(bytes("elsewhere"), bytes("1"));
    client.run(bytes("r:hash"), Hashes.put(bytes("f"), bytes("v")));
    client.run(bytes("r:set"), Sets.add(bytes("m")));
    client.run(bytes("r:zset"), SortedSets.put(bytes("m"), 1.5));
    Path cursor = dir.resolve("cursor");
    Object[] follow = {"changes", "--once", "--prefix=r:", "--name=search", "--cursor", cursor};

    assertThat(changesIn(cluster.run(follow)))
        .containsOnly(
            "{'event':'put','key':'r:text','type':'string','value':'é\\n\\'','expiresAt':4102444800123}",
            "{'event':'put','key':'cjpyYXc=','type':'string','value':'/w==','base64':true}",
            "{'event':'put','key':'r:hash','type':'hash','value':{'f':'v'}}",
            "{'event':'put','key':'r:set','type':'set','value':['m']}",
            "{'event':'put','key':'r:zset','type':'zset','value':{'m':1.5}}");
    assertThat(cluster.run("status").succeeded())
        .containsPattern("Consumer search is \\d+ s behind");

    client.delete(bytes("r:set"));
    client.put(bytes("r:brief"), bytes("1"), new Expiry.After(300));
    while (client.get(bytes("r:brief")) != null) {
      Thread.sleep(20);
    }
    assertThat(changesIn(cluster.run(follow)))
        .contains("{'event':'delete','key':'r:set'}", "{'event':'expire','key':'r:brief'}");
    assertThat(cluster.run(follow).succeeded()).doesNotContain("relist");

    assertThat(cluster.run("changes", "--cursor", cursor).failed()).contains("another prefix");
    Files.writeString(cursor, Files.readString(cursor).substring(4));
    assertThat(cluster.run(follow).failed()).contains("damaged");
    cluster.run("changes", "--forget=search").succeeded();
    Shell.eventually(() -> assertThat(cluster.run("status").succeeded()).doesNotContain("search"));
  }

  @Test
  void aConsumerThatSkipsExistingKeysHasACursorBeforeItsFirstEvent() throws Exception {
    var settings = ClientSettings.of(cluster.seed());
    var options = FeedOptions.all().withPrefix(bytes("j:")).skippingExisting();
    client.put(bytes("j:old"), bytes("1"));
    FeedCursor saved = null;
    try (var stopped = ChangeFeed.open(settings, options)) {
      client.put(bytes("j:new"), bytes("1"));
      cluster.run("changes", "--once", "--prefix=j:").succeeded(); // The feed reads ahead.
      var batch = stopped.poll(Duration.ZERO);
      for (; batch.events().isEmpty(); batch = stopped.poll(Duration.ofSeconds(1))) {
        saved = batch.cursor();
      }
    }
    client.delete(bytes("j:new"));

    List<FeedEvent> events = new ArrayList<>();
    try (var resumed = ChangeFeed.open(settings, options.from(saved).untilCaughtUp())) {
      while (!resumed.hasEnded()) {
        events.addAll(resumed.poll(Duration.ofSeconds(1)).events());
      }
    }
    assertThat(events).hasAtLeastOneElementOfType(FeedEvent.Delete.class);
  }

  @Test
  void fromNowMissesNoDeleteAfterAKillAtItsFirstLine() throws Exception {
    String follow = "changes --from-now --prefix=n: --cursor " + dir.resolve("now.cursor");
    String line = "exec %s %s --dir %s".formatted(Shell.STEADYTAIL, follow, cluster.dir);
    Process killed = new ProcessBuilder("bash", "-c", line).start();
    try {
      while (killed.isAlive() && killed.getInputStream().available() == 0) {
        client.put(bytes("n:1"), bytes("1"));
      }
    } finally {
      killed.destroyForcibly().waitFor();
    }
    client.delete(bytes("n:1"));

    assertThat(changesIn(cluster.run((Object[]) (follow + " --once").split(" ", -1))))
        .contains("{'event':'delete','key':'n:1'}");
  }

  @Test
  void aCursorPassesNoLineThatWasLeftInAPipe() {
    client.put(bytes("p:1"), bytes("1"));
    String follow = "changes --once --prefix=p: --cursor " + dir.resolve("pipe.cursor");
    // The reader takes all up to the middle of the key's line.
    String reader =
        "{ until [[ $seen == *p:1 ]]; do read -rn1 c || break; seen+=$c; done; sleep 2; }";
    Shell.run(
        "bash",
        "-c",
        "%s %s --dir %s | %s".formatted(Shell.STEADYTAIL, follow, cluster.dir, reader));

    assertThat(changesIn(cluster.run((Object[]) follow.split(" ", -1))))
        .contains("{'event':'put','key':'p:1','type':'string','value':'1'}");
  }

  /** Node.js and systemd give a child a socket in place of a pipe. */
  @Test
  void norOneThatWasLeftInASocket() {
    client.put(bytes("u:1"), bytes("1"));
    String follow = "changes --once --prefix=u: --cursor " + dir.resolve("socket.cursor");
    String parent =
        """
        socketpair(my $near, my $far, AF_UNIX, SOCK_STREAM, 0) or die;
        unless (fork) { open STDOUT, '>&', $far; exec $ARGV[0] }
        close $far;
        until ($seen =~ /u:1$/) { sysread $near, $seen, 1, length $seen or die }
        sleep 2; close $near; wait;
        """;
    String command = "%s %s --dir %s".formatted(Shell.STEADYTAIL, follow, cluster.dir);
    Shell.run("perl", "-MSocket", "-e", parent, command).succeeded();

    assertThat(changesIn(cluster.run((Object[]) follow.split(" ", -1))))
        .contains("{'event':'put','key':'u:1','type':'string','value':'1'}");
  }

  @Test
  void sharesHaveEachKeyOnceBetweenThem() {
    for (int i = 0; i < 30; i++) {
      client.put(bytes("s:" + i), bytes("1"));
    }
    var shares =
        Stream.of("0/2", "1/2")
            .map(
                share ->
                    changesIn(cluster.run("changes", "--once", "--prefix=s:", "--share", share)))
            .toList();

    assertThat(shares).noneMatch(List::isEmpty);
    assertThat(shares.stream().flatMap(List::stream)).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void aChainThroughPipesRestoresToAnyLink() throws Exception {
    client.put(bytes("changed"), bytes("1"));
    client.put(bytes("deleted"), bytes("1"));
    Path full = dir.resolve("full.gz");
    Path next = dir.resolve("next");
    Path cursor = dir.resolve("full.cursor");
    pipe("steadytail backup --name nightly --save-cursor %s - | gzip > %s".formatted(cursor, full));
    client.put(bytes("changed"), bytes("2"));
    client.delete(bytes("deleted"));
    cluster.run("backup", "--name=nightly", "--after", cursor, next).succeeded();
    cluster.run("backup", "--after", next, dir.resolve("last")).succeeded();
    client.delete(bytes("changed"));

    assertThat(cluster.run("restore", "--overwrite", next).failed()).contains("is incremental");
    pipe(
        "zcat %s | steadytail restore --overwrite - %s %s"
            .formatted(full, next, dir.resolve("last")));
    assertThat(client.get(bytes("changed"))).isEqualTo(bytes("2"));
    assertThat(client.get(bytes("deleted"))).isNull();

    pipe("zcat %s | steadytail restore --overwrite -".formatted(full));
    assertThat(client.get(bytes("changed"))).isEqualTo(bytes("1"));
    assertThat(client.get(bytes("deleted"))).isEqualTo(bytes("1"));
  }

  private static void pipe(String line) {
    String define =
        "steadytail() { %s \"$@\" --dir %s; }; ".formatted(Shell.STEADYTAIL, cluster.dir);
    Shell.run("bash", "-o", "pipefail", "-c", define + line).succeeded();
  }

  private static List<String> changesIn(Shell run) {
    return run.succeeded()
        .lines()
        .filter(line -> line.contains("\"key\""))
        .map(line -> line.replaceAll(",\"version\":\"[0-9a-f]{48}\"|,\"partition\":\\d+", ""))
        .map(line -> line.replace('"', '\''))
        .distinct()
        .toList();
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
