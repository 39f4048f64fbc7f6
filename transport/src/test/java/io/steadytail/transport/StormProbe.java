package io.steadytail.transport;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Measures how a node takes a crowd that connects all at once under TLS. Start {@code node FOLDER
 * PORT SECONDS}, and then any number of {@code clients FOLDER PORT SECONDS COUNT}.
 */
final class StormProbe {
  private StormProbe() {}

  public static void main(String[] arguments) throws Exception {
    Path dir = Path.of(arguments[1]);
    int port = Integer.parseInt(arguments[2]);
    int seconds = Integer.parseInt(arguments[3]);
    if (arguments[0].equals("node")) {
      serve(dir, port, seconds);
    } else {
      connect(dir, port, seconds, Integer.parseInt(arguments[4]));
    }
  }

  private static void serve(Path dir, int port, int seconds) throws Exception {
    NettyNetwork shard = network(new NettyLoop("shard", Throwable::printStackTrace), null);
    shard.listen(Link::send);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    Tls tls = SelfSigned.node(dir);
    var listener =
        Listener.open(
            address,
            tls,
            Authenticator.OPEN,
            Map.of(0, shard),
            List.of(),
            24_000,
            Throwable::printStackTrace);
    for (int second = 5; second <= seconds; second += 5) {
      Thread.sleep(5_000);
      System.out.printf(
          "node, %d s: %d connections, %d ms of CPU, %d MiB of heap%n",
          second,
          listener.connections(),
          ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis(),
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    }
  }

  private static void connect(Path dir, int port, int seconds, int count) throws Exception {
    var loop = new NettyLoop("clients", Throwable::printStackTrace);
    Tls tls = Tls.trusting(dir.resolve("node.pem"));
    var to = new Endpoint("127.0.0.1", port, 0);
    Stream<Link> dialling = Stream.generate(() -> network(loop, tls).connect(to, (_, _) -> {}));
    List<Link> links = Rig.on(loop, () -> dialling.limit(count).toList());
    for (int second = 5; second <= seconds; second += 5) {
      Thread.sleep(5_000);
      long up = Rig.on(loop, () -> links.stream().filter(Link::isUp).count());
      System.out.printf("clients, %d s: %d of %d are connected%n", second, up, count);
    }
  }

  private static NettyNetwork network(NettyLoop loop, Tls tls) {
    return new NettyNetwork(loop, List.of(Note.CODEC), ClusterId.unknown(), new Access(tls, null));
  }
}
