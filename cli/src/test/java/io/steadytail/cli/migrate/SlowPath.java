package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A path to Redis that holds up the first connection to send a certain word, from that packet on.
 */
final class SlowPath implements AutoCloseable {
  private final ServerSocket listener;
  private final String word;
  private final AtomicBoolean isSpent = new AtomicBoolean();
  private final CompletableFuture<Socket> held = new CompletableFuture<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final CompletableFuture<Boolean> delivered = new CompletableFuture<>();

  SlowPath(int port, int redisPort, String word) throws IOException {
    this.word = word;
    listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              var server = new Socket(InetAddress.getLoopbackAddress(), redisPort);
              Thread.startVirtualThread(() -> relay(client, server));
            }
          } catch (IOException _) {
            // The test has closed the listener.
          }
        });
  }

  void awaitHeld() {
    held.join();
  }

  /** The sender sees its connection drop, and Redis does not. */
  void dropSender() throws IOException {
    held.join().close();
  }

  /** No new connection gets through. */
  void cut() throws IOException {
    listener.close();
  }

  /** Returns once Redis has hung up, and so has run all that it ever will of what was held. */
  void deliver() {
    released.complete(true);
    delivered.join();
  }

  @Override
  public void close() throws IOException {
    released.complete(true);
    listener.close();
  }

  private void relay(Socket client, Socket server) {
    var answered = new CompletableFuture<Boolean>();
    Thread.startVirtualThread(
        () -> {
          answer(server, client);
          answered.complete(true);
        });
    try {
      byte[] buffer = new byte[1 << 16];
      for (int read; (read = client.getInputStream().read(buffer)) > 0; ) {
        if (new String(buffer, 0, read, ISO_8859_1).contains(word) && !isSpent.getAndSet(true)) {
          held.complete(client);
          released.join();
          var _ = answered.thenAccept(delivered::complete);
          server.getOutputStream().write(buffer, 0, read);
          break;
        }
        server.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException _) {
      // One side has gone.
    }
    try {
      server.shutdownOutput();
    } catch (IOException _) {
      // Redis hung up first.
    }
  }

  private static void answer(Socket server, Socket client) {
    try (server;
        client) {
      try {
        server.getInputStream().transferTo(client.getOutputStream());
      } catch (IOException _) {
        server.getInputStream().transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException _) {
      // Redis has hung up.
    }
  }
}
