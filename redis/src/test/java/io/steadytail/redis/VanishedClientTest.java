package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.redis.TestServer.Client;
import io.steadytail.transport.Authenticator;
import java.net.SocketException;
import java.util.List;
import org.junit.jupiter.api.Test;

class VanishedClientTest {
  /** One test has all the cases, since they wait for the same timers of the kernel. */
  @Test
  void aLongCutEndsItsConnectionsButSilenceAndSlowReadingDoNot() throws Exception {
    try (var server = new TestServer(Authenticator.OPEN)) {
      Client idle = server.connect();
      Client busy = server.connect();
      idle.call("PING");
      server.onLoop(() -> server.store.hold(true));
      busy.send("GET slow\r\n");
      eventually(() -> assertThat(server.store.started).hasPositiveValue());
      server.cut(true);

      Client silent = server.connect();
      Client slow = server.connectWithSmallBuffers();
      silent.call("PING");
      slow.call("SET", "blob", "v".repeat(1 << 20));
      slow.send("GET blob\r\n");

      server.onLoop(() -> server.store.hold(false));
      assertThat(busy.reply()).isEqualTo("$-1"); // The cut loses its acknowledgement.
      for (Client cutOff : List.of(idle, busy)) {
        cutOff.send("SET k late\r\n");
      }
      eventually(() -> assertThat(server.onLoop(server.front::connections)).isEqualTo(2));
      Thread.sleep(3000); // The live clients have then been as quiet for longer than the limit.

      for (Client cutOff : List.of(idle, busy)) {
        assertThatThrownBy(cutOff::reply).isInstanceOf(SocketException.class);
      }
      assertThat(slow.reply()).hasSize(1 << 20);
      assertThat(silent.call("GET", "k")).isEqualTo("$-1");
    }
  }
}
