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

  /** It depends on no other partition, so a move or a failure shifts only the slots it touches. */
  private Server holderOf(ClusterMap map, int partition, Set<Integer> down, Server otherwise) {
    List<Integer> members = new ArrayList<>(map.placements().get(partition).members());
    members.sort(null);
    // Multiples of the golden ratio spread evenly at any stride, and so over each shard's share.
    int turn =
        (int) ((Integer.toUnsignedLong(partition * GOLDEN_RATIO) * members.size() * 2) >>> 32);
    int stride = turn % 2 == 0 ? 1 : members.size() - 1; // Two others share a dead node's slots.
    for (int step = 0; step < members.size(); step++) {
      Member member = map.member(members.get((turn / 2 + step * stride) % members.size()));
      if (member != null
          && member.status() == Member.Status.ACTIVE
          && !down.contains(member.id())) {
        return serverOf(member, member.shardOf(partition));
      }
    }
    return otherwise;
  }

  private Server serverOf(Member node, int index) {
    return Server.ofShard(node, index, portOf(node.port(), index));
  }

  private int portOf(int nodePort, int index) {
    return nodePort + (index + 1) * portStep;
  }
}
