package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SlowLogTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  SlowLogTest() throws IOException {}

  @Test
  void eachSlowCommandSaysWhatItWaitedFor() throws Exception {
    client.call("CLIENT", "SETNAME", "matcher");
    holdUp(2, "SET slow secret", "GET slow", "GET other");

    assertThat(client.call("SLOWLOG", "LEN")).isEqualTo(":3");
    assertThat(client.call("SLOWLOG", "GET"))
        .containsPattern("GET, other, [^]]* ms behind earlier replies\\)], [^,]*:\\d+, matcher]")
        .containsPattern("GET, slow, [^]]* ms for earlier commands")
        .containsPattern("SET, slow, [^]]* ms for replicas: the test held it")
        .doesNotContain("secret");
    assertThat(client.call("SLOWLOG", "GET", "1")).startsWith("[[:2,").doesNotContain("slow");
    assertThat(client.pipeline("SLOWLOG RESET", "SLOWLOG GET")).containsExactly("+OK", "[]");
  }

  @Test
  void itKeepsOnlyTheLatest() throws Exception {
    String[] reads = new String[200];
    Arrays.fill(reads, "GET slow");
    holdUp(reads.length, reads);
    assertThat(client.call("SLOWLOG", "LEN")).isEqualTo(":128");
    assertThat(client.call("SLOWLOG", "GET", "-1")).startsWith("[[:199,");
  }

  private void holdUp(int operations, String... commands) throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send(String.join("\r\n", commands) + "\r\n");
    while (server.store.started.get() < operations
        || (commands.length > operations && server.onLoop(server.store::running) > 1)) {
      Thread.sleep(1);
    }
    Thread.sleep(15);
    server.onLoop(() -> server.store.hold(false));
    client.replies(commands.length);
  }
}
