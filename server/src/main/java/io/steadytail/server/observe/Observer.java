package io.steadytail.server.observe;

import static io.steadytail.server.observe.Exchange.TEXT;
import static io.steadytail.server.observe.HttpPort.ANSWER_SECONDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeReport;
import io.steadytail.server.security.Security;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Serves a node's HTTP port. It asks the node's loops for a report only when someone looks. */
public final class Observer implements AutoCloseable {
  /** However often the port is asked, the loops are asked only this often. */
  private static final long FRESH_NANOS = 200_000_000;

  private final Consumer<Consumer<NodeReport>> reports;
  private final @Nullable Consumer<Duration> holdCompaction;
  private final HttpPort http;
  private final Verdicts verdicts;
  private CompletableFuture<NodeReport> latest = new CompletableFuture<>();
  private long askedAtNanos = System.nanoTime() - FRESH_NANOS;

  /**
   * @param experiments whether anyone who can reach the port may hold compaction
   */
  public static Observer start(
      InetSocketAddress address, Node node, Lane control, Security security, boolean experiments)
      throws IOException {
    return new Observer(
        address,
        node::report,
        map -> new AdminClient(control.loop(), control.network(), map).status(),
        () -> SecurityMetrics.of(security, security.tls()),
        experiments ? node.scheduler()::holdCompaction : null);
  }

  Observer(
      InetSocketAddress address,
      Consumer<Consumer<NodeReport>> reports,
      Function<ClusterMap, CompletableFuture<ClusterStatus>> census,
      Supplier<SecurityMetrics> security,
      @Nullable Consumer<Duration> holdCompaction)
      throws IOException {
    this.reports = reports;
    verdicts = new Verdicts(census);
    this.holdCompaction = holdCompaction;
    http = new HttpPort(address, this::route);
    http.export(() -> NodeMetrics.of(report()));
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
      case "GET /" -> exchange.send(200, "text/html; charset=utf-8", resource("page.html"));
      case "GET /page.js" -> exchange.send(200, "text/javascript", resource("page.js"));
      case "GET /metrics" -> http.sendMetrics(exchange);
      case "GET /health" -> exchange.send(200, TEXT, report().name() + " is running\n");
      case "GET /ready" -> HttpPort.sendReadiness(exchange, NodeView.of(report()).unready());
      case "GET /verdict" -> sendJson(exchange, verdicts.of(report().map()).join());
      case "GET /nodes" -> sendJson(exchange, Peer.all(report(), port()));
      case "GET /stats" -> {
        shareWithPeerPages(exchange);
        sendJson(exchange, NodeView.of(report()));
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

  private static String resource(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Observer.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static void sendJson(Exchange exchange, Object value) {
    exchange.send(200, "application/json", JsonMapper.shared().writeValueAsString(value));
  }
}
