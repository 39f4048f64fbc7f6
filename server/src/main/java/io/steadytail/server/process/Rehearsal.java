package io.steadytail.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Gets the hot paths compiled before a node meets real traffic, by loading a throwaway cluster
 * inside its process. It uses the real sockets and files, since code that was compiled for other
 * classes would be thrown away at the first real request.
 */
public final class Rehearsal {
  private static final int IN_FLIGHT = 16;
  private static final int KEYS = 2000;

  private Rehearsal() {}

  public static void run(Path folder, Duration length, Consumer<Throwable> onFatal)
      throws IOException, InterruptedException {
    delete(folder);
    List<Integer> ports = List.of(freePort(), freePort(), freePort());
    String[] seeds = ports.stream().map(port -> "127.0.0.1:" + port).toArray(String[]::new);
    var nodes = new ArrayList<NodeProcess>();
    for (int port : ports) {
      String config =
          "name=n%d\ndata=%1$d\nport=%1$d\nhttp-port=%d\nseeds=%s\nshards=1\ncache=1M\npartitions=8"
              .formatted(port, freePort(), String.join(",", seeds));
      nodes.add(
          new NodeProcess(NodeConfig.parse(config, folder.resolve("-")), nodes.isEmpty(), onFatal));
    }
    try (var client = SteadytailClient.connect(ClientSettings.of(seeds).withLoops(1))) {
      load(client, length);
    }
    for (NodeProcess node : nodes) {
      node.stop();
      node.endLoops();
    }
    delete(folder);
  }

  private static void load(SteadytailClient client, Duration length) throws InterruptedException {
    var slots = new Semaphore(IN_FLIGHT);
    byte[] value = new byte[1024];
    long end = System.nanoTime() + length.toNanos();
    for (int i = 0; System.nanoTime() - end < 0; i++) {
      slots.acquire();
      byte[] key = ("key" + i % (KEYS + 3)).getBytes(US_ASCII);
      var done = i % 6 == 0 ? client.putAsync(key, value) : client.getAsync(key);
      var _ = done.whenComplete((_, _) -> slots.release());
    }
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (var files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
