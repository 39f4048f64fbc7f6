package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that precede a close are applied, unless the server stands still while they wait. */
class ClosedClientTest {
  private static final String STOOD_STILL =
      "-REFUSED not applied: this server stood still while the command waited";

  enum Ending {
    CLOSE,
    HALF_CLOSE,
    RESET
  }

  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withMap();
  private final Client client = server.connect();

  ClosedClientTest() throws IOException {
    server.store.asksForCallers = true;
    client.call("PING");
  }

  /** The first reply draws a reset, long before the last write has begun. */
  @ParameterizedTest
  @EnumSource
  void everyWriteOfAClientThatDoesNotWaitIsApplied(Ending ending) throws Exception {
    server.standStill(
        0,
        () -> {
          client.send("SELECT 0\r\nGET k0\r\n" + sets("k", 1000) + "INCR n\r\n".repeat(100));
          server.awaitUnread();
          end(client, ending);
          server.awaitClose();
        });

    awaitNoConnection();
    assertThat(server.store.values).hasSize(1001);
    assertThat(server.store.values.get("n")).asString().isEqualTo("100");
  }

  @ParameterizedTest
  @EnumSource
  void soIsTheOnlyWriteOfANewConnection(Ending ending) throws Exception {
    for (int i = 0; i < 100; i++) {
      Client brief = server.connect();
      brief.send("SET k" + i + " v NX\r\n");
      end(brief, ending);
    }

    eventually(() -> assertThat(server.store.values).hasSize(100));
  }

  @ParameterizedTest
  @EnumSource
  void writesThatAreMerelySlowAreNotCancelled(Ending ending) throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send(sets("slow", 100));
    eventually(() -> assertThat(server.store.started).hasPositiveValue());
    end(client, ending);
    server.awaitClose();
    server.runFor(60_000);
    server.onLoop(() -> server.store.hold(false));

    awaitNoConnection();
    assertThat(server.store.values).hasSize(100);
  }

  @Test
  void norAreThoseBehindRepliesThatTheClientIsSlowToRead() throws Exception {
    Client slow = server.connectWithSmallBuffers();
    slow.call("SET", "blob", "v".repeat(1 << 20));
    slow.send("GET blob\r\n".repeat(40) + "SET blob last\r\n");
    slow.reply();
    server.standStill(1000, () -> {});
    server.runFor(100);
    assertThat(server.connect().call("PING")).isEqualTo("+PONG");
    server.runFor(60_000);

    assertThat(slow.replies(40).getLast()).isEqualTo("+OK");
  }

  @ParameterizedTest
  @CsvSource({"CLOSE,250,3", "CLOSE,251,0", "HALF_CLOSE,251,0", "RESET,250,3", "RESET,251,0"})
  void aStandstillCancelsTheWritesOfAClientThatHasClosed(Ending ending, int millis, int applied)
      throws Exception {
    server.standStill(
        millis,
        () -> {
          client.send("SET a 1\r\nINCR b\r\nMULTI\r\nINCR c\r\nEXEC\r\n");
          server.awaitUnread();
          end(client, ending);
          server.awaitClose();
        });

    awaitNoConnection();
    assertThat(server.store.values).hasSize(applied);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MSET", "DEL", "FLUSHDB"})
  void evenInTheMiddleOfALongCommand(String name) throws Exception {
    List<String> keys = IntStream.range(0, 5000).mapToObj(i -> "slow" + i).toList();
    keys.forEach(key -> server.store.values.put(key, new byte[0]));
    String words =
        switch (name) {
          case "MSET" -> String.join(" v ", keys) + " v";
          case "DEL" -> String.join(" ", keys);
          default -> "SYNC";
        };
    server.onLoop(() -> server.store.hold(true));
    client.send(Client.framed((name + " " + words).split(" ")));
    eventually(() -> assertThat(server.store.started).hasValueGreaterThan(100));
    client.socket.close();
    server.standStill(251, server::awaitClose);
    server.onLoop(() -> server.store.hold(false));

    awaitNoConnection();
    assertThat(server.store.values.values()).hasSize(5000).allMatch(old -> old.length == 0);
  }

  @Test
  void aClientThatWaitsOutTwoSecondsIsServed() throws Exception {
    server.standStill(2000, () -> send("SET k v\r\n"));

    assertThat(client.reply()).isEqualTo("+OK");
    server.runFor(10_000);
    assertThat(client.call("SET", "k", "w")).isEqualTo("+OK");
  }

  @Test
  void afterALongerStandstillItsWritesAreRefusedButNotTheNext() throws Exception {
    server.standStill(2001, () -> send("SET k v\r\nINCR n\r\nDEL k\r\n"));

    assertThat(client.replies(3)).containsOnly(STOOD_STILL);
    assertThat(server.store.values).isEmpty();
    server.runFor(100);
    assertThat(client.call("SET", "k", "new")).isEqualTo("+OK");
  }

  @Test
  void soAreThoseThatWaitedWhileTheMachineWasSuspended() throws Exception {
    server.suspend(2001, () -> send("SET k v\r\n"));

    assertThat(client.reply()).isEqualTo(STOOD_STILL);
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aClientThatWasOnlyReadingLosesNothing() throws Exception {
    server.standStill(60_000, () -> send("GET k\r\n"));

    assertThat(client.reply()).isEqualTo("$-1");
    server.runFor(100);
    assertThat(client.call("SET", "k", "v")).isEqualTo("+OK");
  }

  @Test
  void aConnectionWithMuchOldInputIsAnsweredAndEnds() throws Exception {
    server.standStill(2001, () -> send(setsOfAKilobyte(20)));

    assertThat(client.rest().lines()).hasSize(20).containsOnly(STOOD_STILL);
  }

  /** Its client's kernel may hold more, which would pass for new. */
  @Test
  void littleOldInputIsMuchForASmallSocket() throws Exception {
    Client cramped = server.connectWithBuffersOf(1024);
    cramped.call("PING");
    server.standStill(
        2001,
        () -> {
          cramped.send(setsOfAKilobyte(1));
          server.awaitUnread();
        });
    assertThat(cramped.reply()).isEqualTo(STOOD_STILL);
    server.runFor(100);

    cramped.send("SET held back\r\nQUIT\r\n");
    assertThat(cramped.rest()).isEmpty();
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void writesThatOutliveAResetAreCancelledByALaterStandstill() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send(sets("slow", 100));
    eventually(() -> assertThat(server.store.started).hasPositiveValue());
    end(client, Ending.RESET);
    server.awaitClose();
    server.runFor(1000);
    server.standStill(251, () -> {});
    server.onLoop(() -> server.store.hold(false));

    awaitNoConnection();
    assertThat(server.store.values).isEmpty();
  }

  /** Its close waits in its own kernel, with the commands that the server's has no room for. */
  @Test
  void soAreThoseOfAPipelineThatIsLongerThanTheSockets() throws Exception {
    Client eager = server.connectWithSmallBuffers();
    eager.call("PING");
    String batch = setsOfAKilobyte(10_000);
    server.standStill(
        2001,
        () -> {
          Thread.ofPlatform().daemon().start(() -> sendAndClose(eager, batch));
          server.awaitUnread();
        });

    eventually(() -> assertThat(server.onLoop(server.front::connections)).isOne());
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void soIsThatOfAConnectionWhichWasMadeDuringTheStandstill() throws Exception {
    List<Client> late = new ArrayList<>();
    server.standStill(
        2001,
        () -> {
          late.add(server.connect());
          late.getFirst().send("SET k v\r\n");
        });

    assertThat(late.getFirst().reply()).isEqualTo(STOOD_STILL);
  }

  /** The client's close returns at once, and its kernel keeps the FIN behind the commands. */
  @ParameterizedTest
  @CsvSource({"'',0", "DEL old,0", "PING,0", "SET a 1 NX,0", "MSET a 1 b 1,0"})
  void aCloseThatIsQueuedBehindItsPipelineCountsToo(String first, int applied) throws Exception {
    Client eager = server.connectWithSmallBuffers();
    eager.call("PING");
    server.standStill(251, () -> closeBehindAPipeline(eager, first));

    eventually(() -> assertThat(server.onLoop(server.front::connections)).isOne());
    assertThat(server.store.values).hasSize(applied);
  }

  @Test
  void alsoOnAConnectionThatWasMadeDuringTheStandstill() throws Exception {
    server.standStill(251, () -> closeBehindAPipeline(server.connect(), ""));

    eventually(() -> assertThat(server.accepted()).isEqualTo(2));
    eventually(() -> assertThat(server.onLoop(server.front::connections)).isOne());
    assertThat(server.store.values).isEmpty();
  }

  /** As {@code nc -N} does. Its FIN is queued likewise, but it acknowledges replies. */
  @ParameterizedTest
  @ValueSource(strings = {"SET a 1", "DEL a", "INCR a", "GET a"})
  void aLoaderThatHasOnlyEndedItsOutputHasAtMostItsFirstWriteRefused(String first)
      throws Exception {
    Client loader = server.connectWithSmallBuffers();
    loader.call("SET", "a", "7");
    server.standStill(
        1900,
        () -> {
          queueAPipeline(loader, first);
          loader.socket.shutdownOutput();
        });

    assertThat(loader.reply()).isEqualTo(first.startsWith("GET") ? "7" : STOOD_STILL);
    assertThat(loader.rest().lines()).hasSize(400).containsOnly("+OK");
    assertThat(server.store.values).hasSize(401);
    assertThat(client.call("GET", "a")).as("the refused write was not applied").isEqualTo("7");
  }

  /** PHP's clients take a reply that begins with a plus for success, however it goes on. */
  @Test
  void aWriteThatFailsAfterAStandstillGetsAWholeError() throws Exception {
    server.store.failures.put("k", Failure.REFUSED);
    server.standStill(500, () -> send("SET first " + "v".repeat(50_000) + "\r\nSET k v\r\n"));

    assertThat(client.replies(2)).containsExactly(STOOD_STILL, "-REFUSED not applied: injected");
    assertThat(server.store.values).isEmpty();
    assertThat(client.call("PING")).isEqualTo("+PONG");
  }

  @Test
  void aPooledConnectionThatWasUnusedAtAStandstillLosesNothing() throws Exception {
    Client pooled = server.connect();
    server.standStill(60_000, () -> {});
    server.runFor(1500);
    Thread.sleep(2100); // Its age is measured in real time.

    assertThat(pooled.call("SET", "k", "v")).isEqualTo("+OK");
  }

  @Test
  void aWriteHasOnlyWhatAStandstillHasLeftOfTheTwoSeconds() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    server.standStill(1500, () -> send("SET slow v\r\n"));
    eventually(() -> assertThat(server.store.started).hasPositiveValue());
    server.runFor(600);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.reply()).isEqualTo(STOOD_STILL);
  }

  @Test
  void aConnectionThatWasIdleLosesNothing() throws Exception {
    server.standStill(60_000, () -> {});
    server.runFor(100);

    assertThat(client.call("SET", "k", "v")).isEqualTo("+OK");
  }

  @Test
  void aClientThatWaitsOutACutIsServed() throws Exception {
    server.cut(true);
    client.send("SET k v\r\nINCR n\r\n");
    server.runFor(5000);
    server.cut(false);

    assertThat(client.replies(2)).containsExactly("+OK", ":1");
  }

  /** Together they send more than a loop may hold. */
  @Test
  void clientsThatWaitOutAStandstillWithLongPipelinesAreServed() throws Exception {
    // A starved machine is slow enough for a refusal.
    server.loop.execute(() -> server.front.setPatience(Duration.ofHours(1)));
    String batch = setsOfAKilobyte(18_000);
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      clients.add(server.connect());
      clients.getLast().call("PING");
    }
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<List<String>>> replies = new ArrayList<>();
      server.standStill(
          300,
          () -> {
            for (Client each : clients) {
              replies.add(
                  threads.submit(
                      () -> {
                        each.send(batch);
                        return each.replies(18_000);
                      }));
            }
            server.awaitUnread();
          });

      for (var each : replies) {
        List<String> all = each.get();
        assertThat(all.getFirst()).as("it may have to probe for a close").isIn("+OK", STOOD_STILL);
        assertThat(Set.copyOf(all.subList(1, all.size()))).containsOnly("+OK");
      }
    }
  }

  private void send(String commands) throws Exception {
    client.send(commands);
    server.awaitUnread();
  }

  private static void closeBehindAPipeline(Client sender, String first) throws IOException {
    queueAPipeline(sender, first);
    sender.socket.close();
  }

  /** It is more than the server's socket takes, and less than both take. */
  private static void queueAPipeline(Client sender, String first) throws IOException {
    sender.socket.setSendBufferSize(1 << 20);
    sender.send((first.isEmpty() ? "" : first + "\r\n") + setsOfAKilobyte(400));
  }

  private static void sendAndClose(Client sender, String commands) {
    try (var _ = sender.socket) {
      sender.send(commands);
    } catch (IOException _) {
      // The server may end the connection first.
    }
  }

  private static void end(Client leaver, Ending ending) throws IOException {
    if (ending == Ending.HALF_CLOSE) {
      leaver.socket.shutdownOutput();
    } else {
      leaver.socket.setSoLinger(ending == Ending.RESET, 0);
      leaver.socket.close();
    }
  }

  private static String sets(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "SET " + prefix + i + " v\r\n")
        .collect(joining());
  }

  private static String setsOfAKilobyte(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Client.framed("SET", "k" + i, "v".repeat(1000)))
        .collect(joining());
  }

  /** It has also given back all that it held. */
  private void awaitNoConnection() throws Exception {
    eventually(
        () ->
            assertThat(
                    server.onLoop(
                        () ->
                            server.front.connections()
                                + server.store.running()
                                + server.front.workBytes()
                                + server.front.heldBytes()))
                .isZero());
  }
}
