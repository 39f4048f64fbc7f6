package io.steadytail.redis.topology;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Each partition's slots go to the port of a shard that holds a copy. A command then arrives on the
 * loop that coordinates it, beside one of its votes, and waits for no other loop of that node.
 *
 * @param shard the one whose port this is
 * @param portStep how far apart a node's ports are, which is the same on every node
 */
public record DealByShard(int shard, int portStep) implements Deal {
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  public int portOf(int nodePort) {
    return portOf(nodePort, shard);
  }

  @Override
  public Topology of(ClusterMap map, Member self, Set<Integer> down) {
    Server own = serverOf(self, shard);
    int partitions = map.placements().size();
    int slotsEach = Slots.COUNT / partitions;
    List<Range> ranges = new ArrayList<>(partitions);
    for (int partition = 0; partition < partitions; partition++) {
      Server server = holderOf(map, partition, down, own);
      boolean goesOn = partition > 0 && ranges.getLast().server().equals(server);
      int from = goesOn ? ranges.removeLast().from() : partition * slotsEach;
      ranges.add(new Range(server, from, (partition + 1) * slotsEach));
    }
    return new Topology(map.clusterId(), map.version(), own, ranges);
  }

  private Server holderOf(ClusterMap map, int partition, Set<Integer> down, Server otherwise) {
    // Multiples of the golden ratio spread evenly at any stride, and so over each shard's share.
    int order = (int) ((Integer.toUnsignedLong(partition * GOLDEN_RATIO) * Holders.ORDERS) >>> 32);
    Member holder = Holders.first(map, partition, order, down);
    return holder == null ? otherwise : serverOf(holder, holder.shardOf(partition));
  }

  Server serverOf(Member node, int index) {
    return Server.ofShard(node, index, portOf(node.port(), index));
  }

  private int portOf(int nodePort, int index) {
    return nodePort + (index + 1) * portStep;
  }
}
