package io.steadytail.server.observe;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AbandonedRequestsTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final CompletableFuture<Void> unstuck = new CompletableFuture<>();
  private final AtomicInteger scrapes = new AtomicInteger();

  @Test
  void theyLeaveLittleWorkBehindAndKeepNobodyOut() throws IOException {
    try (var port = new HttpPort(new InetSocketAddress(HERE, 0), this::route)) {
      port.serve();
      try (Socket patient = ask(port, "/verdict")) {
        for (int i = 0; i < 1000; i++) {
          ask(port, "/metrics?try=" + i).close();
          if (i % 10 == 9) {
            assertThat(answerTo(ask(port, "/health"))).startsWith("HTTP/1.1 200");
          }
        }
        assertThat(scrapes).hasValueLessThan(10);

        unstuck.complete(null);

        assertThat(answerTo(patient)).startsWith("HTTP/1.1 200");
        assertThat(answerTo(ask(port, "/metrics"))).startsWith("HTTP/1.1 200");
        assertThat(scrapes).hasValueLessThan(HttpConnections.MAX_OPEN);
      }
    } finally {
      unstuck.complete(null);
    }
  }

  private void route(Exchange exchange) {
    if (exchange.route().equals("GET /metrics")) {
      scrapes.incrementAndGet();
    }
    if (!exchange.route().equals("GET /health")) {
      unstuck.join();
    }
    exchange.send(200, Exchange.TEXT, "ok\n");
  }

  private static Socket ask(HttpPort port, String path) throws IOException {
    var socket = new Socket(HERE, port.port());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static String answerTo(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }
}
