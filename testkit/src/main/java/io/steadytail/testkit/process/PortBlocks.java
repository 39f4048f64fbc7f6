package io.steadytail.testkit.process;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals blocks of ports that no other test in this network has, whichever JVM runs it. A block
 * includes the ports that its servers derive from their own, for shards and for HTTP.
 */
final class PortBlocks {
  /** A block has room for this many servers. */
  static final int SERVERS = 10;

  /** A server may have this many shards with ports of their own, {@link #SERVERS} apart. */
  static final int SHARDS = 2;

  /** How far above its own port a server listens for HTTP by default. */
  static final int HTTP_OFFSET = 300;

  /** Above the ports that the oldest released clusters' maps fix, with theirs for HTTP. */
  private static final int FIRST = 11_400;

  /** Below those of the later released clusters, and those that outgoing connections take. */
  private static final int END = 27_600;

  private static final int WIDTH = SERVERS * (1 + SHARDS);

  /** Kept until the JVM ends, since a stopped cluster's ports look free. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private PortBlocks() {}

  /** The first port of a new block. */
  static synchronized int next() {
    return all()
        .filter(PortBlocks::claim)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("Every block of ports is taken."));
  }

  /** The first port of each block. Stripes of blocks alternate with their ports for HTTP. */
  static IntStream all() {
    return IntStream.iterate(FIRST, base -> base < END, base -> base + WIDTH)
        .filter(base -> (base - FIRST) / HTTP_OFFSET % 2 == 0);
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** No server uses UDP at its port for HTTP, so holding that tells other JVMs and harms none. */
  private static boolean claim(int base) {
    try {
      return CLAIMS.add(new DatagramSocket(base + HTTP_OFFSET, InetAddress.getLoopbackAddress()));
    } catch (SocketException _) {
      return false;
    }
  }
}
