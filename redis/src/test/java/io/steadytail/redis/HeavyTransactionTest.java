package io.steadytail.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.transport.Authenticator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeavyTransactionTest {
  /** A replica runs it at a stretch on its loop. */
  @Test
  void aTransactionOfEightLargestSearchesIsStoppedAndAppliesNothing() throws Exception {
    String members = IntStream.range(0, 4000).mapToObj(i -> " 0 0 m" + i).collect(joining());
    String corners =
        IntStream.range(0, 250)
            .mapToObj(i -> Math.cos(Math.TAU * i / 250) + " " + Math.sin(Math.TAU * i / 250))
            .collect(joining(" "));
    String search = "GEOSEARCH k BYPOLYGON 250 " + corners + " DESC COUNT 1\r\n";
    try (var server = new TestServer(Authenticator.OPEN)) {
      TestServer.Client client = server.connect();
      assertThat(client.call(("GEOADD k" + members).split(" ", -1))).isEqualTo(":4000");
      client.send("MULTI\r\nZREM k m0\r\n" + search.repeat(8) + "EXEC\r\n");
      assertThat(client.replies(11).getLast())
          .contains("over the limit on work")
          .doesNotContain("[m");
      assertThat(client.call("ZCARD", "k")).isEqualTo(":4000");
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
