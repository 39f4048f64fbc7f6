package io.steadytail.cluster.lead;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether to give up on a silent node without being asked. That can't be undone, so it is done only
 * when it looks like one node's failure and costs no partition its second copy.
 *
 * @param node the one to remove now
 * @param brake why nodes that are due are left alone, or empty
 */
record Replacement(@Nullable Member node, String brake) {
  static final Replacement NONE = new Replacement(null, "");

  static Replacement judge(ClusterMap map, Attendance attendance, Duration after) {
    List<Member> present = map.present();
    List<Member> due = present.stream().filter(m -> attendance.isSilentFor(m.id(), after)).toList();
    if (due.isEmpty()) {
      return NONE;
    }
    long down = present.stream().filter(member -> !attendance.isUp(member.id())).count();
    if (down > Math.max(1, present.size() / 10)) {
      return braked(
          "%d of %d nodes are silent, which looks like a network split or a lost zone"
              .formatted(down, present.size()));
    }
    long takers =
        present.stream()
            .filter(
                member -> member.status() == Member.Status.ACTIVE && attendance.isUp(member.id()))
            .count();
    if (takers < 3) {
      return braked("there is no node to take its place");
    }
    if (!attendance.disputes().isEmpty()) {
      return braked("the map is wrong about some partitions");
    }
    return due.stream()
        .filter(member -> othersAreWhole(map, attendance, member.id()))
        .findFirst()
        .map(member -> new Replacement(member, ""))
        .orElse(braked("some of its partitions lack another copy too"));
  }

  private static boolean othersAreWhole(ClusterMap map, Attendance attendance, int node) {
    for (int partition = 0; partition < map.placements().size(); partition++) {
      List<Integer> members = map.placements().get(partition).members();
      if (members.contains(node)) {
        List<Integer> others = members.stream().filter(other -> other != node).toList();
        if (attendance.isAnyBehind(others, partition)) {
          return false;
        }
        for (int other : others) {
          if (!attendance.isFit(other) || attendance.isStarved(other, partition)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static Replacement braked(String why) {
    return new Replacement(null, why);
  }
}
