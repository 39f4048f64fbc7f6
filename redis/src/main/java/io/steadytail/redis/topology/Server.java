package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Member;

/**
 * What a cluster client takes for a node: a node's own port, or that of one of its shards.
 *
 * @param number tells it from every other in the cluster
 */
record Server(String host, int port, int number) {
  private static final int NODE_BITS = 24;

  static Server of(Member node) {
    return new Server(node.host(), node.port(), node.id());
  }

  static Server ofShard(Member node, int shard, int port) {
    return new Server(node.host(), port, (shard + 1) << NODE_BITS | node.id());
  }

  int nodeId() {
    return number & ((1 << NODE_BITS) - 1);
  }
}
