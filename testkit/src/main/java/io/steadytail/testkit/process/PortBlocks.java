package io.steadytail.testkit.process;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Deals blocks of ports that no other test on this machine has, whichever JVM runs it. */
final class PortBlocks {
  /** A block has this many ports for clients, and as many for HTTP. */
  static final int SIZE = 10;

  /** How far above its own port a server listens for HTTP by default. */
  static final int HTTP_OFFSET = 300;

  /** Above the ports that the released clusters' maps fix. */
  private static final int FIRST = 10_300;

  /** Below the benchmark's ports, and those that outgoing connections take. */
  private static final int END = 16_900;

  /** Kept until the JVM ends, since a stopped cluster's ports look free. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private PortBlocks() {}

  /** The first port of a new block. */
  static synchronized int next() {
    for (int stripe = FIRST; stripe < END; stripe += 2 * HTTP_OFFSET) {
      for (int base = stripe; base < stripe + HTTP_OFFSET; base += SIZE) {
        if (claim(base) && areFree(base) && areFree(base + HTTP_OFFSET)) {
          return base;
        }
      }
    }
    throw new IllegalStateException("Every block of ports below " + END + " is taken.");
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

  private static boolean areFree(int first) {
    return IntStream.range(first, first + SIZE).allMatch(PortBlocks::isFree);
  }
}
