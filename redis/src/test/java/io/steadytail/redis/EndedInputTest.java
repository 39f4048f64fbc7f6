package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that have sent their last command. They may read as slowly as any other. */
class EndedInputTest {
  private static final int KEYS = 40;

  private final SimPort port = new SimPort(1, 1);
  private final SimPort.Client client = port.connect();

  EndedInputTest() {
    keys().forEach(key -> port.store.values.put(key, new byte[100_000]));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowReaderGetsAllOfALargeReply(boolean quits) {
    client.send(Stream.concat(Stream.of("MGET"), keys()).toArray(String[]::new));
    end(quits);
    readEverythingAt(50_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedReaderGetsEveryReply(boolean quits) {
    keys().forEach(key -> client.send("GET", key));
    end(quits);
    port.world.runFor(Duration.ofMinutes(2));
    readEverythingAt(Integer.MAX_VALUE);
  }

  /** No output can ask such a client whether it has closed. */
  @Test
  void writesThatAStandstillHasHeldEndOnceNoReplyCanBeSent() {
    port.delayNanos = () -> 1_000_000_000;
    keys().forEach(key -> client.send("SET", key, "v".repeat(1000)));
    port.world.runFor(Duration.ofMillis(10));
    port.loop.pause();
    port.world.runFor(Duration.ofMillis(300));
    port.loop.resume();
    port.world.runFor(Duration.ofMillis(10));

    client.socket.reset();
    port.world.runFor(Duration.ofSeconds(10));

    assertThat(port.front.connections()).isZero();
    assertThat(port.admission.isIdle()).isTrue();
  }

  private void end(boolean quits) {
    if (quits) {
      client.send("QUIT");
    } else {
      client.socket.halfClose();
    }
  }

  private void readEverythingAt(int bytesASecond) {
    for (int seconds = 0; seconds < 200 && !client.socket.isAtEndOfFile(); seconds++) {
      port.world.runFor(Duration.ofSeconds(1));
      client.read(bytesASecond);
    }
    assertThat(client.owed).isZero();
    assertThat(client.errors).isEmpty();
    assertThat(client.socket.isAtEndOfFile()).isTrue();
  }

  private static Stream<String> keys() {
    return IntStream.range(0, KEYS).mapToObj(i -> "k" + i);
  }
}
