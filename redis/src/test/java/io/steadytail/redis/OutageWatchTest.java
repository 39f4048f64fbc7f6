package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Commands that wait outside the window must not each add a timeout of their own. */
class OutageWatchTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withNodes(3);
  private final TestServer.Client client = server.connect();

  OutageWatchTest() throws IOException {}

  @Test
  void scansBehindOneThatTimesOutAreRefusedUntried() throws Exception {
    timeOutTheFirstScanOf("SCAN 0\r\n".repeat(10));

    assertThat(client.replies(10)).allMatch(reply -> reply.startsWith("-REFUSED not applied"));
    assertThat(server.store.started).hasValue(1);
    server.store.failures.clear();
    assertThat(client.call("SCAN", "0")).doesNotStartWith("-");
  }

  @Test
  void soAreCommandsWhoseKeysHaveNoQuorum() throws Exception {
    server.store.silentNodes.addAll(List.of(2, 3));
    timeOutTheFirstScanOf("SCAN 0\r\nSET k v\r\n".repeat(10) + "PING\r\n");

    assertThat(client.replies(20)).allMatch(reply -> reply.startsWith("-REFUSED not applied"));
    assertThat(client.reply()).isEqualTo("+PONG");
    assertThat(server.store.started).hasValue(1);
    assertThat(client.call("SET", "k", "v")).isEqualTo("+OK");
  }

  @Test
  void butNotThoseWhoseKeysHaveOne() throws Exception {
    server.store.silentNodes.add(3);
    timeOutTheFirstScanOf("SCAN 0\r\nSET k v\r\n");

    assertThat(client.reply()).startsWith("-REFUSED");
    assertThat(client.reply()).isEqualTo("+OK");
  }

  private void timeOutTheFirstScanOf(String commands) throws Exception {
    server.store.holdsScans = true;
    server.onLoop(() -> server.store.hold(true));
    client.send(commands);
    eventually(() -> assertThat(server.store.started).hasValue(1));
    Thread.sleep(500);
    server.store.failures.put(MemoryOperations.SCANS, Failure.REFUSED);
    server.onLoop(() -> server.store.hold(false));
  }
}
