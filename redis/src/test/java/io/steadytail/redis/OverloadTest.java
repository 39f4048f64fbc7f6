package io.steadytail.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OverloadTest {
  private static final String VALUE = "v".repeat(1000);

  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final Client client = server.connect();

  OverloadTest() throws IOException {}

  @Test
  void aSpikeIsRefusedAndWhatHadStartedIsServedWithoutRunningTwice() throws Exception {
    client.call("SET", "slow", VALUE);
    List<Client> crowd = flood(100, "GET slow\r\n".repeat(500));
    awaitRefusal("GET quick");
    int before = server.store.started.get();

    int started = server.onLoop(() -> server.store.hold(false));
    assertThat(started).isBetween(4000, 4200);
    List<String> replies = new ArrayList<>();
    for (Client each : crowd) {
      replies.addAll(each.replies(500));
    }
    assertThat(replies).allMatch(r -> r.equals(VALUE) || r.startsWith("-REFUSED not applied"));
    assertThat(replies.stream().filter(VALUE::equals).count())
        .as("reads that were answered")
        .isEqualTo(started + server.store.started.get() - before);
    assertThat(crowd.getFirst().pipeline("GET slow", "GET slow")).containsOnly(VALUE);
    assertThat(server.onLoop(server.front::workBytes)).isZero();
  }

  @Test
  void theNodeIsToldToShedOtherWorkBeforeACommandIsRefused() throws Exception {
    client.call("GET", "quick");
    assertThat(server.fullReports).hasValue(0);

    flood(100, "GET slow\r\n".repeat(500));
    awaitRefusal("GET quick");
    assertThat(server.fullReports).hasPositiveValue();
  }

  @Test
  void scansThatWaitedBehindOtherCommandsDoNotAllStartAtOnce() throws Exception {
    server.store.holdsScans = true;
    List<Client> crowd = flood(200, "GET slow\r\nSCAN 0 COUNT 1000\r\n");
    while (server.onLoop(server.store::running) < crowd.size()) {
      Thread.sleep(5);
    }
    server.onLoop(() -> server.store.hold(true));
    for (Client each : crowd) {
      each.reply();
    }
    awaitRefusal("GET quick");

    assertThat(server.onLoop(() -> server.store.hold(false))).isBetween(16, 34);
    for (Client each : crowd) {
      assertThat(each.reply()).matches("(?s)\\[0, .*|-REFUSED not applied.*");
    }
  }

  /** The test's store gives a whole partition as one page, as a real one does a hash. */
  @Test
  void aFlushDeletesAnOversizePageAFewKeysAtATime() throws Exception {
    for (int i = 0; i < 2000; i++) {
      server.store.values.put("{one}" + i, new byte[1]);
    }
    assertThat(server.withMap().connect().call("FLUSHDB")).isEqualTo("+OK");

    assertThat(server.store.mostAtOnce.get()).as("deletes at once").isLessThan(1000);
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aFlushThatLeftAKeyOfALaterSliceSaysSo() throws Exception {
    for (int i = 1000; i < 3000; i++) {
      server.store.values.put("{one}" + i, new byte[1]);
    }
    server.store.failures.put("{one}2500", Failure.REFUSED);

    assertThat(server.withMap().connect().call("FLUSHDB")).startsWith("-UNCERTAIN only some keys");
    assertThat(server.store.values).containsKey("{one}2500").doesNotContainKey("{one}2499");
  }

  @Test
  void aClientWithOneCommandAtATimePassesThePipelines() throws Exception {
    flood(20, "GET slow\r\n".repeat(500));
    awaitRefusal("GET quick");
    assertThat(client.call("SET", "k", "1")).isEqualTo("+OK");
    assertThat(client.call("GET", "k")).isEqualTo("1");
  }

  @Test
  void writesThatWaitForSlowDisksLeaveRoomForReads() throws Exception {
    flood(200, lines(500, i -> "SET slow" + i + " v"));
    awaitRefusal("SET other v");
    client.send("GET k\r\n".repeat(500));
    assertThat(client.replies(500)).containsOnly("$-1");
  }

  @Test
  void aRefusedWriteIsNotAppliedAndATransactionStaysOpen() throws Exception {
    flood(20, "GET slow\r\n".repeat(500));
    awaitRefusal("GET quick");
    assertThat(client.pipeline("GET a", "SET b 1", "PING", "MULTI"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("$-1", "-REFUSED", "+PONG", "+OK");
    server.onLoop(() -> server.store.hold(false));
    assertThat(client.call("SET", "c", "1")).isEqualTo("+QUEUED");
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void djangosIncrementNeverFailsWithAnErrorThatItWouldAnswerByReadingAndWriting()
      throws Exception {
    String increment = "EVAL \"return redis.call('INCRBY', KEYS[1], ARGV[1])\" 1 %s 1";
    client.call("SET", "text", "v");
    server.store.writeFailures.put("a", Failure.REFUSED);
    server.store.writeFailures.put("b", Failure.UNCERTAIN);
    assertThat(
            client.pipeline(
                increment.formatted("a"), increment.formatted("b"), increment.formatted("text")))
        .satisfiesExactly(
            refused -> assertThat(refused).startsWith("-LOADING REFUSED"),
            // With no type, or redis-py would send it again.
            uncertain -> assertThat(uncertain).startsWith("UNCERTAIN"),
            text -> assertThat(text).startsWith("-ERR value is not an integer"));

    flood(20, "GET slow\r\n".repeat(500));
    awaitRefusal("GET quick");
    assertThat(client.pipeline("GET quick", increment.formatted("c")).getLast())
        .startsWith("-LOADING REFUSED not applied: this server");
  }

  /** The first reply is held up, so all the others pile up behind it. */
  @Test
  void clientsWhoseTransactionsAreRefusedStayOpenAndHearEveryReply() throws Exception {
    String rounds = lines(1500, i -> "MULTI\nINCR slow" + i + "\nEXEC\nECHO " + i);
    List<Client> crowd = flood(150, "GET slow\r\n" + rounds);
    awaitRefusal("DEL other");
    assertThat(server.onLoop(server.front::heldBytes)).isLessThan(48 << 20);

    server.onLoop(() -> server.store.hold(false));
    int applied = 0;
    for (Client each : crowd) {
      each.reply();
      for (int i = 0; i < 1500; i++) {
        List<String> replies = each.replies(4);
        applied += replies.remove(2).startsWith("-REFUSED") ? 0 : 1;
        assertThat(replies).isEqualTo(List.of("+OK", "+QUEUED", Integer.toString(i)));
      }
    }
    assertThat(
            server.store.values.values().stream()
                .map(String::new)
                .mapToInt(Integer::parseInt)
                .sum())
        .isEqualTo(applied);
  }

  @Test
  void clientsThatVanishGiveBackTheirRoom() throws Exception {
    List<Client> crowd = flood(20, lines(250, i -> "SET slow" + i % 10 + " v\r\nGET slow" + i));
    awaitRefusal("GET quick");
    for (Client each : crowd) {
      each.socket.setSoLinger(true, 0);
      each.socket.close();
    }
    server.onLoop(() -> server.store.hold(false));
    while (server.onLoop(() -> server.front.workBytes() + server.front.heldBytes()) > 0) {
      Thread.sleep(5);
    }
    assertThat(client.pipeline("GET a", "GET b")).containsOnly("$-1");
  }

  @Test
  void aClientMaySendFortyMegabytesOfPairsBeforeItReads() throws IOException {
    String value = "v".repeat(10_000);
    client.send(pairs(4000, value));
    for (int i = 0; i < 4000; i++) {
      assertThat(client.replies(2)).containsExactly("+OK", value);
    }
  }

  @Test
  void pastTheLimitTheRestOfABatchIsRefusedAndNotApplied() throws IOException {
    String value = "v".repeat(10_000);
    client.send(pairs(12_000, value));
    assertThat(server.onLoop(server.front::heldBytes)).isLessThan(80 << 20);

    List<String> replies = client.replies(24_000);
    List<String> served = replies.stream().takeWhile(reply -> !reply.startsWith("-")).toList();
    assertThat(replies.subList(served.size(), 24_000))
        .isNotEmpty()
        .allMatch(reply -> reply.contains("not applied") && reply.contains("limit of 64 MiB"));
    assertThat(server.store.values).hasSize(Math.ceilDiv(served.size(), 2));
    assertThat(client.call("PING")).isEqualTo("+PONG");
  }

  /** Connections that have each sent these commands to a store that holds those on slow keys. */
  private List<Client> flood(int connections, String commands) throws IOException {
    server.onLoop(() -> server.store.hold(true));
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      crowd.add(server.connect());
      assertThat(crowd.getLast().call("PING")).isEqualTo("+PONG");
    }
    for (Client each : crowd) {
      each.send(commands);
    }
    return crowd;
  }

  /** The first command passes the line, and the second shows whether the line has stopped. */
  private void awaitRefusal(String probe) throws Exception {
    // A probe that ran while the crowd took the last of the room would leave its own place free.
    while (server.fullReports.get() == 0) {
      Thread.sleep(5);
    }
    Client other = server.connect();
    while (!other.pipeline(probe, probe).getLast().startsWith("-REFUSED")) {
      Thread.sleep(5);
    }
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(i -> line.apply(i) + "\r\n").collect(joining());
  }

  private static String pairs(int count, String value) {
    return IntStream.range(0, count)
        .mapToObj(i -> Client.framed("SET", "k" + i, value) + Client.framed("GET", "k" + i))
        .collect(joining());
  }
}
