package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ResetClientTest {
  private static final String READS = ("GET slow" + "k".repeat(90) + "\r\n").repeat(600);

  /** Each command that is parsed after a sign-in asks whether that still stands. */
  private static final class Counter implements Authenticator {
    final AtomicInteger commands = new AtomicInteger();
    volatile long nanosEach;

    @Override
    public Rights anonymous() {
      return Rights.WRITE;
    }

    @Override
    public CompletableFuture<Optional<Rights>> authenticate(Credentials any, Visitor visitor) {
      return CompletableFuture.completedFuture(Optional.of(Rights.WRITE));
    }

    @Override
    public BooleanSupplier standing(Credentials credentials, Rights rights) {
      return () -> {
        long untilNanos = System.nanoTime() + nanosEach;
        while (System.nanoTime() - untilNanos < 0) {
          Thread.onSpinWait();
        }
        return commands.incrementAndGet() > 0;
      };
    }
  }

  @Test
  void inputThatNobodyCanHearRefusedIsNotParsed() throws Exception {
    var counter = new Counter();
    try (var server = new TestServer(counter)) {
      Client leaver = server.connect();
      assertThat(leaver.call("AUTH", "user", "password")).isEqualTo("+OK");
      server.onLoop(() -> server.store.hold(true));
      for (int i = 0; i < 10; i++) {
        server.connect().send("GET slow\r\n".repeat(500));
      }
      eventually(() -> assertThat(server.store.started).hasValueGreaterThanOrEqualTo(4096));

      CompletableFuture<Boolean> gone = pause(server);
      try {
        leaver.send("GET slow\r\n".repeat(2000));
        leaver.socket.shutdownOutput();
        leaver.socket.setSoLinger(true, 0);
        leaver.socket.close();
      } finally {
        gone.complete(true);
      }

      eventually(() -> assertThat(counter.commands).hasPositiveValue());
      eventually(() -> assertThat(server.onLoop(server.front::connections)).isEqualTo(10));
      assertThat(counter.commands).hasValueLessThan(10);
    }
  }

  @Test
  void aTurnParsesLittleOfWhatACrowdLeftBehind() throws Exception {
    var counter = new Counter();
    try (var server = new TestServer(counter)) {
      List<Client> crowd = signIn(server, 2000);
      server.onLoop(() -> server.store.hold(true));
      CompletableFuture<Boolean> gone = pause(server);
      var inOneTurn = new CompletableFuture<Integer>();
      try {
        for (Client each : crowd) {
          each.send(READS);
        }
        Thread.sleep(300); // A close so long after the last command is no half-close.
        for (Client each : crowd) {
          each.socket.close();
        }
        server.loop.execute(() -> awaitFirstCommands(server, counter, inOneTurn));
      } finally {
        gone.complete(true);
      }

      assertThat(inOneTurn.get()).as("parsed in one turn").isLessThan(200_000);
    }
  }

  @Test
  void aStoppingServerAnswersEvenACrowdThatSeemsToHaveLeft() throws Exception {
    try (var server = new TestServer(new Counter())) {
      List<Client> crowd = signIn(server, 500);
      server.onLoop(() -> server.store.hold(true));
      for (Client each : crowd) {
        each.send("GET slow\r\n");
      }
      eventually(() -> assertThat(server.store.started).hasValueGreaterThanOrEqualTo(500));
      server.loop.execute(server.front::leave);
      CompletableFuture<Boolean> ended = pause(server);
      try {
        for (Client each : crowd) {
          each.send(READS);
        }
        Thread.sleep(1100); // The grace is then over.
        for (Client each : crowd) {
          each.socket.shutdownOutput();
        }
        server.loop.execute(() -> server.store.hold(false));
      } finally {
        ended.complete(true);
      }

      for (Client each : crowd) {
        assertThat(each.rest().lines().count()).isEqualTo(1 + READS.lines().count());
      }
    }
  }

  @Test
  void writesAreAnsweredThoughACrowdsInputTakesLongerToParseThanAStop() throws Exception {
    int clients = 100;
    var counter = new Counter();
    try (var server = new TestServer(counter)) {
      List<Client> crowd = signIn(server, clients);
      server.onLoop(() -> server.store.hold(true));
      for (int i = 0; i < clients; i++) {
        crowd.get(i).send("SET slow" + i + " 1\r\n");
      }
      eventually(() -> assertThat(server.store.started).hasValueGreaterThanOrEqualTo(clients));
      CompletableFuture<Boolean> drained = server.front.drain();
      counter.nanosEach = 1_000_000;
      var over = drained.thenRun(() -> counter.nanosEach = 0);
      crowd.forEach(each -> Thread.ofPlatform().daemon().start(() -> sendUntil(over, each)));
      server.loop.execute(
          () -> server.loop.schedule(1_200_000_000, () -> server.store.hold(false)));

      for (Client each : crowd) {
        assertThat(each.reply()).isEqualTo("+OK");
      }
      assertThat(drained.complete(false)).as("answered in time").isTrue();
    }
  }

  private static void sendUntil(CompletableFuture<?> end, Client client) {
    try {
      while (!end.isDone()) {
        client.send(("GET slow" + "k".repeat(1000) + "\r\n").repeat(100));
      }
    } catch (IOException _) {
      // The test judges by the replies.
    }
  }

  /** See journal/bugs/heap-passes-its-allowance.md. */
  @Test
  void aCrowdThatHasNotBeenResetIsRefusedALittleInEachTurn() throws Exception {
    var counter = new Counter();
    try (var server = new TestServer(counter)) {
      List<Client> crowd = signIn(server, 1500);
      server.onLoop(() -> server.store.hold(true));
      CompletableFuture<Boolean> sent = pause(server);
      var inOneTurn = new CompletableFuture<Integer>();
      try {
        for (Client each : crowd) {
          each.send(READS);
        }
        server.loop.execute(() -> awaitFirstCommands(server, counter, inOneTurn));
      } finally {
        sent.complete(true);
      }

      assertThat(inOneTurn.get()).as("parsed in one turn").isLessThan(100_000);
      server.onLoop(() -> server.store.hold(false));
      for (Client each : crowd) {
        for (long left = READS.lines().count(); left > 0; left--) {
          each.reply();
        }
      }
      assertThat(counter.commands).hasValue(1500 * 600);
    }
  }

  private static List<Client> signIn(TestServer server, int clients) throws Exception {
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < clients; i++) {
      crowd.add(server.connect());
      assertThat(crowd.getLast().call("AUTH", "user", "password")).isEqualTo("+OK");
    }
    return crowd;
  }

  private static void awaitFirstCommands(
      TestServer server, Counter counter, CompletableFuture<Integer> count) {
    if (counter.commands.get() > 0) {
      count.complete(counter.commands.get());
    } else {
      server.loop.execute(() -> awaitFirstCommands(server, counter, count));
    }
  }

  /** The loop goes on once the result is completed. */
  private static CompletableFuture<Boolean> pause(TestServer server) {
    var paused = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    server.loop.execute(
        () -> {
          paused.complete(true);
          resumed.join();
        });
    paused.join();
    return resumed;
  }
}
