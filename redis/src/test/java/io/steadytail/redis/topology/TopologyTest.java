package io.steadytail.redis.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private final SimWorld world = new SimWorld(1);
  private final LocalMap maps = new LocalMap();
  private final Set<Integer> down = new HashSet<>();
  private final TopologySource source =
      new TopologySource(world.newLoop(), maps, () -> 1, down::contains, new DealByNode());
  private final Redirects connection = new Redirects(source);

  @BeforeEach
  void startWithThreeNodes() {
    growTo(3);
  }

  @Test
  void aRoutedConnectionIsSentOnForSlotsThatLeft() {
    assertThat(keysIn(0, 5461).map(connection::forKey)).containsOnlyNulls();
    growTo(4);
    assertThat(keysIn(0, 4096).map(connection::forKey)).containsOnlyNulls();
    assertThat(keysIn(4096, 5461))
        .allSatisfy(
            key ->
                assertThat(connection.forKey(key))
                    .isEqualTo(Resp.error("MOVED " + Slots.of(key) + " host2:7002")));
  }

  @Test
  void aPlainConnectionIsNeverRedirected() {
    assertThat(keysIn(0, Slots.COUNT).map(connection::forKey)).containsOnlyNulls();
    growTo(4);
    assertThat(keysIn(4096, 5461).map(connection::forKey)).containsOnlyNulls();
  }

  @Test
  void oneHotKeyProvesNothing() {
    byte[] hot = keysIn(4096, 5461).findFirst().orElseThrow();
    IntStream.range(0, 1000).forEach(_ -> connection.forKey(hot));
    growTo(4);
    assertThat(connection.forKey(hot)).isNull();
  }

  @Test
  void aDeadNodesSlotsAreLentToANeighbourAndHandedBack() {
    growTo(4);
    down.add(2);
    assertThat(((Resp.Problem) source.current().moved(5000)).message()).endsWith("host3:7003");
    down.clear();
    world.runFor(Duration.ofSeconds(1));
    assertThat(((Resp.Problem) source.current().moved(5000)).message()).endsWith("host2:7002");
  }

  @Test
  void aNodeThatWasAloneDoesNotMistakePlainClients() {
    down.addAll(List.of(2, 3));
    assertThat(keysIn(0, Slots.COUNT).map(connection::forKey)).containsOnlyNulls();
    down.clear();
    world.runFor(Duration.ofSeconds(1));
    assertThat(keysIn(0, Slots.COUNT).map(connection::forKey)).containsOnlyNulls();
  }

  private void growTo(int nodes) {
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n", "z", "host" + id, 7000 + id, 1, Member.Status.ACTIVE));
    }
    maps.offer(new ClusterMap(new UUID(1, 1), nodes, members, List.of()));
    world.runFor(Duration.ofSeconds(1));
  }

  private static Stream<byte[]> keysIn(int fromSlot, int toSlot) {
    return IntStream.range(0, 2000)
        .mapToObj(i -> ("rider:" + i).getBytes(UTF_8))
        .filter(key -> Slots.of(key) >= fromSlot && Slots.of(key) < toSlot);
  }
}
