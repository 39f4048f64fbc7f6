package io.steadytail.redis.topology;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DealByShardTest {
  private static final int PARTITIONS = ClusterMap.DEFAULT_PARTITIONS;
  private static final int SLOTS_EACH = Slots.COUNT / PARTITIONS;
  private static final DealByShard SECOND_SHARD = new DealByShard(1, 10);

  @Test
  void everySlotGoesToTheShardOfANodeThatHoldsIt() {
    ClusterMap map = cluster(7, 4);
    Topology topology = dealWithout(map);
    BitSet own = ownSlots(topology);
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      int partition = slot / SLOTS_EACH;
      assertThat(addressOf(topology, slot))
          .isIn(
              map.placements().get(partition).members().stream()
                  .map(id -> "host" + id + ":" + (7010 + 10 * (partition % 4)))
                  .toList());
      assertThat(own.get(slot)).isEqualTo(addressOf(topology, slot).equals("host1:7020"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 8, 12, 16})
  void shardsGetEvenShares(int shards) {
    double even = PARTITIONS / 3.0 / shards;
    assertThat(partitionsByAddress(dealWithout(cluster(3, shards))).values())
        .hasSize(3 * shards)
        .allSatisfy(count -> assertThat((double) count).isBetween(even - 4, even + 4));
  }

  @Test
  void onlyADeadNodesSlotsMoveAndBothOthersShareThem() {
    Topology before = dealWithout(cluster(3, 2));
    Topology after = dealWithout(cluster(3, 2), 2);
    for (int slot = 0; slot < Slots.COUNT; slot += SLOTS_EACH) {
      if (!addressOf(before, slot).startsWith("host2")) {
        assertThat(addressOf(after, slot)).isEqualTo(addressOf(before, slot));
      }
    }
    assertThat(partitionsByAddress(after))
        .containsOnlyKeys("host1:7010", "host1:7020", "host3:7010", "host3:7020")
        .allSatisfy((_, count) -> assertThat(count).isBetween(505L, 519L));
  }

  @Test
  void aLeavingNodeHasNoSlotsThoughItStillHoldsThem() {
    ClusterMap map = cluster(4, 1);
    map.members().put(2, map.member(2).withStatus(Member.Status.LEAVING));
    assertThat(partitionsByAddress(dealWithout(map)))
        .containsOnlyKeys("host1:7010", "host3:7010", "host4:7010");
  }

  @Test
  void slotsWhoseHoldersAreAllDownStayHere() {
    assertThat(partitionsByAddress(dealWithout(cluster(4, 2), 2, 3, 4)))
        .containsOnlyKeys("host1:7010", "host1:7020");
  }

  @Test
  void eachShardIsOneNodeWithAnIdOfItsOwn() {
    List<String> lines = nodeLines(dealWithout(cluster(3, 4)));
    assertThat(lines.stream().map(line -> line.split(" ", 2)[0]))
        .hasSize(12)
        .doesNotHaveDuplicates()
        .allMatch(id -> id.matches("[0-9a-f]{40}"));
    assertThat(lines)
        .filteredOn(line -> line.contains("myself"))
        .singleElement()
        .asString()
        .contains(" host1:7020@");
  }

  private static List<String> nodeLines(Topology topology) {
    return new String(((Resp.Verbatim) topology.nodes()).text(), UTF_8).lines().toList();
  }

  /** Those that {@code CLUSTER NODES} lists for "myself". */
  private static BitSet ownSlots(Topology topology) {
    var own = new BitSet();
    nodeLines(topology).stream()
        .filter(line -> line.contains("myself"))
        .flatMap(line -> Stream.of(line.split(" ")).skip(8))
        .map(range -> range.split("-", 2))
        .forEach(ends -> own.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]) + 1));
    return own;
  }

  private static Topology dealWithout(ClusterMap map, Integer... down) {
    return SECOND_SHARD.of(map, map.member(1), Set.of(down));
  }

  private static Map<String, Long> partitionsByAddress(Topology topology) {
    return IntStream.range(0, PARTITIONS)
        .boxed()
        .collect(groupingBy(partition -> addressOf(topology, partition * SLOTS_EACH), counting()));
  }

  private static String addressOf(Topology topology, int slot) {
    return topology.ranges().stream()
        .filter(range -> slot < range.to())
        .map(range -> range.server().host() + ":" + range.server().port())
        .findFirst()
        .orElseThrow();
  }

  private static ClusterMap cluster(int nodes, int shards) {
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n", "z", "host" + id, 7000, shards, Member.Status.ACTIVE));
    }
    List<Placement> placements =
        IntStream.range(0, PARTITIONS)
            .mapToObj(p -> IntStream.range(p, p + 3).mapToObj(i -> 1 + i % nodes).toList())
            .map(ids -> Placement.stable(1, ids))
            .toList();
    return new ClusterMap(new UUID(1, 1), nodes, members, placements);
  }
}
