package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.latency.Histogram;
import io.steadytail.redis.TestServer.Client;
import io.steadytail.redis.command.Instance;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.NettyLoop;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What monitoring tools ask. */
class MonitoringTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withMap();
  private final Client client = server.connect();

  MonitoringTest() throws IOException {}

  @Test
  void eachCommandIsTimedUnderItsKind() throws IOException {
    client.pipeline(
        "SET a 1",
        "GET a",
        "GET b",
        "TTL a",
        "MGET a b",
        "MSET a 1 b 2",
        "DEL a b",
        "INCR a",
        "SCAN 0",
        "PING");

    assertThat(server.instance.latencies().asMap().values())
        .extracting(Histogram::count)
        .containsExactly(3L, 1L, 1L, 2L, 1L, 1L);
    assertThat(client.call("INFO"))
        .contains(
            "total_commands_processed:11\r\n",
            "keyspace_hits:3\r\n",
            "keyspace_misses:2\r\n",
            "latency_percentiles_usec_read:p50=");
  }

  @Test
  void infoAddsUpEveryLoop() throws IOException {
    try (var other = new NettyLoop("other", _ -> {})) {
      server.instance.join(other, () -> new Instance.Stored(5, 2, 100, 1000, 7));
      server.instance.join(other, () -> new Instance.Stored(6, 1, 100, 1000, 7));
      server.connect().call("PING");

      assertThat(client.call("INFO", "keyspace"))
          .isEqualTo("# Keyspace\r\ndb0:keys=11,expires=3,avg_ttl=0\r\n");
      assertThat(client.call("INFO"))
          .contains("used_memory_dataset:2200\r\n", "connected_clients:2\r\n");
    }
  }

  @Test
  void memoryUsageCountsKeyValueAndIndex() throws IOException {
    assertThat(client.pipeline("MEMORY USAGE a", "SET a 12345", "MEMORY USAGE a"))
        .containsExactly("$-1", "+OK", ":54");
    server.store.expiries.put("a", 1000L);
    assertThat(client.pipeline("MEMORY USAGE a SAMPLES 0", "MEMORY USAGE a SAMPLES"))
        .containsExactly(":62", "-ERR syntax error");
  }

  @Test
  void aClientIsListedUntilItIsKilled() throws IOException {
    Client other = server.connect();
    other.call("CLIENT", "SETNAME", "fares");
    String id = other.call("CLIENT", "ID").substring(1);
    String address = "127.0.0.1:" + other.socket.getLocalPort();

    String start = "id=" + id + " addr=" + address + " laddr=";
    assertThat(client.call("CLIENT", "LIST").lines()).hasSize(2);
    assertThat(client.call("CLIENT", "LIST", "ID", id)).startsWith(start).contains(" name=fares ");
    assertThat(other.call("CLIENT", "INFO")).startsWith(start).hasLineCount(1);
    assertThat(client.call("CLIENT", "KILL", "ID", id, "ADDR", "127.0.0.1:1")).isEqualTo(":0");
    assertThat(client.call("CLIENT", "KILL", address)).isEqualTo("+OK");
    assertThat(other.atEnd()).isTrue();
    assertThat(client.call("CLIENT", "KILL", address)).isEqualTo("-ERR No such client");
    assertThat(client.call("CLIENT", "LIST").lines()).hasSize(1);
  }

  @Test
  void theListShowsWhoHoldsMemory() throws IOException {
    server.connect().pipeline("MULTI", "SET a " + "x".repeat(5000), "INCR a");
    assertThat(client.call("CLIENT", "LIST")).containsPattern("flags=x .* multi=2 qbuf=\\d{4} ");
  }

  @Test
  void aClientKillsItselfOnlyIfItSaysSoAndIsAnsweredFirst() throws IOException {
    assertThat(client.call("CLIENT", "KILL", "TYPE", "normal")).isEqualTo(":0");
    client.send("CLIENT KILL USER default SKIPME no\r\nPING\r\n");
    assertThat(client.rest()).isEqualTo(":1\r\n");
  }
}
