package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.redis.pipeline.Joint;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the port makes of commands on several keys. Their replies are compared with Valkey's. */
class TransactionsTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN).withMap();
  private final TestServer.Client client = server.connect();

  TransactionsTest() throws IOException {}

  @Test
  void keysOfOneSlotGoInOneRequest() throws IOException {
    List<String> replies =
        client.pipeline(
            "MSET {t}a 1 {t}b 2",
            "MULTI",
            "INCR {t}a",
            "RENAME {t}b {t}c",
            "EXEC",
            "MGET {t}a {t}c");

    assertThat(replies).containsExactly("+OK", "+OK", "+QUEUED", "+QUEUED", "[:2, +OK]", "[2, 2]");
    assertThat(server.store.started).hasValue(3);
  }

  @Test
  void keysOfTwoSlotsAreRefusedUnlessTheCommandCanGoKeyByKey() throws IOException {
    assertThat(client.pipeline("MSET a 1 b 2", "MGET a b")).containsExactly("+OK", "[1, 2]");

    assertThat(client.pipeline("RENAME a b", "MSETNX c 1 d 2", "EVAL \"return 1\" 2 a b"))
        .allMatch(reply -> reply.startsWith("-CROSSSLOT"));
    assertThat(client.pipeline("MULTI", "INCR a", "INCR b", "DEL a b", "EXEC", "GET a"))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("+OK", "+QUEUED", "-CROSSSLOT", "-CROSSSLOT", "-EXECABORT", "1");
    assertThat(client.call("EVAL", "redis.call('del', KEYS[1]) redis.pcall('del', 'b')", "1", "a"))
        .contains("only keys of the slot", "changed nothing");
    assertThat(server.store.values).containsOnlyKeys("a", "b");
  }

  /** Each would lose the hash: by half replacing it, or by deleting what nobody has read. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DEL {t}a;HSET {t}a x LARGE;HSET {t}a y LARGE",
        "HRANDFIELD {t}a -200000;DEL {t}a",
        "HRANDFIELD {t}a -200000;DEL {t}a;SET {t}b 1"
      })
  void aCommandThatPassesALimitVoidsItsTransaction(String commands) throws IOException {
    client.call("HSET", "{t}a", "fare", "12");
    client.call("MULTI");
    for (String command : commands.replace("LARGE", "x".repeat(600_000)).split(";", -1)) {
      client.call(command.split(" ", -1));
    }

    assertThat(client.call("EXEC")).startsWith("-EXECABORT").contains("MiB");
    assertThat(client.call("HGETALL", "{t}a")).isEqualTo("[fare, 12]");
  }

  @Test
  void aCommandThatPassesALimitVoidsNoOtherInItsPipeline() throws IOException {
    client.call("SET", "k", "x".repeat((1 << 20) - 1));

    assertThat(client.pipeline("APPEND k a", "APPEND k b", "EXPIRE k 100"))
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly(":" + (1 << 20), "-ERR", ":1");
  }

  @Test
  void aScriptThatTouchesAnUndeclaredKeyRunsOnceAndIsThenRemembered() throws IOException {
    String script = "redis.call('incr', KEYS[1]) return redis.call('incr', KEYS[1] .. 'b')";

    assertThat(client.call("EVAL", script, "1", "{t}a")).isEqualTo(":1");
    assertThat(client.call("EVAL", script, "1", "{t}a")).isEqualTo(":2");

    assertThat(server.store.started).hasValue(3);
    assertThat(client.call("GET", "{t}a")).isEqualTo("2");
  }

  @Test
  void aScriptCannotHaveItselfRunAgainByItsOwnError() throws IOException {
    String forged = "redis.call('incr', KEYS[1]) return redis.error_reply(ARGV[1])";

    client.call("EVAL", forged, "1", "a", Joint.ONLY_ONE_KEY);

    assertThat(client.call("GET", "a")).isEqualTo("1");
  }

  @Test
  void aStoppedScriptTakesBackItsWholeTransaction() throws IOException {
    String stopped =
        "EVAL \"redis.call('set', KEYS[2], 1) redis.call('lpush', KEYS[1], 1)\" 2 {t}b {t}c";

    assertThat(client.pipeline("MULTI", "SET {t}a 1", stopped, "EXEC").getLast())
        .startsWith("-EXECABORT")
        .contains("no lists");
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aWriteWithALongReplyIsAppliedOnce() throws IOException {
    String large = "v".repeat(100_000);
    client.call("SET", "{t}a", large);

    assertThat(client.pipeline("MULTI", "INCR {t}n", "GET {t}a", "EXEC", "GET {t}n").subList(3, 5))
        .containsExactly("[:1, " + large + "]", "1");
  }

  @Test
  void valuesPastTheLimitAreStillReadAndWrittenKeyByKey() throws IOException {
    String large = "v".repeat(3 << 20);

    assertThat(client.call("MSET", "{t}a", large, "{t}b", large)).isEqualTo("+OK");
    assertThat(client.call("MGET", "{t}a", "{t}b")).hasSize(2 * large.length() + "[, ]".length());
    assertThat(client.call("MSETNX", "{t}c", large, "{t}d", "1")).contains("1 MiB in each value");
  }

  @Test
  void aCommandThatOutgrowsItsKeyFailsTheWholeTransaction() throws IOException {
    client.call("HSET", "{t}outbox", "first", "v".repeat(600_000));

    client.pipeline("MULTI", "INCR {t}n");
    client.call("HSET", "{t}outbox", "second", "v".repeat(600_000));

    assertThat(client.call("EXEC")).startsWith("-EXECABORT").contains("1 MiB in each value");
    assertThat(client.call("EXISTS", "{t}n")).isEqualTo(":0");
  }

  @Test
  void anUncertainTransactionSaysSoOnce() throws IOException {
    server.store.writeFailures.put("{t}a", Failure.UNCERTAIN);

    assertThat(client.pipeline("MULTI", "INCR {t}a", "INCR {t}b", "EXEC").getLast())
        .startsWith("-UNCERTAIN");
  }

  @Test
  void aFailedWatchOfAFurtherKeyLetsNoTransactionRun() throws IOException {
    server.store.watchesHold = true;
    server.store.failures.put("{t}b", Failure.REFUSED);

    List<String> replies = client.pipeline("WATCH {t}a", "WATCH {t}b", "MULTI", "INCR {t}a");
    client.send("EXEC\r\n");

    assertThat(replies.get(1)).startsWith("-REFUSED");
    assertThat(client.reply()).isEqualTo("[]");
    assertThat(server.store.values).isEmpty();
  }

  @Test
  void aServerWithoutAMapGivesNoLastingError() throws IOException {
    try (var starting = new TestServer(Authenticator.OPEN)) {
      assertThat(starting.connect().pipeline("MULTI", "INCR {t}a", "INCR {t}b", "EXEC").getLast())
          .isEqualTo("[:1, :1]");
    }
  }

  @Test
  void untilTheUpgradeIsFinishedNothingIsAtomicAcrossKeys() throws IOException {
    server.stayAtTheLastRelease();

    assertThat(client.pipeline("MSET {t}a 1 {t}b 2", "MGET {t}a {t}b"))
        .containsExactly("+OK", "[1, 2]");
    assertThat(server.store.started).hasValue(4);
    assertThat(client.pipeline("RENAME {t}a {t}b", "RENAME a b", "WATCH {t}a {t}b"))
        .allMatch(reply -> reply.contains("no atomic commands on several keys"));
    assertThat(client.pipeline("UNWATCH", "MULTI", "INCR {t}a", "INCR {t}b", "EXEC").getLast())
        .startsWith("-EXECABORT");
    assertThat(client.call("EVAL", "return redis.call('get', '{t}b')", "1", "{t}a"))
        .contains("only one key");
  }
}
