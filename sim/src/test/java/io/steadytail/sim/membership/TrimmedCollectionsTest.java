package io.steadytail.sim.membership;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.overload.FullSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A collection that has shrunk is short, but keeps more pages than one fetch can read. */
class TrimmedCollectionsTest {
  private static final int FIELDS = 20_000;
  private static final int AT_ONCE = 200;

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(1));

  @Test
  void aNodeThatMissedAWriteOfOneCopiesItInParts() {
    List<Machine> founders = centre.build(3);
    founders.forEach(machine -> machine.engine = FullSize.engine());
    centre.found(founders);
    growAndTrim(new RedisCaller(centre));
    centre.node(2).stop();
    assertThat(new RedisCaller(centre).call("HSET k missed 1")).isEqualTo(":1");
    List<Body> asked = new ArrayList<>();
    centre.network.addFilter(
        (_, _, message, _) -> {
          if (message instanceof PeerMessage.Exchange exchange) {
            asked.add(exchange.body());
          }
          return true;
        });

    // The restarts empty the sources' caches.
    centre.node(0).stop();
    centre.node(1).stop();
    founders.forEach(Machine::start);
    centre.runFor(30);
    centre.awaitHealthy();

    assertThat(asked.stream().filter(Body.FetchPart.class::isInstance)).isNotEmpty();
    centre.node(0).stop();
    var redis = new RedisCaller(centre);
    assertThat(redis.call("HINCRBY k missed 1")).isEqualTo(":2");
    assertThat(redis.call("HLEN k")).isEqualTo(":" + (AT_ONCE + 1));
  }

  private static void growAndTrim(RedisCaller redis) {
    for (int from = 0; from < FIELDS; from += AT_ONCE) {
      assertThat(redis.call("HSET k " + fields(from, " " + "v".repeat(640))))
          .isEqualTo(":" + AT_ONCE);
    }
    for (int from = AT_ONCE; from < FIELDS; from += AT_ONCE) {
      assertThat(redis.call("HDEL k " + fields(from, ""))).isEqualTo(":" + AT_ONCE);
    }
  }

  private static String fields(int from, String after) {
    return IntStream.range(from, from + AT_ONCE).mapToObj(i -> i + after).collect(joining(" "));
  }
}
