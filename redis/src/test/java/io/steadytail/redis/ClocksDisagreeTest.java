package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.transport.Authenticator;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The replies for a key whose expiry is known, while the time is not. */
class ClocksDisagreeTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  ClocksDisagreeTest() throws IOException {
    server.store.values.put("k", new byte[] {'1'});
    server.store.expiries.put("k", 7000L);
  }

  @Test
  void onlyTheTimeLeftIsRefused() throws IOException {
    assertThat(client.call("TTL", "k")).startsWith("-REFUSED").contains("clocks");
    assertThat(client.call("PTTL", "k")).startsWith("-REFUSED");
    assertThat(client.pipeline("GET k", "EXPIRETIME k")).containsExactly("1", ":7");
  }

  @Test
  void aTransactionOfReadsRefusesOnlyItsTimeLeft() throws IOException {
    assertThat(client.pipeline("MULTI", "GET k", "TTL k", "EXEC").getLast())
        .startsWith("[1, -REFUSED");
  }

  /** Clients raise any one error of a transaction, so "not applied" must hold for all of it. */
  @Test
  void aTransactionThatWritesIsRefusedAsAWhole() throws IOException {
    server.store.refusesLives = true;

    assertThat(client.pipeline("MULTI", "INCR k", "TTL k", "EXEC").getLast())
        .startsWith("-REFUSED");
    assertThat(client.pipeline("WATCH k", "MULTI", "PTTL k", "GETDEL k", "EXEC").getLast())
        .startsWith("-REFUSED");

    assertThat(client.pipeline("MULTI", "INCR k", "EXPIRETIME k", "EXEC").getLast())
        .isEqualTo("[:2, :7]");
  }
}
