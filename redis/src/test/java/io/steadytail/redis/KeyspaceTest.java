package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyspaceTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withMap();
  private final TestServer.Client client = server.connect();

  KeyspaceTest() throws IOException {}

  @Test
  void everyKeyCountsOnceThoughPagesRunPastTheirStretch() throws IOException {
    fill(5000);
    assertThat(client.call("DBSIZE")).isEqualTo(":5000");
    assertThat(client.call("KEYS", "k49?9").replaceAll("[\\[\\]]", "").split(", ", -1))
        .containsExactlyInAnyOrder(
            IntStream.range(0, 10).mapToObj(i -> "k49" + i + "9").toArray(String[]::new));
  }

  @Test
  void aFlushTakesEarlierWritesAndLeavesLaterOnes() throws IOException {
    fill(3000);
    assertThat(client.pipeline("SET a 1", "FLUSHDB", "SET b 1", "GET b", "KEYS *"))
        .containsExactly("+OK", "+OK", "+OK", "1", "[b]");
  }

  @Test
  void onlyAFlushAsksForTheKeysThatFailedWritesMayCreate() throws IOException {
    client.call("FLUSHDB");
    assertThat(server.store.lastScanWasToDelete).isTrue();
    client.call("DBSIZE");
    assertThat(server.store.lastScanWasToDelete).isFalse();
  }

  /** A client that has closed sends the same reset, in answer to a keepalive. */
  @ParameterizedTest
  @CsvSource({"KEYS *,false", "KEYS *,true", "DBSIZE,false", "DBSIZE,true"})
  void aWalkEndsAtAReset(String command, boolean outputEndsFirst) throws Exception {
    fill(3000);
    holdScans();
    client.send(command + "\r\n");
    eventually(() -> assertThat(server.store.started).hasValue(8));
    if (outputEndsFirst) {
      endOutputAndWait();
    }
    client.socket.setSoLinger(true, 0);
    client.socket.close();
    eventually(() -> assertThat(server.onLoop(server.front::connections)).isZero());
    server.onLoop(() -> server.store.hold(false));

    eventually(() -> assertThat(server.onLoop(server.front::workBytes)).isZero());
    assertThat(server.store.started).hasValue(8);
  }

  /** An open bug: until it is sent something, it looks like one that has only ended its output. */
  @Test
  void aWalkEndsAtAClose() throws Exception {
    fill(3000);
    holdScans();
    client.send("DBSIZE\r\n");
    eventually(() -> assertThat(server.store.started).hasValue(8));
    client.socket.close();
    server.awaitClose();
    server.onLoop(() -> server.store.hold(false));
    eventually(() -> assertThat(server.onLoop(server.front::connections)).isZero());

    KnownBug.expectFailure(
        "pages listed", () -> assertThat(server.store.started).as("pages listed").hasValue(8));
  }

  /** As when a client times out again and again, and closes each time. */
  @Test
  void walksOfClientsThatHaveClosedLetOthersPassAndThenEnd() throws Exception {
    fill(3000);
    holdScans();
    for (int i = 0; i < 20; i++) {
      var leaving = server.connect();
      leaving.call("PING");
      leaving.send("DBSIZE\r\nSET after" + i + " v\r\n");
      leaving.socket.close();
      server.awaitClose();
    }
    long work = server.onLoop(server.front::workBytes);
    client.send("DBSIZE\r\n");
    eventually(() -> assertThat(server.onLoop(server.front::workBytes)).isGreaterThan(work));
    int pages = 0;
    while (client.socket.getInputStream().available() == 0) {
      pages += server.onLoop(() -> server.store.hold(true));
    }

    assertThat(client.reply()).isEqualTo(":3000");
    assertThat(pages).as("one walk has about 25").isLessThan(100);
    server.onLoop(() -> server.store.hold(false));
    eventually(() -> assertThat(server.onLoop(server.front::connections)).isOne());
    assertThat(server.store.values).hasSize(3020);
    assertThat(server.onLoop(server.front::workBytes)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void aClientThatHasOnlyEndedItsOutputGetsEveryKey(int pauseMillis) throws Exception {
    fill(3000);
    holdScans();
    client.send("KEYS *\r\nDBSIZE\r\n");
    Thread.sleep(pauseMillis);
    endOutputAndWait();
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.reply().replaceAll("[\\[\\]]", "").split(", ", -1))
        .containsExactlyInAnyOrderElementsOf(server.store.values.keySet());
    assertThat(client.rest()).isEqualTo(":3000\r\n");
  }

  /** phpredis and Predis take an error that follows a star or a colon for no keys. */
  @ParameterizedTest
  @ValueSource(strings = {"KEYS *", "DBSIZE"})
  void aSlowWalkThatFailsGetsAWholeError(String command) throws Exception {
    fill(3000);
    holdScans();
    client.send(command + "\r\nPING\r\n");
    endOutputAndWait();
    server.store.failures.put(MemoryOperations.SCANS, Failure.REFUSED);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.rest()).isEqualTo("-REFUSED not applied: injected\r\n+PONG\r\n");
  }

  @Test
  void aWriteBehindAWalkForNobodyIsStillApplied() throws Exception {
    fill(3000);
    server.store.asksForCallers = true;
    holdScans();
    client.send("KEYS *\r\nSET after v\r\n");
    client.socket.close();
    eventually(() -> assertThat(server.store.started).hasValue(8));
    server.onLoop(() -> server.store.hold(false));

    eventually(() -> assertThat(server.store.values).containsKey("after"));
  }

  @Test
  void manyWalksAskNoMoreAtOnceThanOne() throws IOException {
    fill(3000);
    List<TestServer.Client> walkers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      walkers.add(server.connect());
      walkers.getLast().send("DBSIZE\r\n");
    }
    for (TestServer.Client walker : walkers) {
      assertThat(walker.reply()).isEqualTo(":3000");
    }
    assertThat(server.store.mostAtOnce).hasValueBetween(2, 8);
  }

  @Test
  void aPageThatCannotBeListedIsAnErrorAndNotAShortAnswer() throws IOException {
    fill(100);
    server.store.failures.put(MemoryOperations.SCANS, Failure.REFUSED);
    assertThat(client.pipeline("KEYS *", "DBSIZE", "FLUSHDB"))
        .allMatch(reply -> reply.startsWith("-REFUSED not applied"));
    assertThat(server.store.values).hasSize(100);
  }

  @Test
  void aFlushThatLeftAKeySaysSo() throws IOException {
    fill(100);
    server.store.failures.put("k7", Failure.REFUSED);
    assertThat(client.call("FLUSHALL")).startsWith("-UNCERTAIN only some keys");
    assertThat(server.store.values).containsKey("k7");
  }

  @Test
  void aFlushThatTriesAKeyAgainDeletesNoOtherTwice() throws Exception {
    client.pipeline("SET {page}lock old", "SET slow{page} old");
    server.onLoop(() -> server.store.hold(true));
    client.send("FLUSHDB\r\n");
    eventually(() -> assertThat(server.store.values).containsOnlyKeys("slow{page}"));
    assertThat(server.connect().call("SET", "{page}lock", "mine", "NX")).isEqualTo("+OK");

    server.onLoop(
        () -> {
          server.store.refusedOnce.add("slow{page}");
          return server.store.hold(false);
        });

    assertThat(client.reply()).isEqualTo("+OK");
    assertThat(server.store.values).containsOnlyKeys("{page}lock");
  }

  @Test
  void walksThatWaitedLongForOneThatFailsAreRefusedUntried() throws Exception {
    server.store.values.put("slow", new byte[1]);
    server.onLoop(() -> server.store.hold(true));
    client.send("FLUSHDB\r\n".repeat(20));
    eventually(() -> assertThat(server.store.started).hasValue(9));
    Thread.sleep(500);
    server.store.failures.put("slow", Failure.UNCERTAIN);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.reply()).startsWith("-UNCERTAIN");
    for (int i = 1; i < 20; i++) {
      assertThat(client.reply()).startsWith("-REFUSED not applied");
    }
    assertThat(server.store.started).hasValue(9);
    server.store.failures.clear();
    assertThat(client.call("FLUSHDB")).isEqualTo("+OK");
  }

  private void holdScans() {
    server.store.holdsScans = true;
    server.onLoop(() -> server.store.hold(true));
  }

  private void endOutputAndWait() throws Exception {
    client.socket.shutdownOutput();
    Thread.sleep(400); // The walk is now a slow one.
  }

  private void fill(int keys) {
    IntStream.range(0, keys).forEach(i -> server.store.values.put("k" + i, new byte[1]));
  }
}
