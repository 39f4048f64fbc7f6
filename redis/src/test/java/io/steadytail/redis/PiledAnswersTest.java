package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.redis.TestServer.Client;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** See journal/bugs/heap-passes-its-allowance.md. */
class PiledAnswersTest {
  private static final int CLIENTS = 70;

  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);

  PiledAnswersTest() throws IOException {}

  /** An open bug. */
  @Test
  void clientsWhoseEchoesPileUpBehindASlowKeyStayOpen() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    String echoes = Client.framed("ECHO", "e".repeat(3500)).repeat(450);
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      crowd.add(server.connect());
      crowd.getLast().send("GET slow\r\n");
    }
    eventually(() -> assertThat(server.store.started).hasValue(CLIENTS));
    for (int i = 0; i < CLIENTS; i++) {
      try {
        crowd.get(i).send(echoes + "SET last" + i + " v\r\n");
      } catch (SocketException _) {
        // It has been closed, and is counted below.
      }
    }
    eventually(
        () -> assertThat(open() < CLIENTS || server.store.values.size() == CLIENTS).isTrue());
    int open = open();
    assertThat(open).isGreaterThan(CLIENTS / 2);
    KnownBug.expectFailure("are open", () -> assertThat(open).as("are open").isEqualTo(CLIENTS));
  }

  private int open() {
    return server.onLoop(server.front::connections);
  }
}
