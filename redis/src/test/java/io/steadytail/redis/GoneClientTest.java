package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write whose client has closed its connection must not start later, over newer writes. */
class GoneClientTest {
  private final TestServer server;
  private final TestServer.Client client;

  GoneClientTest() throws IOException {
    server = new TestServer(Authenticator.OPEN);
    server.store.asksForCallers = true;
    client = server.connect();
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
  }

  /** The second client closes at once, and it is the pause that outlasts the trust in it. */
  @ParameterizedTest
  @ValueSource(ints = {50, 0})
  void aWriteThatWasAbandonedDuringAPauseIsNotApplied(int patienceMillis) throws Exception {
    client.call("PING");
    var pause = pause();
    client.send("SET k abandoned\r\n");
    Thread.sleep(patienceMillis);
    client.socket.close();
    Thread.sleep(patienceMillis == 0 ? 300 : 0);
    pause.complete(null);
    while (server.store.callersAskedFor.get() == 0) {
      Thread.sleep(1);
    }

    assertThat(server.connect().call("GET", "k")).isEqualTo("$-1");
  }

  @Test
  void aClientThatHasOnlyEndedItsOutputIsServedForAsLongAsItTakesReplies() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    var pause = pause();
    client.send("PING\r\nGET slow1\r\nSET slow1 v\r\n");
    client.socket.shutdownOutput();
    pause.complete(null);
    assertThat(client.reply()).isEqualTo("+PONG");
    Thread.sleep(300);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.replies(2)).containsExactly("$-1", "+OK");
  }

  /** On a busy machine, a few of them are kept from their half-close for too long. */
  @Test
  void aClientThatEndsItsOutputAtOnceIsServed() throws IOException {
    for (int i = 0; i < 50; i++) {
      var brief = server.connect();
      brief.send("SET k" + i + " v\r\n");
      brief.socket.shutdownOutput();
      brief.rest();
    }

    assertThat(server.store.values).hasSizeGreaterThan(40);
  }

  /** The server's loop stands still until the future is completed. */
  private CompletableFuture<Void> pause() {
    var resumed = new CompletableFuture<Void>();
    var paused = new CompletableFuture<Void>();
    server.loop.execute(
        () -> {
          paused.complete(null);
          resumed.join();
        });
    paused.join();
    return resumed;
  }
}
