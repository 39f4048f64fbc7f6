package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotKeyPipelineTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  HotKeyPipelineTest() throws IOException {}

  @Test
  void setsOfOneKeyShareWritesAndTheLastOneStays() throws IOException {
    List<String> commands = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      commands.addAll(List.of("SET k " + i, "GET k"));
      expected.addAll(List.of("+OK", "" + i));
    }
    assertThat(client.pipeline(commands.toArray(String[]::new))).isEqualTo(expected);
    assertThat(server.store.values.get("k")).asString(ISO_8859_1).isEqualTo("999");
    assertThat(server.store.started).hasValueLessThan(200);
  }

  @Test
  void sharingNeverShowsInTheAnswers() throws IOException {
    var random = new Random(1);
    List<String> keys = List.of("{t}a", "{t}a", "{t}a", "{t}b", "c");
    Map<String, String> model = new HashMap<>();
    List<String> commands = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      String a = keys.get(random.nextInt(keys.size()));
      String b = keys.get(random.nextInt(keys.size()));
      String held = model.getOrDefault(a, "$-1");
      String[] step =
          switch (random.nextInt(12)) {
            case 0 -> new String[] {"DEL " + a, model.remove(a) == null ? ":0" : ":1"};
            case 1 -> new String[] {"EXISTS " + a, model.containsKey(a) ? ":1" : ":0"};
            case 2 -> new String[] {"MGET " + a, "[" + held + "]"};
            case 3 ->
                new String[] {
                  "MGET " + b + " " + a, List.of(model.getOrDefault(b, "$-1"), held).toString()
                };
            case 4, 5, 6, 7 -> new String[] {"GET " + a, held};
            default -> {
              model.put(a, "v" + i);
              yield new String[] {"SET " + a + " v" + i, "+OK"};
            }
          };
      commands.add(step[0]);
      expected.add(step[1]);
    }
    assertThat(client.pipeline(commands.toArray(String[]::new))).isEqualTo(expected);
  }

  @Test
  void afterARefusalAReadFindsWhatWasThereBefore() throws IOException {
    client.call("SET", "k", "old");
    server.store.writeFailures.put("k", Failure.REFUSED);
    assertThat(client.pipeline("SET k 1", "GET k", "SET k 2", "GET k"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("-REFUSED", "old", "-REFUSED", "old");
  }

  @Test
  void aWriteWithNoKnownOutcomeIsShownToNobody() throws IOException {
    server.store.writeFailures.put("k", Failure.UNCERTAIN);
    assertThat(client.pipeline("SET k 1", "GET k", "SET k 2", "GET other"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("-UNCERTAIN", "-REFUSED", "-UNCERTAIN", "$-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET slow 1", "INCR slow", "DEL slow"})
  void commandsThatWaitedLongForOneThatFailsAreRefusedUntried(String command) throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send((command + "\r\nGET slow\r\n").repeat(20) + "GET other\r\n");
    eventually(() -> assertThat(server.store.started).hasValue(2));
    Thread.sleep(500);
    server.store.failures.put("slow", Failure.REFUSED);
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.replies(40)).allMatch(reply -> reply.contains("not applied"));
    assertThat(client.reply()).isEqualTo("$-1");
    assertThat(server.store.started).hasValue(2);
  }

  /** The young write outlives the refusals, so the slot always has an unfinished command. */
  @ParameterizedTest
  @ValueSource(strings = {"SET slow 1\r\n", "INCR slow\r\n"})
  void writesShareAgainOnceTheOneThatTookThemAlongIsRefusedUntried(String write) throws Exception {
    server.onLoop(() -> server.store.hold(true));
    client.send(write);
    eventually(() -> assertThat(server.store.started).hasValue(1));
    sendAndAwaitAdmission(write, "old");
    Thread.sleep(500);
    sendAndAwaitAdmission(write, "young");
    server.onLoop(
        () -> {
          server.store.failures.put("slow", Failure.REFUSED);
          server.store.hold(true);
          return server.store.failures.remove("slow");
        });
    assertThat(client.replies(2)).allMatch(reply -> reply.startsWith("-REFUSED"));
    int before = server.store.started.get();

    sendAndAwaitAdmission(write.repeat(200), "last");
    server.onLoop(() -> server.store.hold(false));

    assertThat(client.replies(204).subList(2, 204)).noneMatch(reply -> reply.startsWith("-"));
    assertThat(server.store.started).hasValueLessThan(before + 20);
  }

  private void sendAndAwaitAdmission(String commands, String marker) throws Exception {
    client.send(commands + "SET " + marker + " v\r\n");
    while (!server.store.values.containsKey(marker)) {
      Thread.sleep(1);
    }
  }

  @Test
  void theReplicasDecideWhetherAnExpiryTimeHasPassed() throws IOException {
    client.pipeline("SET k v PXAT 1", "GET k");
    assertThat(server.store.started).hasValue(2);
  }
}
