package io.steadytail.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.transport.Authenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PipeliningTest {
  @AutoClose private final TestServer server = new TestServer(Authenticator.OPEN);
  private final TestServer.Client client = server.connect();

  PipeliningTest() throws IOException {}

  @Test
  void aPipelineSeesWhatOneCommandAtATimeWouldSee() throws IOException {
    var random = new Random(1);
    Map<String, String> model = new HashMap<>();
    List<String> commands = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      String a = "k" + random.nextInt(40);
      String b = "k" + random.nextInt(40);
      switch (random.nextInt(4)) {
        case 0 -> {
          commands.add("MSET %s a%d %s b%d".formatted(a, i, b, i));
          model.put(a, "a" + i);
          model.put(b, "b" + i);
          expected.add("+OK");
        }
        case 1 -> {
          commands.add("DEL " + a + " " + b);
          expected.add(
              ":" + ((model.remove(a) == null ? 0 : 1) + (model.remove(b) == null ? 0 : 1)));
        }
        case 2 -> {
          commands.add("MGET " + a + " " + b);
          expected.add(
              List.of(model.getOrDefault(a, "$-1"), model.getOrDefault(b, "$-1")).toString());
        }
        default -> {
          commands.add("GET " + a);
          expected.add(model.getOrDefault(a, "$-1"));
        }
      }
    }
    assertThat(client.pipeline(commands.toArray(String[]::new))).isEqualTo(expected);
  }

  @Test
  void theFirstWriteAfterManyReadsWaitsForThem() throws IOException {
    client.pipeline("SET k 0");
    for (int round = 0; round < 30; round++) {
      List<String> commands = new ArrayList<>(Collections.nCopies(20, "GET k"));
      commands.add("MSET other x k " + (round + 1));
      assertThat(client.pipeline(commands.toArray(String[]::new)).subList(0, 20))
          .containsOnly("" + round);
    }
  }

  @Test
  void writesToUnrelatedKeysOverlap() throws IOException {
    client.pipeline(sets("rider:"));
    assertThat(server.store.mostAtOnce).hasValueGreaterThan(10);
  }

  @Test
  void writesThatShareATagRunOneAfterAnother() throws IOException {
    client.pipeline(sets("{ride:7}:"));
    assertThat(server.store.mostAtOnce).hasValue(1);
  }

  @Test
  void onlyWritesThatReadsQueueBehindAskForAnEarlyCommit() throws IOException {
    client.pipeline("GET a", "SET b 1", "SET c 1");
    client.call("GET", "a");
    client.call("SET", "d", "1");
    assertThat(server.store.promptKeys).isEmpty();

    client.pipeline("SET e 1", "GET a");
    server.connect().call("SET", "other", "1");
    assertThat(server.store.promptKeys).containsExactly("e");
  }

  @Test
  void aScanSeesEarlierWritesAndNoLaterOnes() throws IOException {
    assertThat(client.pipeline("SET a1 x", "SET b x", "SCAN 0 MATCH a*", "SET a2 x"))
        .containsExactly("+OK", "+OK", "[0, [a1]]", "+OK");
  }

  @Test
  void eachReplyUsesTheProtocolOfItsCommand() throws IOException {
    List<String> replies =
        client.pipeline("GET a", "HELLO 3", "GET a", "HELLO 2 AUTH u p", "GET a");
    assertThat(replies).map(reply -> reply.charAt(0)).containsExactly('$', '%', '_', '[', '$');
  }

  @Test
  void onlyAWriteThatChangedNothingIsCalledRetryable() throws IOException {
    server.store.failures.put("refused", Failure.REFUSED);
    server.store.failures.put("lost", Failure.UNCERTAIN);

    assertThat(client.call("SET", "refused", "v")).startsWith("-REFUSED");
    assertThat(client.call("SET", "lost", "v")).startsWith("-UNCERTAIN");
    assertThat(client.call("MGET", "a", "refused")).startsWith("-REFUSED");
    assertThat(client.call("MSET", "refused", "v", "z", "v")).startsWith("-REFUSED");
    assertThat(server.store.values).isEmpty();

    assertThat(client.call("MSET", "a", "v", "refused", "v")).startsWith("-UNCERTAIN only 1 of 2");
    assertThat(client.call("DEL", "a", "refused")).startsWith("-UNCERTAIN");
  }

  @Test
  void equalRepliesThatAreKeptOnceEachLeaveInTheirPlace() throws IOException {
    client.send(("PING\r\n".repeat(700) + "GET a\r\n").repeat(10));
    for (int round = 0; round < 10; round++) {
      assertThat(client.replies(700)).containsOnly("+PONG");
      assertThat(client.reply()).isEqualTo("$-1");
    }
  }

  @Test
  void nothingInATransactionAcrossKeysIsApplied() throws IOException {
    server.stayAtTheLastRelease();
    assertThat(client.pipeline("MULTI", "SET a 1", "SET b 1", "EXEC", "GET a"))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("+OK", "+QUEUED", "-ERR", "-EXECABORT", "$-1");
  }

  @Test
  void aClientThatEndsItsSideStillGetsEveryReply() throws IOException {
    client.send("SET a 1\r\nGET a\r\n".repeat(500));
    client.socket.shutdownOutput();
    assertThat(client.replies(1000)).endsWith("+OK", "1");
    assertThat(client.atEnd()).isTrue();
  }

  @Test
  void aCommandRunsEvenIfTheEndOfInputArrivesWithIt() throws IOException {
    for (int i = 0; i < 300; i++) {
      var brief = server.connect();
      brief.send("SET k" + i + " v\r\n");
      brief.socket.shutdownOutput();
      assertThat(brief.rest()).isEqualTo("+OK\r\n");
    }
  }

  @Test
  void repliesThatFillTheSocketStillReachAClientThatHasEndedItsSide() throws IOException {
    client.call("SET", "k", "v".repeat(1 << 20));
    client.send(setsOfOneTag(50) + "GET k\r\n".repeat(40));
    client.socket.shutdownOutput();
    assertThat(client.replies(90).getLast()).hasSize(1 << 20);
    assertThat(client.atEnd()).isTrue();
  }

  @Test
  void nothingRunsAfterQuitOrAProtocolErrorOrAnHttpHeader() throws IOException {
    for (String last : List.of("QUIT", "*1\r\n+x", "POST / HTTP/1.1")) {
      var other = server.connect();
      other.send("PING\r\n" + last + "\r\nSET a 1\r\n");
      assertThat(other.replies(2)).startsWith("+PONG");
      assertThat(other.atEnd()).isTrue();
    }
    assertThat(server.store.started).hasValue(0);
  }

  /** Each is a write of its own, and waits for the one before. */
  private static String setsOfOneTag(int count) {
    return IntStream.range(0, count).mapToObj(i -> "SET {a}" + i + " 1\r\n").collect(joining());
  }

  private static String[] sets(String prefix) {
    return IntStream.range(0, 100).mapToObj(i -> "SET " + prefix + i + " v").toArray(String[]::new);
  }
}
