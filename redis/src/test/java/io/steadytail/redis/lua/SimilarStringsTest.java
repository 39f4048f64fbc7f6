package io.steadytail.redis.lua;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Content;
import io.steadytail.redis.script.Invocation;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An open bug: see journal/bugs/similar-strings-time-a-script-out.md. A table lists its keys in an
 * order that follows from their hashes, so that order shows a shared chain, and no clock is needed.
 */
class SimilarStringsTest {
  /** Fills a table with 50 strings of 211 bytes, which differ only in an id of four. */
  private static final String SCRIPT =
      """
      local rows, order = {}, {}
      for i = 1, 50 do
        rows[string.rep('x', place) .. (first + i) .. string.rep('x', 207 - place)] = i
      end
      for _, i in pairs(rows) do order[#order + 1] = i end
      return 'order ' .. table.concat(order, ' ')
      """;

  @Test
  void longStringsThatDifferAnywhereHashApart() throws Exception {
    var sandbox = new Sandbox();
    assertThat(orderOf(sandbox, 1000, 207)).isNotEqualTo(orderOf(sandbox, 2345, 207));

    String one = orderOf(sandbox, 1000, 8);
    String other = orderOf(sandbox, 2345, 8);

    KnownBug.expectFailure("one chain", () -> assertThat(one).as("one chain").isNotEqualTo(other));
  }

  private static String orderOf(Sandbox sandbox, int firstId, int placeOfId) {
    byte[] script =
        ("local first, place = " + firstId + ", " + placeOfId + "\n" + SCRIPT).getBytes(UTF_8);
    var call = new Invocation(script, 1, List.of(), Invocation.Mode.READ, false, 0);
    byte[] reply = sandbox.run(new byte[1], call.toCommand(), Content.ABSENT, 1).reply();
    String order = new String(reply, UTF_8);
    assertThat(order).contains("order ");
    return order;
  }
}
