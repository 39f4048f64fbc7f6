package io.steadytail.cluster.plan;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** The map that a cluster is created with. */
public final class FirstMap {
  private FirstMap() {}

  public static ClusterMap of(UUID clusterId, List<Member> members, int partitions) {
    List<Integer> nobody = Collections.nCopies(Layout.COPIES, Member.NONE);
    Planner planner =
        new Planner(members, Collections.nCopies(partitions, nobody), Planner.Unable.NOBODY);
    SortedMap<Integer, Placement> placements = new TreeMap<>();
    planner.finish().forEach(ids -> placements.put(placements.size(), Placement.stable(1, ids)));
    return new MapDelta(clusterId, MapDelta.NOTHING, 1, members, placements, MapHeader.EMPTY)
        .applyTo(null);
  }
}
