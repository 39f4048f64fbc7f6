package io.steadytail.cluster.plan;

import io.steadytail.protocol.map.Member;
import java.util.Arrays;
import java.util.List;

/** A placement that is being worked on, with its running counts. Nodes are list indices. */
final class Layout {
  static final int COPIES = 3;
  static final int VACANT = -1;

  final List<Member> nodes;
  final int partitions;
  final int zoneCount;
  final int[] zoneOf;
  final int[] hostOf;
  final int[] load;
  final int[] peers;

  /** The most copies of one partition that a zone may hold. */
  final int copiesPerZone;

  private final int[] holders;
  private final short[][] shared;
  private final int[][] shardLoad;

  Layout(List<Member> nodes, int partitions) {
    this.nodes = nodes;
    this.partitions = partitions;
    List<String> zones = nodes.stream().map(Member::zone).distinct().toList();
    List<String> hosts = nodes.stream().map(Member::host).distinct().toList();
    zoneCount = zones.size();
    zoneOf = nodes.stream().mapToInt(node -> zones.indexOf(node.zone())).toArray();
    hostOf = nodes.stream().mapToInt(node -> hosts.indexOf(node.host())).toArray();
    copiesPerZone = Math.ceilDiv(COPIES, Math.max(1, zoneCount));
    load = new int[nodes.size()];
    peers = new int[nodes.size()];
    shared = new short[nodes.size()][nodes.size()];
    shardLoad = nodes.stream().map(node -> new int[node.shards()]).toArray(int[][]::new);
    holders = new int[partitions * COPIES];
    Arrays.fill(holders, VACANT);
  }

  /** The holder of a copy. Those from {@link #COPIES} up wrap around. */
  int holder(int partition, int copy) {
    return holders[partition * COPIES + copy % COPIES];
  }

  /** How many partitions two nodes both hold. */
  int shared(int node, int other) {
    return shared[node][other];
  }

  /** How far the shard that would serve a partition is above the node's mean. */
  double shardExcess(int node, int partition) {
    int[] shards = shardLoad[node];
    return shards[partition % shards.length] - (double) load[node] / shards.length;
  }

  /** Whether a node could hold a copy, given the other two. */
  boolean allows(int partition, int copy, int node) {
    int inZone = 1;
    for (int i = 1; i < COPIES; i++) {
      int other = holder(partition, copy + i);
      if (other == node) {
        return false;
      }
      inZone += other != VACANT && zoneOf[other] == zoneOf[node] ? 1 : 0;
    }
    return inZone <= copiesPerZone;
  }

  void assign(int partition, int copy, int node) {
    count(partition, copy, -1);
    holders[partition * COPIES + copy] = node;
    count(partition, copy, 1);
  }

  private void count(int partition, int copy, int change) {
    int node = holder(partition, copy);
    if (node == VACANT) {
      return;
    }
    load[node] += change;
    shardLoad[node][partition % shardLoad[node].length] += change;
    for (int i = 1; i < COPIES; i++) {
      int other = holder(partition, copy + i);
      if (other != VACANT) {
        int before = shared[node][other];
        shared[node][other] = (short) (before + change);
        shared[other][node] = (short) (before + change);
        if (before == 0 || before + change == 0) {
          peers[node] += change;
          peers[other] += change;
        }
      }
    }
  }
}
