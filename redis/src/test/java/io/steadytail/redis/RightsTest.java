package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RightsTest {
  private static final class Users implements Authenticator {
    private final Map<Credentials, Rights> users =
        Map.of(
            new Credentials("viewer", "v"), Rights.READ,
            new Credentials("ops", "o"), Rights.ADMIN,
            new Credentials("default", "d"), Rights.WRITE);

    @Override
    public Rights anonymous() {
      return null;
    }

    @Override
    public CompletableFuture<Optional<Rights>> authenticate(
        Credentials credentials, Visitor visitor) {
      return CompletableFuture.supplyAsync(() -> Optional.ofNullable(users.get(credentials)));
    }
  }

  @AutoClose private final TestServer server = new TestServer(new Users()).withMap();
  private final TestServer.Client client = server.connect();

  RightsTest() throws IOException {}

  @Test
  void eachCommandRunsWithTheRightsOfTheLoginBeforeIt() throws IOException {
    String[][] script = {
      {"GET a", "-NOAUTH"},
      {"CLUSTER SLOTS", "-NOAUTH"},
      {"HELLO 3", "-NOAUTH"},
      {"AUTH wrong", "-WRONGPASS"},
      {"HELLO 3 AUTH viewer wrong", "-WRONGPASS"},
      {"SET a 1", "-NOAUTH"},
      {"AUTH d", "+OK"},
      {"SET a 1", "+OK"},
      {"FLUSHDB", "-NOPERM"},
      {"FLUSHALL", "-NOPERM"},
      {"CLIENT LIST", "-NOPERM"},
      {"CLIENT KILL USER ops", "-NOPERM"},
      {"CLIENT INFO", "id=1 "},
      {"HELLO 3 AUTH viewer v", "%[server,"},
      {"SET a 2", "-NOPERM"},
      {"DEL a", "-NOPERM"},
      {"SETNX a 2", "-NOPERM"},
      {"RENAME {a}1 {a}2", "-NOPERM"},
      {"GEORADIUS {a}1 0 0 5 km STORE {a}2", "-NOPERM"},
      {"ZUNION 2 {a}1 {a}2", "["},
      {"GETEX a PERSIST", "-NOPERM"},
      {"MULTI", "+OK"},
      {"INCR a", "-NOPERM"},
      {"EXEC", "-EXECABORT"},
      {"MULTI", "+OK"},
      {"GET a", "+QUEUED"},
      {"EXEC", "[1]"},
      {"SLOWLOG RESET", "-NOPERM"},
      {"KEYS *", "[a]"},
      {"AUTH wrong", "-WRONGPASS"},
      {"GET a", "1"},
      {"AUTH ops o", "+OK"},
      {"CLIENT LIST", "txt:id=1 "},
      {"CLIENT KILL USER viewer SKIPME no", ":0"},
      {"FLUSHDB", "+OK"},
      {"DBSIZE", ":0"},
      {"RESET", "+RESET"},
      {"GET a", "-NOAUTH"}
    };
    var all = new StringBuilder();
    for (String[] step : script) {
      all.append(step[0]).append("\r\n");
    }
    client.send(all.toString());
    for (String[] step : script) {
      assertThat(client.reply()).as(step[0]).startsWith(step[1]);
    }
  }

  @Test
  void aReadersScriptsDoNotPushOutAWriters() throws IOException {
    client.call("AUTH", "d");
    String loaded = client.call("SCRIPT", "LOAD", "return 1");
    client.call("AUTH", "viewer", "v");
    for (int i = 0; i < 40; i++) {
      assertThat(client.call("SCRIPT", "LOAD", " ".repeat(250_000) + "return " + i)).hasSize(40);
    }

    assertThat(client.call("EVALSHA_RO", loaded, "0")).isEqualTo(":1");
  }

  @Test
  void aReaderMayRunAReadOnlyScriptInATransaction() throws Exception {
    String[] script = {"EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "a"};
    assertThat(client.pipeline("AUTH d", "SET a 1", "AUTH viewer v")).containsOnly("+OK");
    assertThat(client.call(script)).isEqualTo("1");

    assertThat(client.call("MULTI")).isEqualTo("+OK");
    assertThat(client.call(script)).isEqualTo("+QUEUED");

    assertThat(client.pipeline("GET a", "EXEC")).containsExactly("+QUEUED", "[1, 1]");

    String writing = "EVAL_RO \"return redis.call('DEL', KEYS[1])\" 1 a";
    String lengthy = "EVAL_RO \"return ('x'):rep(99999)\" 1 a";
    assertThat(client.pipeline("MULTI", writing, "GET a", lengthy, "EXEC").getLast())
        .matches("\\[-ERR Write commands are not allowed.*, 1, x{99999}]");
    String stopped = "EVAL_RO \"return redis.call('GET', 'other')\" 1 a";
    assertThat(client.pipeline("MULTI", stopped, "EXEC").getLast()).startsWith("-EXECABORT");
  }

  @Test
  void aReaderMayReadUnderAWatch() throws IOException {
    String script = "EVAL_RO \"return redis.call('GET', KEYS[1])\" 1 a";
    assertThat(client.pipeline("AUTH d", "SET a 1", "AUTH viewer v")).containsOnly("+OK");

    for (String read : new String[] {"GET a", script}) {
      server.store.watchesHold = true;
      assertThat(client.pipeline("WATCH a", "MULTI", read, "EXEC"))
          .containsExactly("+OK", "+OK", "+QUEUED", "[1]");

      server.store.watchesHold = false;
      assertThat(client.pipeline("WATCH a", "MULTI", read, "EXEC").getLast()).isEqualTo("[]");
    }
    assertThat(client.pipeline("WATCH a", "MULTI", "DEL a", "EXEC").getLast())
        .startsWith("-EXECABORT");
    assertThat(client.call("GET", "a")).isEqualTo("1");
  }

  @Test
  void onlyAUserMaySendLargeRequests() throws IOException {
    String large = TestServer.Client.framed("SET", "a", "v".repeat(100_000));
    client.send("AUTH d\r\n" + large);
    assertThat(client.replies(2)).containsExactly("+OK", "+OK");

    var stranger = server.connect();
    stranger.send("*2\r\n$4\r\nAUTH\r\n$100000\r\n");
    assertThat(stranger.reply()).contains("unauthenticated");
    assertThat(stranger.atEnd()).isTrue();
  }
}
