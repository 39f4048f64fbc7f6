package io.steadytail.server.observe;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.latency.Latencies;
import io.steadytail.scheduler.Scheduler;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.node.NodeReport;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnfinishedRequestsTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final List<Socket> sockets = new ArrayList<>();

  @Test
  void healthIsAnsweredAndFewConnectionsAreHeldHoweverManyAreLeftUnfinished() throws IOException {
    var stats = new Scheduler(SchedulerSettings.defaults()).stats();
    var report = new NodeReport(1, "n0", null, stats, List.of(), false, 0);
    try (var observer =
        new Observer(
            new InetSocketAddress(HERE, 0),
            done -> done.accept(report),
            () -> new History.Reading(Latencies.NONE, null),
            null,
            null,
            null)) {
      for (int i = 0; i < HttpConnections.MAX_OPEN; i++) {
        send(observer, "GET /health HTTP/1.1\r\nHost: n");
        send(observer, "POST /nothing HTTP/1.1\r\nContent-Length: 100\r\n\r\nhalf");
        send(observer, "");
      }

      Socket probe = send(observer, "GET /health HTTP/1.1\r\nConnection: close\r\n\r\n");

      assertThat(new String(probe.getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 200")
          .endsWith("n0 is running\n");
      assertThat(sockets.stream().filter(UnfinishedRequestsTest::isHeldOpen))
          .hasSizeLessThanOrEqualTo(HttpConnections.MAX_OPEN);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static boolean isHeldOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException failure) {
      return failure instanceof SocketTimeoutException;
    }
  }

  private Socket send(Observer observer, String text) throws IOException {
    Socket socket = new Socket(HERE, observer.port());
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }
}
