package io.steadytail.server.observe;

import static io.steadytail.server.observe.Exchange.TEXT;
import static io.steadytail.server.observe.HttpPort.ANSWER_SECONDS;
import static io.steadytail.server.observe.Snapshots.by;
import static io.steadytail.server.observe.Snapshots.one;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.steadytail.client.Lane;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.SteadytailClient;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.pipeline.SlowLog;
import io.steadytail.server.security.Security;
import io.steadytail.transport.Listener;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves a gateway's HTTP port. */
public final class GatewayObserver {
  private static final long PROBE_NANOS = 1_000_000_000;
  private static final int PROBES = 8;

  private final SteadytailClient client;
  private final Listener listener;
  private final SlowLog slowLog;
  private final Page page;
  private final HttpPort http;

  private record LaneView(long mapVersion, List<Integer> nodesDown) {}

  /** {@code dialling} is what the gateway trusts nodes by. */
  public GatewayObserver(
      InetSocketAddress address,
      SteadytailClient client,
      Listener listener,
      Instance redis,
      Security security,
      @Nullable Tls dialling)
      throws IOException {
    this.client = client;
    this.listener = listener;
    slowLog = redis.slowLog();
    http = new HttpPort(address, this::route);
    page = new Page(http, () -> new History.Reading(redis.latencies(), null));
    http.export(this::metrics);
    http.export(() -> CommandMetrics.of(redis.latencies()));
    http.export(() -> SecurityMetrics.of(security, dialling).snapshots());
    http.serve();
  }

  public int port() {
    return http.port();
  }

  private void route(Exchange exchange) throws IOException {
    switch (exchange.route()) {
      case "GET /" -> Page.sendHtml(exchange);
      case "GET /page.js" -> Page.sendScript(exchange);
      case "GET /history" -> page.sendHistory(exchange);
      case "GET /nodes" -> exchange.sendJson(List.of()); // The page then charts this process alone.
      case "GET /verdict" -> exchange.sendJson(verdict());
      case "GET /metrics" -> http.sendMetrics(exchange);
      case "GET /health" ->
          exchange.send(200, TEXT, "the gateway's " + views().size() + " loops are running\n");
      case "GET /ready" -> HttpPort.sendReadiness(exchange, unready());
      default -> exchange.send(404, TEXT, "try GET /, /metrics, /health or /ready\n");
    }
  }

  private Verdicts.Verdict verdict() {
    String problem = unready();
    return new Verdicts.Verdict(
        problem == null,
        problem == null ? "This gateway is ready." : "This gateway is NOT READY: " + problem,
        List.of());
  }

  /**
   * One key that it can read is enough. Every gateway lacks the same keys when two nodes are down,
   * and taking them all out of service would lose the other keys too.
   */
  private @Nullable String unready() {
    List<CompletableFuture<String>> failures =
        IntStream.range(0, PROBES)
            .mapToObj(i -> probe(("steadytail:ready:" + i).getBytes(US_ASCII)))
            .map(read -> read.orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS))
            .toList();
    return failures.stream().anyMatch(failure -> failure.join().isEmpty())
        ? null
        : "it can read no key: " + failures.getFirst().join();
  }

  /**
   * Completes with why the read failed, or with nothing. It starts on the lane, since the client
   * would take a late call for a fault, and a check must not stop a gateway that is only slow.
   */
  private CompletableFuture<String> probe(byte[] key) {
    var heard = new CompletableFuture<String>();
    var outcome =
        new Outcome<@Nullable Found>() {
          @Override
          public void succeeded(@Nullable Found found) {
            heard.complete("");
          }

          @Override
          public void failed(Failure failure, String reason) {
            heard.complete(reason);
          }
        };
    Lane lane = client.lanes().get(client.laneOf(key));
    long deadlineNanos = System.nanoTime() + PROBE_NANOS;
    lane.loop().execute(() -> lane.coordinator().read(key, true, deadlineNanos, outcome));
    return heard;
  }

  private MetricSnapshots metrics() {
    List<LaneView> views = views();
    var all = new Snapshots();
    all.counter("gateway_events", "What the gateway has done", by("event", client.stats().asMap()));
    all.counter(
        "gateway_slow_commands", "Commands that went into the slow log", one(slowLog.total()));
    all.gauge("gateway_connections", "Clients' connections", one(listener.connections()));
    all.gauge(
        "gateway_nodes_down",
        "Nodes that it has lost touch with",
        one(views.stream().flatMap(view -> view.nodesDown().stream()).distinct().count()));
    all.gauge(
        "gateway_map_version", "The newest map that it has", one(views.getFirst().mapVersion()));
    return all.build();
  }

  private List<LaneView> views() {
    return client.lanes().stream()
        .map(lane -> CompletableFuture.supplyAsync(() -> viewOf(lane), lane.loop()::execute))
        .map(view -> view.orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS).join())
        .toList();
  }

  private static LaneView viewOf(Lane lane) {
    ClusterMap map = requireNonNull(lane.maps().current());
    return new LaneView(
        map.version(),
        map.present().stream().map(Member::id).filter(lane.coordinator()::seemsDown).toList());
  }
}
