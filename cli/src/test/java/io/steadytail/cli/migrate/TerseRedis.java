package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.UnaryOperator;

/**
 * A proxy that makes a Redis answer as Kvrocks does: {@code INFO} lacks most figures, and an error
 * about a type begins with other words.
 */
final class TerseRedis {
  private TerseRedis() {}

  static ServerSocket inFrontOf(int redisPort, int port) throws IOException {
    var listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              var server = new Socket(InetAddress.getLoopbackAddress(), redisPort);
              relay(client, server, text -> text);
              relay(server, client, TerseRedis::disguise);
            }
          } catch (IOException _) {
            // The test has closed the listener.
          }
        });
    return listener;
  }

  /** A name keeps its length, so that the reply's framing stays right. */
  private static String disguise(String replies) {
    return replies
        .replaceAll("\n.(?=un_id|db_|axmemory|victed_keys)", "\nX")
        .replace("-WRONGTYPE", "-ERR Invalid argument: WRONGTYPE");
  }

  private static void relay(Socket from, Socket to, UnaryOperator<String> change) {
    Thread.startVirtualThread(
        () -> {
          try (from;
              to) {
            byte[] buffer = new byte[1 << 16];
            for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
              String text = change.apply(new String(buffer, 0, read, ISO_8859_1));
              to.getOutputStream().write(text.getBytes(ISO_8859_1));
            }
          } catch (IOException _) {
            // The other direction has ended.
          }
        });
  }
}
