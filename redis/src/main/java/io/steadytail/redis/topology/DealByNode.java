package io.steadytail.redis.topology;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * One equal range for each node's own port. It only spreads clients, and does not follow the
 * placement of replicas. A node that is down leaves its range to a neighbour, so that no other
 * range shifts.
 */
public record DealByNode() implements Deal {
  @Override
  public Topology of(ClusterMap map, Member self, Set<Integer> down) {
    List<Member> active =
        map.members().values().stream().filter(m -> m.status() == Member.Status.ACTIVE).toList();
    List<Range> ranges = new ArrayList<>();
    int from = 0;
    for (int i = 0; i < active.size(); i++) {
      if (!down.contains(active.get(i).id())) {
        int to = (i + 1) * Slots.COUNT / active.size();
        ranges.add(new Range(Server.of(active.get(i)), from, to));
        from = to;
      }
    }
    Range last = ranges.isEmpty() ? new Range(Server.of(self), 0, 0) : ranges.removeLast();
    ranges.add(new Range(last.server(), last.from(), Slots.COUNT));
    return new Topology(map.clusterId(), map.version(), Server.of(self), ranges);
  }
}
