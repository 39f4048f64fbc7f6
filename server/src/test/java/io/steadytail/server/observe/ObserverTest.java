package io.steadytail.server.observe;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.LatencyRecorder;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.Contact;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.scheduler.Scheduler;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.node.NodeReport;
import io.steadytail.testkit.SimWorld;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

class ObserverTest {
  private static final ClusterStatus STATUS =
      new ClusterStatus(
          false,
          false,
          "id",
          null,
          9,
          1,
          8,
          5,
          0,
          0,
          0,
          null,
          List.of(new ClusterStatus.Problem("<b>far</b> doesn't answer", 3, null, "start it")),
          List.of(),
          List.of());

  private static final String NAME = "<i>node</i>";

  private final Scheduler scheduler = new Scheduler(SchedulerSettings.defaults());
  private final LatencyRecorder commands = LatencyRecorder.forAnyThread();
  private final HttpClient http = HttpClient.newHttpClient();
  private volatile List<Behind> behind = List.of();
  private volatile boolean warming;
  private volatile long leaseMillis = 120_000;
  private volatile int alone;
  private volatile Trouble sickness = Trouble.NONE;
  private Observer observer;

  @BeforeEach
  void start() throws IOException {
    SimWorld world = new SimWorld(1);
    Pacer pacer = scheduler.pacer(world.newLoop());
    pacer.reportClientLatency(900);
    world.runFor(Duration.ofSeconds(1));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    observer =
        new Observer(
            address,
            done -> done.accept(report()),
            () -> new History.Reading(commands.snapshot(), scheduler.stats()),
            _ -> completedFuture(STATUS),
            () ->
                new SecurityMetrics(false, Optional.of(Instant.EPOCH), Optional.of(Instant.EPOCH)),
            null);
  }

  @AfterEach
  void stop() {
    observer.close();
    http.close();
  }

  @Test
  void nodeThatLacksValuesIsHealthyButNotReady() throws Exception {
    behind = List.of(new Behind(3, Stage.FETCHING_VALUES, List.of(), true, 40, 5, false, false, 0));

    assertThat(send(to("/health")).statusCode()).isEqualTo(200);
    assertThat(send(to("/ready")).statusCode()).isEqualTo(503);
    assertThat(send(to("/metrics")).body())
        .contains("steadytail_partitions{stage=\"fetching_values\"} 1.0")
        .contains("steadytail_missing_keys 40.0", "steadytail_ready 0.0");
  }

  @Test
  void nodeThatCannotStoreIsNotReadyAndNeedsNoRestart() throws Exception {
    sickness = Trouble.DISK_HUNG;

    assertThat(send(to("/health")).statusCode()).isEqualTo(200);
    assertThat(send(to("/ready")).statusCode()).isEqualTo(503);
    assertThat(send(to("/ready")).body()).isEqualTo("can't store: its disk doesn't answer\n");
    assertThat(send(to("/metrics")).body()).contains("steadytail_cannot_store 1.0");
  }

  @Test
  void nodeWithoutALeaseIsNotReadyAndNeedsNoRestart() throws Exception {
    leaseMillis = 0;

    assertThat(send(to("/health")).statusCode()).isEqualTo(200);
    assertThat(send(to("/ready")).statusCode()).isEqualTo(503);
    assertThat(send(to("/ready")).body()).startsWith("no lease");
    assertThat(send(to("/metrics")).body())
        .contains(
            "steadytail_lease_seconds 0.0", "steadytail_feed_lag_seconds{consumer=\"search\"} 1.5");
  }

  @Test
  void nodeWithNobodyToVoteWithIsNotReadyAndNeedsNoRestart() throws Exception {
    alone = 7;

    assertThat(send(to("/health")).statusCode()).isEqualTo(200);
    assertThat(send(to("/ready")).statusCode()).isEqualTo(503);
    assertThat(send(to("/metrics")).body()).contains("steadytail_partitions_alone 7.0");
  }

  @Test
  void nodeIsNotReadyUntilItsCacheIsFilled() throws Exception {
    warming = true;

    assertThat(send(to("/ready")).body()).isEqualTo("warming up\n");
  }

  @Test
  void aMoveLeavesTheNodeReady() throws Exception {
    behind = List.of(new Behind(3, Stage.MOVING, List.of(), false, 0, 5, true, false, 0));

    assertThat(send(to("/ready")).statusCode()).isEqualTo(200);
  }

  @Test
  void alertsAndDashboardUseOnlyMetricsThatExist() throws Exception {
    String metrics = send(to("/metrics")).body();
    assertThat(metrics).contains("steadytail_client_tail_seconds_count 1\n");

    for (String file : List.of("alerts.yml", "dashboard.json")) {
      String text = Files.readString(Path.of("../deploy/monitoring", file));
      assertThat(matches("steadytail_\\w+", text))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[ {]"));
    }
  }

  /** The alerts name edges as text, and must fit a Java client's export too. */
  @Test
  void aNodeAndAJavaClientExportLatenciesAlike() throws Exception {
    commands.record(Kind.READ, 5_000_000, false);
    commands.record(Kind.READ, 6_000_000, true);

    String line = "(?m)^steadytail_command_.*";
    List<String> served = matches(line, send(to("/metrics")).body().replace(".0\n", "\n"));
    assertThat(served)
        .contains(
            "steadytail_command_seconds_bucket{kind=\"read\",le=\"0.005\"} 1",
            "steadytail_command_seconds_bucket{kind=\"read\",le=\"0.02\"} 2",
            "steadytail_command_failures_total{kind=\"read\"} 1")
        .containsExactlyInAnyOrderElementsOf(
            matches(line, commands.snapshot().toPrometheus().replace(".0\n", "\n")));
  }

  @Test
  void everyAlertHasAdvice() throws IOException {
    String alerts = Files.readString(Path.of("../deploy/monitoring/alerts.yml"));

    assertThat(Files.readString(Path.of("../docs/operations.md")))
        .contains(matches("Steadytail\\w+", alerts));
  }

  @Test
  void compactionCannotBeHeldUnlessExperimentsAreOn() throws Exception {
    var request = to("/hold-compaction?seconds=5").POST(HttpRequest.BodyPublishers.noBody());

    assertThat(send(request).statusCode()).isEqualTo(403);
  }

  @Test
  void onlyTheClustersOwnPagesMayReadTheFigures() throws Exception {
    String allow = "Access-Control-Allow-Origin";
    String own = "http://localhost:" + observer.port();

    assertThat(send(to("/stats").header("Origin", own)).headers().firstValue(allow)).contains(own);
    assertThat(send(to("/stats").header("Origin", "null")).headers().firstValue(allow)).isEmpty();
  }

  @Test
  void pageShowsTheNodeInABrowserAndItsNameAsText(@TempDir Path profile) throws Exception {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, "chromium"))),
        "chromium is not installed");
    for (int millis : new int[] {1, 1, 1, 20}) {
      commands.record(Kind.READ, millis * 1_000_000L, millis > 1);
    }
    // The page leaves out the latest step, which other nodes may have yet to report.
    while (!send(to("/history?from=2")).body().contains("seconds")) {
      Thread.sleep(100);
    }
    List<String> command = new ArrayList<>(List.of("chromium", "--user-data-dir=" + profile));
    command.addAll(
        List.of(
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--virtual-time-budget=3000",
            "--dump-dom",
            "http://127.0.0.1:" + observer.port()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }

    Process browser =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String page = browser.inputReader().readAllAsString();
    browser.waitFor();

    assertThat(page)
        .contains("&lt;i&gt;node&lt;/i&gt;", ">ready<", "nothing held back", "compaction 0.0")
        .contains(
            "At the ports of 1 of 1 nodes",
            "<td>1</td><td>20</td><td>20</td><td>75%</td><td>100%</td><td>1</td>")
        .containsSubsequence(
            "NOT HEALTHY: 5 of 8",
            "&lt;b&gt;far&lt;/b&gt; doesn't answer: 3 partitions (start it)",
            ">ready<");
  }

  private NodeReport report() {
    Member self = new Member(1, NAME, "a", "127.0.0.1", 100, 1, Member.Status.ACTIVE);
    ClusterMap map = new ClusterMap(new UUID(1, 1), 9, new TreeMap<>(Map.of(1, self)), List.of());
    ShardStatus status =
        new ShardStatus(
            7,
            0,
            0,
            alone,
            Contact.full(),
            behind,
            Map.of(),
            List.of(),
            0,
            0,
            0,
            Map.of("search", 1500L),
            Set.of(),
            new ReplicaCounters(),
            null,
            sickness);
    EngineStats empty =
        JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build()
            .readValue("{}", EngineStats.class);
    return new NodeReport(
        1,
        NAME,
        map,
        scheduler.stats(),
        List.of(new NodeReport.Shard(status, empty, List.of(), List.of())),
        warming,
        leaseMillis);
  }

  private static List<String> matches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + observer.port() + path));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
