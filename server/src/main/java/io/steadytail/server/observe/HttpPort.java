package io.steadytail.server.observe;

import static io.steadytail.server.observe.Exchange.TEXT;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.exporter.common.PrometheusScrapeHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the HTTP ports of a node and a gateway have in common. */
final class HttpPort implements AutoCloseable {
  /** A handler waits this long for a loop, and then throws {@link CompletionException}. */
  static final long ANSWER_SECONDS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);

  /** Answers a request. It may block. */
  interface Routes {
    void handle(Exchange exchange) throws IOException;
  }

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().name("http-port").daemon().factory(), NioIoHandler.newFactory());
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final PrometheusScrapeHandler scrapes = new PrometheusScrapeHandler(registry);
  private final Channel server;

  /** Connections wait until {@link #serve}. */
  HttpPort(InetSocketAddress address, Routes routes) throws IOException {
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(new HttpConnections(request -> answer(request, routes)))
            .bind(address)
            .awaitUninterruptibly();
    server = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on HTTP port " + address.getPort() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }

  void export(MultiCollector metrics) {
    registry.register(metrics);
  }

  /** Repeats a short task until the port closes. */
  void every(Duration period, Runnable task) {
    var _ =
        loop.scheduleAtFixedRate(task, period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
  }

  void serve() {
    server.config().setAutoRead(true);
  }

  int port() {
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  void sendMetrics(Exchange exchange) throws IOException {
    scrapes.handleRequest(exchange);
  }

  static void sendReadiness(Exchange exchange, @Nullable String problem) {
    exchange.send(problem == null ? 200 : 503, TEXT, (problem == null ? "ready" : problem) + "\n");
  }

  private static FullHttpResponse answer(HttpRequest request, Routes routes) {
    var exchange = new Exchange(request);
    try {
      routes.handle(exchange);
    } catch (CompletionException silent) {
      exchange.send(503, TEXT, "a loop has not answered in " + ANSWER_SECONDS + " seconds\n");
    } catch (IOException | RuntimeException failure) {
      // Anybody may send a request, so none may end the process or fill its log.
      LOG.debug("Can't answer an HTTP request", failure);
      exchange.send(500, TEXT, failure + "\n");
    }
    return exchange.answer();
  }
}
