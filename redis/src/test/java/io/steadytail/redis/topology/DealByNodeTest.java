package io.steadytail.redis.topology;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DealByNodeTest {
  private static final int PARTITIONS = ClusterMap.DEFAULT_PARTITIONS;
  private static final int SLOTS_EACH = Slots.COUNT / PARTITIONS;

  @ParameterizedTest
  @CsvSource({"3,3", "4,250", "12,250", "30,1000"})
  void holdersGetEvenSharesInFewRanges(int nodes, int mostRanges) {
    ClusterMap map = cluster(nodes);
    int[] owners = owners(map);

    assertThat(IntStream.range(0, Slots.COUNT))
        .allMatch(slot -> map.placements().get(slot / SLOTS_EACH).members().contains(owners[slot]));
    assertThat(Arrays.stream(owners).boxed().collect(groupingBy(id -> id, counting())).values())
        .hasSize(nodes)
        .allSatisfy(
            slots -> assertThat(slots).isCloseTo(Slots.COUNT / nodes, withinPercentage(10)));
    assertThat(ranges(map)).hasSizeLessThanOrEqualTo(mostRanges);
  }

  /** A client's commands can overtake each other whenever their slot shifts. */
  @Test
  void aMoveShiftsOnlyItsOwnSlotsAndOnlyAtItsEnd() {
    ClusterMap map = cluster(6);
    int[] before = owners(map);
    Placement copying = map.placements().get(7).copying(before[7 * SLOTS_EACH], 6);

    assertThat(owners(with(map, 7, copying))).isEqualTo(before);
    assertThat(owners(with(map, 7, copying.swapped()))).isEqualTo(before);
    int[] after = owners(with(map, 7, copying.swapped().promoted()));
    assertThat(shifted(before, after)).isNotEmpty().allMatch(slot -> slot / SLOTS_EACH == 7);
  }

  @Test
  void aFailureShiftsOnlyThatNodesSlots() {
    int[] before = owners(cluster(6));
    int[] after = owners(cluster(6), 2);

    assertThat(after).doesNotContain(2);
    assertThat(shifted(before, after)).allMatch(slot -> before[slot] == 2);
  }

  @Test
  void slotsWhoseHoldersAreAllDownGoToOtherNodes() {
    assertThat(Arrays.stream(owners(cluster(6), 1, 2, 3)).distinct()).containsOnly(4, 5, 6);
  }

  private static IntStream shifted(int[] before, int[] after) {
    return IntStream.range(0, Slots.COUNT).filter(slot -> before[slot] != after[slot]);
  }

  private static List<Range> ranges(ClusterMap map, Integer... down) {
    return new DealByNode().of(map, map.member(1), Set.of(down)).ranges();
  }

  private static int[] owners(ClusterMap map, Integer... down) {
    int[] owners = new int[Slots.COUNT];
    ranges(map, down).forEach(r -> Arrays.fill(owners, r.from(), r.to(), r.server().nodeId()));
    return owners;
  }

  private static ClusterMap with(ClusterMap map, int partition, Placement placement) {
    var placements = new ArrayList<>(map.placements());
    placements.set(partition, placement);
    return new ClusterMap(map.clusterId(), map.version() + 1, map.members(), placements);
  }

  /** Its partitions come in runs with the same holders, as the planner makes them. */
  private static ClusterMap cluster(int nodes) {
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n", "z", "host" + id, 7000, 4, Member.Status.ACTIVE));
    }
    List<Placement> placements =
        IntStream.range(0, PARTITIONS)
            .map(partition -> partition * nodes / PARTITIONS)
            .mapToObj(run -> IntStream.range(run, run + 3).mapToObj(i -> 1 + i % nodes).toList())
            .map(ids -> Placement.stable(1, ids))
            .toList();
    return new ClusterMap(new UUID(1, 1), nodes, members, placements);
  }
}
