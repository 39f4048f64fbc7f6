package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ResetClientTest {
  /** Each command that is parsed after a sign-in asks whether that still stands. */
  private static final class Counter implements Authenticator {
    final AtomicInteger commands = new AtomicInteger();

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
      return () -> commands.incrementAndGet() > 0;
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

      var paused = new CompletableFuture<Boolean>();
      var gone = new CompletableFuture<Boolean>();
      server.loop.execute(
          () -> {
            paused.complete(true);
            gone.join();
          });
      paused.join();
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
}
