package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.steadytail.transport.Authenticator;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients send again whatever a closed connection leaves unanswered. */
class LeavingTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withMap();
  private final TestServer.Client client = server.connect();

  LeavingTest() throws IOException {}

  @Test
  void aClientThatGoesOnSendingGetsTheReplyOfEveryAppliedWrite() throws Exception {
    client.call("SET", "blob", "v".repeat(100_000));
    client.send("INCR n\r\nGET blob\r\n".repeat(100));
    assertThat(client.reply()).isEqualTo(":1");
    server.loop.execute(server.front::leave);
    int answered = 1;
    try {
      while (true) {
        answered += client.reply().startsWith(":") ? 1 : 0;
        client.send("PING\r\n");
        Thread.sleep(1);
      }
    } catch (EOFException | SocketException _) {
      assertThat(server.store.values.get("n")).asString().isEqualTo("" + answered);
    }
  }

  @Test
  void aClientHasTimeToReadAReplyThatTookLong() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send("SET slow 1\r\n");
    eventually(() -> assertThat(server.store.started).hasPositiveValue());
    Thread.sleep(2100);
    server.loop.execute(
        () -> {
          server.store.hold(false);
          server.front.leave();
        });
    assertThat(client.rest()).isEqualTo("+OK\r\n");

    // A closed socket would answer the first with a reset, which fails the second.
    client.send("PING\r\n");
    assertThatCode(() -> client.send("PING\r\n")).doesNotThrowAnyException();
  }

  @Test
  void aBatchIsAnsweredToItsEnd() throws Exception {
    int count = 50_000;
    client.send(
        IntStream.range(0, count).mapToObj(i -> "SET {a}" + i + " 1\r\n").collect(joining()));
    client.reply();
    server.loop.execute(server.front::leave);

    List<String> rest = client.rest().lines().toList();
    long saved = rest.stream().takeWhile("+OK"::equals).count();
    assertThat(rest.size()).isEqualTo(count - 1);
    assertThat(rest.stream().skip(saved).distinct())
        .containsExactly("-REFUSED not applied: this server is stopping");
    assertThat(server.store.values.size()).isEqualTo(saved + 1);
  }

  @Test
  void aBusyLoopKeepsNoReplyBackPastTheStop() throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send("SET slow 1\r\n");
    eventually(() -> assertThat(server.store.started).hasPositiveValue());
    CompletableFuture<Boolean> drained = server.front.drain();
    server.loop.execute(() -> server.loop.schedule(1_200_000_000, () -> server.store.hold(false)));
    server.loop.execute(() -> slowTurnsUntil(drained));

    while (client.socket.getInputStream().available() == 0 && !drained.isDone()) {
      client.send("PING\r\n");
      Thread.sleep(10);
    }
    assertThat(drained.complete(false)).as("answered in time").isTrue();
    assertThat(client.reply()).isEqualTo("+OK");
  }

  private void slowTurnsUntil(CompletableFuture<Boolean> end) {
    if (!end.isDone()) {
      LockSupport.parkNanos(400_000_000);
      server.loop.schedule(5_000_000, () -> slowTurnsUntil(end));
    }
  }

  /** Lettuce would send the rest on a new connection, where it would run without the first part. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1500})
  void aTransactionIsAnsweredToItsEnd(int thinkingMillis) throws Exception {
    assertThat(client.pipeline("MULTI", "INCR k")).containsExactly("+OK", "+QUEUED");
    server.loop.execute(server.front::leave);
    Thread.sleep(thinkingMillis);

    assertThat(client.call("DECR", "k")).isEqualTo("+QUEUED");
    assertThat(client.call("EXEC"))
        .isEqualTo(
            server.store.values.isEmpty()
                ? "-REFUSED not applied: this server is stopping"
                : "[:1, :0]");
    assertThat(client.atEnd()).isTrue();
  }

  /** ioredis would send the transaction on a new connection, where nothing guards it. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1500})
  void aWatchIsAnsweredToItsExec(int thinkingMillis) throws Exception {
    assertThat(client.call("WATCH", "k")).isEqualTo("+OK");
    server.loop.execute(server.front::leave);
    Thread.sleep(thinkingMillis);

    client.send("MULTI\r\nINCR k\r\nEXEC\r\n");

    assertThat(client.rest()).matches("\\+OK\r\n\\+QUEUED\r\n(\\*-1|-REFUSED .*)\r\n");
  }

  @Test
  void aForgottenWatchDoesNotKeepItsConnection() throws Exception {
    client.call("WATCH", "k");

    server.loop.execute(server.front::leave);

    assertThat(client.atEnd()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLUSHDB", "DEL"})
  void aLongCommandEndsEarlyAndSaysHowFarItGot(String name) throws Exception {
    List<String> keys = IntStream.range(0, 5000).mapToObj(i -> "slow" + i).toList();
    keys.forEach(key -> server.store.values.put(key, new byte[1]));
    server.onLoop(() -> server.store.hold(true));
    client.send(name + (name.equals("DEL") ? " " + String.join(" ", keys) : "") + "\r\n");
    eventually(() -> assertThat(server.store.started).hasValueGreaterThan(100));
    server.loop.execute(
        () -> {
          server.front.leave();
          server.loop.schedule(1_100_000_000, () -> server.store.hold(false));
        });

    assertThat(client.rest()).startsWith("-UNCERTAIN only ").endsWith("is stopping\r\n");
  }
}
