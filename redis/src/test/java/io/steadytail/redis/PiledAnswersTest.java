package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/heap-passes-its-allowance.md. */
class PiledAnswersTest {
  private static final int CLIENTS = 70;
  private static final int ECHOES = 450;
  private static final String TEXT = "e".repeat(3500);

  @AutoClose("shutdown")
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();

  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withNodes(3);

  PiledAnswersTest() throws IOException {}

  @Test
  void clientsWhoseEchoesPileUpBehindASlowKeyStayOpen() throws Exception {
    List<Client> crowd = pileUpEchoesAnd("");
    long served = 0;
    server.onLoop(() -> server.store.hold(false));
    for (Client each : crowd) {
      each.reply();
      List<String> echoes = each.replies(ECHOES);
      assertThat(echoes).allMatch(echo -> echo.equals(TEXT) || echo.startsWith("-REFUSED"));
      assertThat(each.reply()).isEqualTo("+OK");
      served += echoes.stream().filter(TEXT::equals).count();
    }
    assertThat(served * TEXT.length())
        .as("a fair part of the 48 MiB that may pile up")
        .isGreaterThan(16 << 20);
  }

  @Test
  void echoesThatHaveRoomAreAllServed() throws Exception {
    Client client = server.connect();
    client.send("GET k\r\n" + "ECHO hello\r\n".repeat(20_000));

    client.reply();
    assertThat(client.replies(20_000)).containsOnly("hello");
  }

  @ParameterizedTest
  @CsvSource({
    "HELLO 2,true",
    "CLUSTER SLOTS,true",
    "CONFIG GET *,true",
    "COMMAND INFO get,true",
    "HELLO 2 SETNAME other,false"
  })
  void otherAnswersJoinThePileOnlyIfTheyTellOfAChange(String command, boolean refused)
      throws Exception {
    server.loop.execute(() -> server.front.setPatience(Duration.ofMillis(1)));
    List<Client> crowd = pileUpEchoesAnd(command + "\r\n");
    server.onLoop(() -> server.store.hold(false));

    List<String> replies = new ArrayList<>();
    for (Client each : crowd) {
      replies.add(each.replies(ECHOES + 2).getLast());
    }
    assertThat(replies.stream().anyMatch(reply -> reply.startsWith("-REFUSED"))).isEqualTo(refused);
  }

  private List<Client> pileUpEchoesAnd(String more) throws Exception {
    server.onLoop(() -> server.store.hold(true));
    String echoes = Client.framed("ECHO", TEXT).repeat(ECHOES);
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      crowd.add(server.connect());
      crowd.getLast().send("GET slow\r\n");
    }
    eventually(() -> assertThat(server.store.started).hasValue(CLIENTS));
    for (Client each : crowd) {
      var _ =
          senders.submit(
              () -> {
                each.send(echoes + more + "CLIENT SETNAME last\r\n");
                return true;
              });
    }
    // One may overdraw, and then waits until its replies have left.
    Client watcher = server.connect();
    eventually(
        () ->
            assertThat(watcher.call("CLIENT", "LIST").split("name=last", -1))
                .hasSizeGreaterThanOrEqualTo(CLIENTS));

    return crowd;
  }
}
