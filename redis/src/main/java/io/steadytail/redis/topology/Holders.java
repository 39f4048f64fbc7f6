package io.steadytail.redis.topology;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses which of a partition's three nodes is advertised for some of its slots. */
final class Holders {
  /** Each node comes first in two of them, so both others share its slots while it is down. */
  static final int ORDERS = 6;

  private Holders() {}

  /**
   * The first in that order which is active and not down. It depends on no other partition, so a
   * move or a failure shifts only the slots that it touches.
   */
  static @Nullable Member first(ClusterMap map, int partition, int order, Set<Integer> down) {
    List<Integer> members = new ArrayList<>(map.placements().get(partition).members());
    members.sort(null);
    int stride = order % 2 == 0 ? members.size() - 1 : 1;
    for (int step = 0; step < members.size(); step++) {
      Member member = map.member(members.get((order / 2 + step * stride) % members.size()));
      if (member != null && isUsable(member, down)) {
        return member;
      }
    }
    return null;
  }

  static boolean isUsable(Member member, Set<Integer> down) {
    return member.status() == Member.Status.ACTIVE && !down.contains(member.id());
  }
}
