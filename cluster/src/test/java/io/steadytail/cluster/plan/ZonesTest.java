package io.steadytail.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZonesTest {
  private final Random random = new Random(1);

  @Test
  void everyWayToAPlanGetsThereAndKeepsTheZonesApart() {
    for (int round = 0; round < 1000; round++) {
      ClusterMap map = changedCluster(1 + random.nextInt(5));
      var planner =
          new Planner(
              map.members().values(),
              map.placements().stream().map(Placement::members).toList(),
              Planner.Unable.NOBODY);
      List<List<Integer>> plan = planner.finish();
      for (int partition = 0; partition < plan.size(); partition++) {
        followEveryWay(map, map.placements().get(partition), plan.get(partition));
      }
    }
  }

  private static void followEveryWay(ClusterMap map, Placement from, List<Integer> planned) {
    List<Placement> moves = Zones.movesToward(map, from, planned);
    assertThat(moves.isEmpty()).isEqualTo(from.members().containsAll(planned));
    long possible =
        zonesOf(map.present().stream().filter(node -> node.status() == Member.Status.ACTIVE));
    for (Placement move : moves) {
      long before = zonesOf(copies(map, from)) + (map.isRemoved(move.leaver()) ? 1 : 0);
      assertThat(zonesOf(copies(map, move.promoted())))
          .as("zones after %s among %s", move, map.members())
          .isGreaterThanOrEqualTo(Math.min(before, possible));
      followEveryWay(map, move.promoted(), planned);
    }
  }

  /** A cluster in which some nodes have just joined, and others are leaving or were given up. */
  private ClusterMap changedCluster(int zones) {
    List<Member> founders = nodes(1, random.nextInt(3, 9), zones);
    ClusterMap first = FirstMap.of(new UUID(1, 2), founders, 32);
    List<Member> changes = new ArrayList<>(nodes(100, random.nextInt(3, 7), zones));
    for (Member founder : founders.subList(0, random.nextInt(4))) {
      changes.add(
          founder.withStatus(random.nextBoolean() ? Member.Status.LEAVING : Member.Status.REMOVED));
    }
    return MapDelta.next(first, changes, new TreeMap<>()).applyTo(first);
  }

  private List<Member> nodes(int firstId, int count, int zones) {
    return IntStream.range(firstId, firstId + count)
        .mapToObj(
            id ->
                new Member(
                    id,
                    "n" + id,
                    "z" + random.nextInt(zones),
                    "h" + id,
                    1,
                    1,
                    Member.Status.ACTIVE))
        .toList();
  }

  private static Stream<Member> copies(ClusterMap map, Placement placement) {
    return placement.members().stream().filter(id -> !map.isRemoved(id)).map(map::member);
  }

  private static long zonesOf(Stream<Member> nodes) {
    return nodes.map(Member::zone).distinct().count();
  }
}
