package io.steadytail.redis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import io.steadytail.transport.Authenticator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeavyTransactionTest {
  /** A replica runs it at a stretch on its loop, but the limit on work is for each command. */
  @Test
  void aTransactionWorksNoLongerThanTheLargestSearch() throws Exception {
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
      long found = client.replies(11).getLast().split("\\[m", -1).length - 1L;

      KnownBug.expectFailure(
          "largest searches at a stretch",
          () -> assertThat(found).as("largest searches at a stretch").isLessThanOrEqualTo(1));
    }
  }
}
