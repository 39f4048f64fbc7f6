package io.steadytail.redis.topology;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.Set;

/**
 * A way to advertise the slots. Any loop coordinates any key, so it affects only cost, and a client
 * with an old topology is served where it asks.
 */
public sealed interface Deal permits DealByNode, DealByShard {
  /** Leaves out the nodes that are {@code down}, which may include {@code self}. */
  Topology of(ClusterMap map, Member self, Set<Integer> down);
}
