package io.steadytail.cluster.plan;

import static java.util.Objects.requireNonNull;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps a partition's copies in different zones through every step of a plan (R6). Two copies in
 * one zone can acknowledge a write by themselves, and it is then lost with that zone.
 */
public final class Zones {
  private Zones() {}

  /** The moves that may come next, those that leave the zones least crowded first. */
  public static List<Placement> movesToward(ClusterMap map, Placement from, List<Integer> planned) {
    List<Integer> coming = planned.stream().filter(id -> !from.members().contains(id)).toList();
    return from.members().stream()
        .filter(id -> !planned.contains(id))
        .flatMap(leaver -> coming.stream().map(newcomer -> from.copying(leaver, newcomer)))
        .filter(move -> !crowdsNeedlessly(map, move))
        .sorted(Comparator.comparingLong(move -> crowding(zonesOf(map, move.promoted()))))
        .toList();
  }

  /**
   * Whether a move gives a zone a further copy, though another zone has an active node and none.
   */
  public static boolean crowdsNeedlessly(ClusterMap map, Placement move) {
    List<String> after = zonesOf(map, move.promoted());
    return crowding(after) > crowding(zonesOf(map, move))
        && map.members().values().stream()
            .anyMatch(
                node -> node.status() == Member.Status.ACTIVE && !after.contains(node.zone()));
  }

  private static long crowding(List<String> zones) {
    return zones.size() - zones.stream().distinct().count();
  }

  private static List<String> zonesOf(ClusterMap map, Placement placement) {
    return placement.members().stream()
        .filter(id -> !map.isRemoved(id))
        .map(id -> requireNonNull(map.member(id)).zone())
        .toList();
  }
}
