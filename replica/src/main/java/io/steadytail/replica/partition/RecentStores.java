package io.steadytail.replica.partition;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Version;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The writes whose stores one replica has been sent in the last few seconds, which it releases if a
 * member goes away. It keeps none once the cluster has no node of release 0.5.0.
 */
public final class RecentStores {
  /** Their keys must fit in one message. */
  private static final int MOST = 512;

  private static final int MOST_BYTES_OF_A_SHARD = 2 << 20;
  private static final int HEAP_BYTES_EACH = 100;

  /** One write, and when its store came. */
  public record Write(byte[] key, Version version, long nanos) {}

  /** What a shard's partitions take together. */
  static final class Heap {
    private long bytes;
  }

  private final Partition partition;
  private final Heap heap;
  private final ArrayDeque<Write> writes = new ArrayDeque<>(0);

  RecentStores(Partition partition, Heap heap) {
    this.partition = partition;
    this.heap = heap;
  }

  /** While a member is out, it takes no store, and that makes every coordinator release. */
  void add(byte[] key, Version version) {
    if (partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6
        || partition.state.fence().excludesSomeone()
        || !partition.votes()) {
      return;
    }
    writes.addLast(new Write(key, version, partition.shard.now()));
    heap.bytes += HEAP_BYTES_EACH + key.length;
    while (!writes.isEmpty() && (writes.size() > MOST || heap.bytes > MOST_BYTES_OF_A_SHARD)) {
      free(writes.removeFirst());
    }
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  public List<Write> list() {
    return List.copyOf(writes);
  }

  public void forgetThoseBefore(long nanos) {
    while (!writes.isEmpty() && writes.getFirst().nanos() - nanos < 0) {
      free(writes.removeFirst());
    }
  }

  /** It is quick for the oldest. */
  public void forget(Write write) {
    if (writes.remove(write)) {
      free(write);
    }
  }

  void clear() {
    writes.forEach(this::free);
    writes.clear();
  }

  private void free(Write write) {
    heap.bytes -= HEAP_BYTES_EACH + write.key().length;
  }
}
