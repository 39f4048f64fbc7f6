package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HotKeyPipelineTest {
  private static final String LARGE = "x".repeat(900_000);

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
  void sharingNeverShowsInTheAnswersOfConditionalWrites() throws IOException {
    List<String> steps =
        List.of(
            "HINCRBY k n 1",
            "INCR k",
            "EXPIRE k 100",
            "MULTI;HINCRBY k n 1;HGETALL k;EXEC",
            "MULTI;" + "HINCRBY k n 1;HGETALL k;".repeat(3) + "EXEC",
            "WATCH k;MULTI;HINCRBY k n 1;EXEC",
            "EVAL \"return redis.call('hincrby', KEYS[1], 'n', 1)\" 1 k",
            "EVAL \"return redis.call('hincrby', KEYS[1], 'n', 1) .. (' '):rep(99999)\" 1 k",
            "MULTI;HINCRBY k n 1;EVAL \"return redis.call('time')\" 1 k;EXEC",
            "SET s a;SET s b EX 100;GET s");
    List<String> commands =
        new Random(1)
            .ints(50, 0, steps.size())
            .mapToObj(steps::get)
            .flatMap(step -> Stream.of(step.split(";", -1)))
            .toList();
    server.store.refusesLives = true;
    client.call("HSET", "k", "large", LARGE);
    List<String> alone = oneByOne(commands);
    client.call("DEL", "k");
    client.call("HSET", "k", "large", LARGE);

    List<String> shared = server.connect().pipeline(commands.toArray(String[]::new));

    assertThat(shared).map(HotKeyPipelineTest::shortened).isEqualTo(alone);
  }

  @Test
  void aRunawayScriptRefusesNoOtherInItsPipeline() throws IOException {
    String count = "EVAL \"return redis.call('incr', KEYS[1])\" 1 k";
    String runaway = "EVAL \"return ('a'):rep(40):find(('a*'):rep(40) .. 'b')\" 1 k";

    assertThat(client.pipeline(count, runaway, "INCR k", count))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly(":1", "-ERR", ":2", ":3");
  }

  @ParameterizedTest
  @CsvSource({
    "HSET k large, HINCRBY k n 1;HGETALL k;HSETNX k n 0;HVALS k, DEL k;HSET k a b;HGETALL k",
    "SET k, APPEND k a;GET k;APPEND k b;GETEX k PERSIST, INCR k;GETSET k 1;INCR k;GETDEL k"
  })
  void aTransactionReturnsEightLargeValues(String fill, String repeated, String last)
      throws IOException {
    String[] filling = (fill + " " + LARGE).split(" ", -1);
    String[] commands = ((repeated + ";").repeat(3) + last).split(";", -1);
    client.call(filling);
    List<String> alone = oneByOne(List.of(commands));
    client.call("DEL", "k");
    client.call(filling);

    client.call("MULTI");
    client.pipeline(commands);

    assertThat(shortened(client.call("EXEC"))).isEqualTo(alone.toString());
  }

  /** An open bug. */
  @Test
  void soDoesOneThatRenewsEachValueAsItReadsIt() throws Exception {
    client.call("SET", "k", LARGE);
    client.pipeline(("MULTI" + ";APPEND k a;GETEX k EX 100".repeat(8)).split(";", -1));

    String reply = shortened(client.call("EXEC"));

    boolean toldWhyNot = reply.matches("-ERR not applied: .* at most 4 MiB");
    assertThat(client.call("STRLEN", "k")).isEqualTo(toldWhyNot ? ":900000" : ":900008");
    KnownBug.expectFailure("at most 4 MiB", () -> assertThat(reply).startsWith("[:900001"));
  }

  @Test
  void soDoesATransactionWithAScript() throws Exception {
    client.call("HSET", "k", "large", LARGE);
    String queued = "MULTI;HINCRBY k n 1;EVAL '' 1 k" + ";HGETALL k".repeat(8);
    client.pipeline(queued.split(";", -1));

    String reply = shortened(client.call("EXEC"));

    assertThat(client.call("HGET", "k", "n")).isEqualTo("1");
    assertThat(reply).isEqualTo("[:1, $-1" + ", [large, (large), n, 1]".repeat(8) + "]");
  }

  private List<String> oneByOne(List<String> commands) throws IOException {
    List<String> replies = new ArrayList<>();
    for (String command : commands) {
      replies.add(shortened(client.pipeline(command).getFirst()));
    }
    return replies;
  }

  private static String shortened(String reply) {
    return reply.replace(LARGE, "(large)");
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
