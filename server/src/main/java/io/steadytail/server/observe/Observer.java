package io.steadytail.server.observe;

import static io.steadytail.server.observe.Exchange.TEXT;
import static io.steadytail.server.observe.HttpPort.ANSWER_SECONDS;

import io.steadytail.client.latency.Latencies;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeReport;
import io.steadytail.server.security.Security;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a node's HTTP port. It asks the node's loops for a report only when someone looks. */
public final class Observer implements AutoCloseable {
  /** However often the port is asked, the loops are asked only this often. */
  private static final long FRESH_NANOS = 200_000_000;

  private final Consumer<Consumer<NodeReport>> reports;
  private final @Nullable Consumer<Duration> holdCompaction;
  private final HttpPort http;
  private final Page page;
  private final Verdicts verdicts;
  private CompletableFuture<NodeReport> latest = new CompletableFuture<>();
  private long askedAtNanos = System.nanoTime() - FRESH_NANOS;

  /**
   * @param experiments whether anyone who can reach the port may hold compaction
   */
  public static Observer start(
      InetSocketAddress address,
      Node node,
      Lane control,
      Supplier<Latencies> commands,
      Security security,
      boolean experiments)
      throws IOException {
    return new Observer(
        address,
        node::report,
        () -> new History.Reading(commands.get(), node.scheduler().stats()),
        map -> new AdminClient(control.loop(), control.network(), map).status(),
        () -> SecurityMetrics.of(security, security.tls()),
        experiments ? node.scheduler()::holdCompaction : null);
  }

  Observer(
      InetSocketAddress address,
      Consumer<Consumer<NodeReport>> reports,
      Supplier<History.Reading> readings,
      Function<ClusterMap, CompletableFuture<ClusterStatus>> census,
      Supplier<SecurityMetrics> security,
      @Nullable Consumer<Duration> holdCompaction)
      throws IOException {
    this.reports = reports;
    verdicts = new Verdicts(census);
    this.holdCompaction = holdCompaction;
    http = new HttpPort(address, this::route);
    page = new Page(http, readings);
    http.export(() -> NodeMetrics.of(report()));
    http.export(() -> CommandMetrics.of(readings.get().commands()));
    http.export(() -> security.get().snapshots());
    http.serve();
  }

  public int port() {
    return http.port();
  }

  @Override
  public void close() {
    http.close();
  }

  private void route(Exchange exchange) throws IOException {
    switch (exchange.route()) {
      case "GET /" -> Page.sendHtml(exchange);
      case "GET /page.js" -> Page.sendScript(exchange);
      case "GET /metrics" -> http.sendMetrics(exchange);
      case "GET /health" -> exchange.send(200, TEXT, report().name() + " is running\n");
      case "GET /ready" -> HttpPort.sendReadiness(exchange, NodeView.of(report()).unready());
      case "GET /verdict" -> exchange.sendJson(verdicts.of(report().map()).join());
      case "GET /nodes" -> exchange.sendJson(Peer.all(report(), port()));
      case "GET /stats" -> {
        shareWithPeerPages(exchange);
        exchange.sendJson(NodeView.of(report()));
      }
      case "GET /history" -> {
        shareWithPeerPages(exchange);
        page.sendHistory(exchange);
      }
      case "POST /hold-compaction" -> hold(exchange);
      default ->
          exchange.send(404, TEXT, "try GET /, /metrics, /health, /ready, /verdict or /stats\n");
    }
  }

  private void hold(Exchange exchange) {
    String query = exchange.getQueryString();
    if (holdCompaction == null) {
      exchange.send(403, TEXT, "this needs 'experiments = true' in the node's configuration\n");
    } else if (!query.matches("seconds=[0-9]{1,5}")) {
      exchange.send(400, TEXT, "expected ?seconds=N, with N from 0 to 99999\n");
    } else {
      holdCompaction.accept(
          Duration.ofSeconds(Long.parseLong(query.substring("seconds=".length()))));
      exchange.send(200, TEXT, "ok\n");
    }
  }

  /** Any node's page charts all nodes. Pages from elsewhere may not read the figures. */
  private void shareWithPeerPages(Exchange exchange) {
    String origin = exchange.getHeader("Origin");
    List<Peer> peers = origin == null ? List.of() : Peer.all(report(), port());
    if (origin != null && peers.stream().anyMatch(peer -> peer.serves(origin))) {
      exchange.setHeader("Access-Control-Allow-Origin", origin);
    }
  }

  private NodeReport report() {
    return freshReport().join();
  }

  private synchronized CompletableFuture<NodeReport> freshReport() {
    if (System.nanoTime() - askedAtNanos >= FRESH_NANOS) {
      askedAtNanos = System.nanoTime();
      latest = new CompletableFuture<NodeReport>().orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS);
      reports.accept(latest::complete);
    }
    return latest;
  }
}
