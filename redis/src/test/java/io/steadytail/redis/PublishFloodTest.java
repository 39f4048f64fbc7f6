package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PublishFloodTest {
  private static final int TIMES_SMALLER = 64;

  /** The limits on commands, with the reserve for small ones, and on queued input. */
  private static final long MOST_BYTES = ((40L + 64) << 20) / TIMES_SMALLER;

  @Test
  void smallMessagesWaitForRoomLikeAnyCommand() {
    var port = new SimPort(1, TIMES_SMALLER);
    port.delayNanos = () -> 1_000_000_000;
    List<SimPort.Client> clients = Stream.generate(port::connect).limit(4).toList();
    for (SimPort.Client client : clients) {
      client.send("SET", "key", "which the messages wait for");
      for (int i = 0; i < 400; i++) {
        client.send("PUBLISH", "channel", "m".repeat(3000));
      }
    }

    for (int steps = 0; steps < 1000; steps++) {
      port.world.runFor(Duration.ofMillis(10));
      assertThat(port.admission.heldBytes()).isLessThan(MOST_BYTES);
      clients.forEach(client -> client.read(Integer.MAX_VALUE));
    }

    assertThat(clients).allMatch(client -> client.owed == 0);
    assertThat(port.admission.isIdle()).isTrue();
  }
}
