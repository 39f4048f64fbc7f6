package io.steadytail.server.observe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What the HTTP ports of a node and a gateway have in common. */
final class HttpPort implements AutoCloseable {
  /** A handler waits this long for a loop, and then throws {@link CompletionException}. */
  static final long ANSWER_SECONDS = 5;

  static final String TEXT = "text/plain; charset=utf-8";

  private final HttpServer server;
  private final Exchanges exchanges = new Exchanges();
  private final PrometheusRegistry registry = new PrometheusRegistry();

  HttpPort(InetSocketAddress address) throws IOException {
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException cause) {
      throw new IOException(
          "cannot listen on HTTP port " + address.getPort() + ": " + cause.getMessage(), cause);
    }
    server.setExecutor(exchanges);
  }

  void export(MultiCollector metrics) {
    registry.register(metrics);
  }

  void serve(HttpHandler routes) {
    server.createContext("/", exchange -> handle(exchange, routes));
    server.start();
  }

  int port() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    exchanges.close();
  }

  void sendMetrics(HttpExchange exchange) throws IOException {
    new MetricsHandler(registry).handle(exchange);
  }

  static String routeOf(HttpExchange exchange) {
    return exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
  }

  static void sendReadiness(HttpExchange exchange, @Nullable String problem) throws IOException {
    send(exchange, problem == null ? 200 : 503, TEXT, (problem == null ? "ready" : problem) + "\n");
  }

  static void send(HttpExchange exchange, int status, String type, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  private static void handle(HttpExchange exchange, HttpHandler routes) throws IOException {
    try (exchange) {
      try {
        routes.handle(exchange);
      } catch (CompletionException silent) {
        send(exchange, 503, TEXT, "a loop has not answered in " + ANSWER_SECONDS + " seconds\n");
      }
    }
  }
}
