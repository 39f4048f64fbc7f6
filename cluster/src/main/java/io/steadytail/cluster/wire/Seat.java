package io.steadytail.cluster.wire;

import io.microraft.RaftEndpoint;

/**
 * One membership of one node in the map's Raft group.
 *
 * @param token random, and used once, so a node that lost its Raft file can't resume the seat
 */
public record Seat(int node, long token) implements RaftEndpoint {
  @Override
  public Object getId() {
    return node + "/" + Long.toHexString(token);
  }
}
