package io.steadytail.replica.catchup;

import io.steadytail.engine.Store;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells the store which partitions a peer that is rebuilding its disk will fetch next. It pulls
 * them in the order in which it fenced them. A wrong forecast costs only time.
 */
public final class RebuildForecast {
  /** The heap that a node's shards may fill with one group each. They hold two at a time. */
  private static final long NODE_BYTES = 64L << 20;

  /** Larger values are worth a read each. */
  static final int SMALL_ITEM_BYTES = 256;

  /** With its key, which is not kept, that covers what the store notes about a value. */
  private static final int BYTES_PER_PLACE = 4;

  /** How many partitions a peer pulls at once, and so how far groups overlap. */
  private static final int STRAGGLERS = 12;

  private final ShardContext shard;

  /** Who lacks each partition, in the order of fencing. */
  private final Map<Integer, Integer> lacking = new LinkedHashMap<>();

  /** Those of them that have been in a group. A straggler must not start another. */
  private final Set<Integer> planned = new HashSet<>();

  /** Those of them that are in the newest group. */
  private final Set<Integer> group = new HashSet<>();

  private int finishedOfGroup;
  private long usedNanos;
  private long fencedNanos;

  public RebuildForecast(ShardContext shard) {
    this.shard = shard;
  }

  /** Both sides work this out, so that only one source reads a partition ahead. */
  static int firstSource(int partition, List<Integer> sources) {
    return sources.stream().sorted().toList().get(Integer.bitCount(partition) % sources.size());
  }

  public void note(Exchange call, int shardCount) {
    int partition = call.partition();
    if (call.standing().whole()) {
      if (lacking.remove(partition, call.from())) {
        onWhole(partition, NODE_BYTES / shardCount);
      }
    } else if (call.body() instanceof Body.Hello && call.standing().bad() && comesHere(call)) {
      lacking.remove(partition);
      lacking.put(partition, call.from());
      fencedNanos = shard.now();
      planned.remove(partition);
      group.remove(partition);
    } else if (call.body() instanceof Body.Fetch && lacking.containsKey(partition)) {
      onFetch(partition, NODE_BYTES / shardCount);
    }
  }

  private boolean comesHere(Exchange call) {
    List<Integer> sources =
        call.standing().placement().members().stream().filter(node -> node != call.from()).toList();
    return firstSource(call.partition(), sources) == shard.self();
  }

  private void onWhole(int partition, long groupBytes) {
    if (lacking.isEmpty()) {
      shard.store().replication().expectCopies(List.of());
    }
    if (group.remove(partition) && ++finishedOfGroup == STRAGGLERS) {
      // The group before this one is done, so there is room for the one after.
      lacking.keySet().stream()
          .dropWhile(each -> !group.contains(each))
          .filter(each -> !planned.contains(each))
          .findFirst()
          .ifPresent(next -> beginGroup(next, groupBytes));
    }
  }

  private void onFetch(int partition, long groupBytes) {
    long retryNanos = shard.settings().retryInterval().toNanos();
    boolean stale = shard.now() - usedNanos > 10 * retryNanos;
    boolean orderKnown = shard.now() - fencedNanos > retryNanos / 8;
    if (orderKnown && !planned.contains(partition) && (group.size() <= STRAGGLERS || stale)) {
      beginGroup(partition, groupBytes);
    }
    if (planned.contains(partition)) {
      usedNanos = shard.now();
    }
  }

  private void beginGroup(int first, long groupBytes) {
    List<Integer> small = new ArrayList<>();
    long bytes = 0;
    group.clear();
    finishedOfGroup = 0;
    for (int partition : lacking.keySet().stream().dropWhile(each -> each != first).toList()) {
      Store.PartitionSize size = shard.store().size(partition);
      boolean isSmall = size.liveBytes() <= SMALL_ITEM_BYTES * size.values();
      bytes += isSmall ? size.liveBytes() + BYTES_PER_PLACE * size.values() : 0;
      if (bytes > groupBytes && !group.isEmpty()) {
        break;
      }
      group.add(partition);
      if (isSmall && bytes <= groupBytes) {
        small.add(partition);
      }
    }
    planned.addAll(group);
    if (!small.isEmpty()) {
      shard.store().replication().expectCopies(small);
    }
  }
}
