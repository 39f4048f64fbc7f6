package io.steadytail.replica;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which of their peers some replicas are out of touch with. Such a peer may run, and take itself
 * for whole, since it would hear otherwise only from them.
 *
 * @param unreached the nodes that have been silent for long enough to be sealed out
 * @param otherTime the nodes whose clocks can't settle the time with this one's
 * @param leftOut by node, the partitions that go on without it
 */
public record Contact(
    NavigableSet<Integer> unreached,
    NavigableSet<Integer> otherTime,
    SortedMap<Integer, NavigableSet<Integer>> leftOut) {

  /** With every peer in touch. */
  public static Contact full() {
    return new Contact(new TreeSet<>(), new TreeSet<>(), new TreeMap<>());
  }

  /** A new sum of some shards'. */
  public static Contact of(List<ShardStatus> shards) {
    Contact sum = full();
    for (ShardStatus shard : shards) {
      sum.unreached.addAll(shard.contact().unreached);
      sum.otherTime.addAll(shard.contact().otherTime);
      shard.contact().leftOut.forEach(sum::leaveOut);
    }
    return sum;
  }

  public boolean leavesOut(int node, int partition) {
    Set<Integer> partitions = leftOut.get(node);
    return partitions != null && partitions.contains(partition);
  }

  void leaveOut(int node, Set<Integer> partitions) {
    leftOut.computeIfAbsent(node, _ -> new TreeSet<>()).addAll(partitions);
  }
}
