package io.steadytail.replica.catchup;

import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One shard's {@link Convoy} for each shard that it copies from. */
public final class Convoys {
  private record Log(int node, int shard) {}

  private final Map<Log, Convoy> bySource = new HashMap<>();

  /**
   * A convoy is sent every value that is listed, so it suits only a copy that lacks nearly all past
   * its cursor. One that has items and no cursor may lack few.
   */
  static boolean suits(Partition partition, List<Integer> sources) {
    return !sources.isEmpty()
        && (partition.state.cursorInto(sourceOf(partition, sources)).position().sequence() > 0
            || partition.shard.store().size(partition.id).values()
                < partition.shard.settings().pageEntries());
  }

  /**
   * @param done hears, later, whether the copy broke off after some progress, and so should rejoin
   */
  void join(
      Partition partition, List<Integer> sources, BooleanSupplier wanted, Consumer<Boolean> done) {
    int source = sourceOf(partition, sources);
    List<Integer> lenders = sources.stream().filter(node -> node != source).toList();
    Peer peer = partition.peer(source);
    Log log = new Log(source, peer == null ? 0 : peer.endpoint().lane());
    bySource
        .computeIfAbsent(log, _ -> new Convoy(partition.shard))
        .join(new Rider(partition, source, lenders, wanted, done));
  }

  /** With an even number of shards, each reads one source's log, and uses all that it reads. */
  private static int sourceOf(Partition partition, List<Integer> sources) {
    return sources.stream().sorted().toList().get(partition.id % sources.size());
  }
}
