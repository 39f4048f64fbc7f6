package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Limits;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditional writes and transactions, where they differ from Redis's. */
class ConditionalTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  ConditionalTest() throws IOException {}

  @Test
  void pipelinedIncrementsShareRequestsAndCountInOrder() throws IOException {
    assertThat(client.pipeline(Collections.nCopies(3000, "INCR k").toArray(String[]::new)))
        .isEqualTo(IntStream.rangeClosed(1, 3000).mapToObj(i -> ":" + i).toList());
    assertThat(server.store.started).hasValueLessThan(300);
  }

  @Test
  void allWhoShareAnUncertainRequestHearSo() throws IOException {
    server.store.writeFailures.put("k", Failure.UNCERTAIN);
    assertThat(client.pipeline("INCR k", "SETNX k 1", "GETDEL k"))
        .allMatch(reply -> reply.startsWith("-UNCERTAIN"));
  }

  @Test
  void aTransactionIsOneOperation() throws IOException {
    assertThat(client.pipeline("MULTI", "INCR k", "INCR k", "GET k", "EXEC").getLast())
        .isEqualTo("[:1, :2, 2]");
    assertThat(server.store.started).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET", "APPEND"})
  void nothingIsAppliedOfATransactionWithTooLargeAValue(String command) throws IOException {
    client.pipeline("SET k old", "MULTI", "DEL k");
    assertThat(client.call(command, "k", "v".repeat((1 << 20) + 1))).contains("at most 1 MiB");
    assertThat(firstWords("EXEC", "GET k")).containsExactly("-EXECABORT", "old");

    client.pipeline("MULTI", "DEL k");
    assertThat(client.call(command, "k", "v".repeat(1 << 20))).isEqualTo("+QUEUED");
    assertThat(client.pipeline("EXEC", "STRLEN k")).endsWith(":" + (1 << 20));
  }

  @Test
  void aTransactionThatReadsAnExpiryIsNotAnsweredByTheSetBeforeIt() throws IOException {
    client.pipeline("SET k v EX 100", "MULTI", "GET k", "TTL k", "EXEC");
    assertThat(server.store.started).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET b 1", "GET {a}b", "DEL a b", "CLIENT SETNAME x", "SET b 2 EX 0", "WATCH a"})
  void nothingIsAppliedOfATransactionThatCannotBeAtomic(String command) throws IOException {
    server.stayAtTheLastRelease();
    assertThat(firstWords("MULTI", "SET a 1", command, "SET a 3", "EXEC", "CLIENT GETNAME"))
        .containsExactly("+OK", "+QUEUED", "-ERR", "+QUEUED", "-EXECABORT", "$-1");
    assertThat(server.store.values).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SET b 1, -CROSSSLOT",
    "GET b, -CROSSSLOT",
    "DEL a b, -CROSSSLOT",
    "CLIENT SETNAME x, -ERR",
    "SET b 2 EX 0, -CROSSSLOT",
    "WATCH a, -ERR"
  })
  void nothingIsAppliedOfATransactionThatLeavesItsSlot(String command, String error)
      throws IOException {
    server.runAt(ClusterVersion.NEWEST);
    assertThat(firstWords("MULTI", "SET a 1", command, "SET a 3", "EXEC", "CLIENT GETNAME"))
        .containsExactly("+OK", "+QUEUED", error, "+QUEUED", "-EXECABORT", "$-1");
    assertThat(server.store.values).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WATCH refused", "WATCH one two"})
  void aWatchThatFailedStopsTheNextTransactionAndNoMore(String watch) throws IOException {
    server.store.watchesHold = true;
    server.store.failures.put("refused", Failure.REFUSED);

    for (String next : List.of("WATCH k", "PING")) {
      assertThat(firstWords(watch, next, "MULTI", "INCR k", "EXEC").subList(1, 3))
          .allMatch(reply -> reply.startsWith("+"));
      assertThat(server.store.values).isEmpty();

      assertThat(client.pipeline(next, "MULTI", "INCR k", "EXEC", "DEL k")).endsWith("[:1]", ":1");
    }
  }

  /** Its sender may be the pool's next borrower, who would not look for a nil. */
  @Test
  void aTransactionThatInheritsAFailedWatchGetsAnError() throws IOException {
    server.store.refusedOnce.add("k");

    assertThat(firstWords("WATCH k", "MULTI", "INCR k", "EXEC"))
        .containsExactly("-REFUSED", "+OK", "+QUEUED", "-REFUSED");
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aCommandWithABadArgumentFailsByItself() throws IOException {
    assertThat(client.pipeline("MULTI", "SET a 1", "SET a 2 EX 0", "INCR a", "EXEC").getLast())
        .isEqualTo("[+OK, -ERR invalid expire time in 'set' command, :2]");
  }

  @Test
  void aCommandThatIsTooLargeToReadAbortsItsTransaction() throws IOException {
    client.pipeline("MULTI", "SET a 1");
    assertThat(client.call("SET", "a", "v".repeat(Limits.MAX_VALUE_BYTES + 1))).startsWith("-ERR");
    assertThat(client.call("EXEC")).startsWith("-EXECABORT");
    assertThat(server.store.values).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.OLDEST, ClusterVersion.NEWEST})
  void aTransactionIsBounded(int version) throws IOException {
    server.runAt(version);
    int reads = version == ClusterVersion.NEWEST ? 1024 : 8;
    for (var limit :
        List.of(Collections.nCopies(1024, "INCR a"), Collections.nCopies(reads, "GET a"))) {
      client.call("MULTI");
      assertThat(client.pipeline(limit.toArray(String[]::new))).containsOnly("+QUEUED");
      assertThat(firstWords(limit.getFirst(), "EXEC")).containsExactly("-ERR", "-EXECABORT");
    }
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aValueThatIsTooLargeChangesNothing() throws IOException {
    String large = "v".repeat(Limits.MAX_CHANGED_VALUE_BYTES + 1);
    String largest = "v".repeat(Limits.MAX_VALUE_BYTES);
    assertThat(client.call("SETNX", "a", large)).contains("at most 1 MiB");
    assertThat(client.call("SET", "a", largest, "IFEQ", largest)).contains("at most 1 MiB");
    assertThat(server.store.values).isEmpty();
  }

  private List<String> firstWords(String... commands) throws IOException {
    return client.pipeline(commands).stream().map(reply -> reply.split(" ", 2)[0]).toList();
  }
}
