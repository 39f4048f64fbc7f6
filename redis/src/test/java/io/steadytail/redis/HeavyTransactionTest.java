package io.steadytail.redis;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.redis.pipeline.Traffic;
import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeavyTransactionTest {
  private static final int CROWD = 12;
  private static final String MEMBERS =
      IntStream.range(0, 4000).mapToObj(i -> " 0 0 m" + i).collect(joining());
  private static final String CORNERS =
      IntStream.range(0, 250)
          .mapToObj(i -> Math.cos(Math.TAU * i / 250) + " " + Math.sin(Math.TAU * i / 250))
          .collect(joining(" "));
  private static final String SEARCH = "GEOSEARCH k BYPOLYGON 250 " + CORNERS + " DESC COUNT 1\r\n";

  /** A replica runs it at a stretch on its loop. */
  @Test
  void aTransactionOfEightLargestSearchesIsStoppedAndAppliesNothing() throws Exception {
    try (var server = new TestServer(Authenticator.OPEN)) {
      TestServer.Client client = server.connect();
      assertThat(client.call(("GEOADD k" + MEMBERS).split(" ", -1))).isEqualTo(":4000");
      client.send("MULTI\r\nZREM k m0\r\n" + SEARCH.repeat(8) + "EXEC\r\n");
      assertThat(client.replies(11).getLast())
          .contains("over the limit on work")
          .doesNotContain("[m");
      assertThat(client.call("ZCARD", "k")).isEqualTo(":4000");
    }
  }

  /** An open bug: it runs at a stretch on a loop, whose reads should take under 5 ms. */
  @Test
  void theLongestLegalCommandLeavesOtherReadsTheirTime() throws Exception {
    List<byte[]> words =
        IntStream.range(0, 60_000)
            .boxed()
            .flatMap(i -> Stream.of("13.4", "52.5", Integer.toString(i, 36)))
            .map(word -> word.getBytes(UTF_8))
            .toList();
    List<Command> fill = List.of(new Command.Typed(Verb.GEOADD, words, 0));
    var thread = ManagementFactory.getThreadMXBean();

    long before = thread.getCurrentThreadCpuTime();
    var applied = Commands.apply(fill, Content.ABSENT, 0);
    var took = Duration.ofNanos(thread.getCurrentThreadCpuTime() - before);

    assertThat(applied.answers()).allMatch(Answer::isDone);
    assertThat(took).as("far more than the bug's 0.4 s").isLessThan(Duration.ofSeconds(10));
    KnownBug.expectFailure(
        "CPU time", () -> assertThat(took).as("CPU time").isLessThan(Duration.ofMillis(5)));
  }

  @Test
  void aFloodOfTheLargestSearchesIsSpreadOverTheLoopsTurns() throws Exception {
    try (var server = new TestServer(Authenticator.OPEN)) {
      server.connect().call(("GEOADD slow" + MEMBERS).split(" ", -1));
      server.onLoop(() -> server.store.hold(true));
      int before = server.store.started.get();
      List<TestServer.Client> crowd = new ArrayList<>();
      for (int i = 0; i < CROWD; i++) {
        crowd.add(server.connect());
        crowd.getLast().send("MULTI\r\n" + SEARCH.replace(" k ", " slow ").repeat(7) + "EXEC\r\n");
      }
      eventually(() -> assertThat(server.store.started).hasValue(before + CROWD));
      var most = new CompletableFuture<Long>();
      server.loop.execute(() -> watchTurns(server, 0, 0, most));
      server.loop.execute(() -> server.store.hold(false));

      assertThat(most.get(1, TimeUnit.MINUTES)).as("answered in one turn").isLessThan(CROWD / 2);
      for (TestServer.Client each : crowd) {
        assertThat(each.replies(9).getLast()).contains("[m");
      }
    }
  }

  private static void watchTurns(
      TestServer server, long seen, long most, CompletableFuture<Long> result) {
    long answered = server.part.traffic().total(Traffic.Event.HITS);
    long nowMost = Math.max(most, answered - seen);
    if (answered == CROWD) {
      result.complete(nowMost);
    } else {
      server.loop.schedule(0, () -> watchTurns(server, answered, nowMost, result));
    }
  }

  @Test
  void aCommandThatCanNeverRunHereDiscardsItsTransaction() throws Exception {
    try (var server = new TestServer(Authenticator.OPEN)) {
      TestServer.Client client = server.connect();
      client.call("GEOADD", "k", "13.4", "52.5", "ada");
      for (String command :
          List.of(
              "GEORADIUS k 13.4 52.5 50 km STORE other",
              "GEORADIUSBYMEMBER k ada 50 km STOREDIST other",
              "GEOSEARCH k BYPOLYGON 257" + " 0 0".repeat(257))) {
        assertThat(client.pipeline("MULTI", command, "DEL k", "EXEC").getLast())
            .startsWith("-EXECABORT");
      }
      assertThat(client.call("ZCARD", "k")).isEqualTo(":1");
    }
  }
}
