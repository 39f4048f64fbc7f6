package io.steadytail.cluster.lead;

import io.steadytail.cluster.plan.Zones;
import io.steadytail.core.Invariant;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.util.Set;

/** What every change of the map must keep true. A leader that would break it stops instead. */
final class Steps {
  private Steps() {}

  /**
   * @param disputed the partitions whose holders have said who the members are
   */
  static void check(ClusterMap map, MapDelta delta, Set<Integer> disputed) {
    ClusterMap next = delta.applyTo(map);
    for (Member member : delta.members()) {
      Member before = map.member(member.id());
      Invariant.check(member.equals(next.named(member.name())), "a name belongs to one member");
      Invariant.check(
          before == null
              || before.isStandIn()
              || (before.name().equals(member.name())
                  && before.shards() == member.shards()
                  && before.disk() <= member.disk()
                  && before.status() != Member.Status.REMOVED
                  && before.status().compareTo(member.status()) <= 0),
          "a member keeps its name and shards, and only moves to later disks and toward removal");
    }
    delta
        .placements()
        .forEach(
            (partition, placement) -> {
              Placement before = map.placements().get(partition);
              Invariant.check(
                  Set.copyOf(placement.holders()).size() == placement.holders().size()
                      && next.members().keySet().containsAll(placement.holders()),
                  "a partition's holders are different members");
              Invariant.check(
                  disputed.contains(partition)
                      ? placement.epoch() > before.epoch()
                      : isStepOfMove(before, placement),
                  "a move takes one step at a time (R6)");
              Invariant.check(
                  disputed.contains(partition) || keepsZonesApart(map, before, placement),
                  "no step crowds a zone that need not be crowded (R6)");
            });
  }

  private static boolean keepsZonesApart(ClusterMap map, Placement before, Placement next) {
    Placement move = before.phase() == Placement.Phase.STABLE ? next : before;
    return next.equals(before.aborted()) || !Zones.crowdsNeedlessly(map, move);
  }

  private static boolean isStepOfMove(Placement before, Placement next) {
    return switch (before.phase()) {
      case STABLE ->
          before.members().contains(next.leaver())
              && next.equals(before.copying(next.leaver(), next.newcomer()));
      case COPYING -> next.equals(before.swapped()) || next.equals(before.aborted());
      case SWAPPED -> next.equals(before.promoted()) || next.equals(before.aborted());
    };
  }
}
