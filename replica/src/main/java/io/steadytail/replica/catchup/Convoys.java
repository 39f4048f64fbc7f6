package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One shard's {@link Convoy} for each shard that it copies from. */
public final class Convoys {
  private record Route(int node, int shard, Work work, boolean ofMoves) {}

  private final Map<Route, Convoy> byRoute = new HashMap<>();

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

  /** Only a move between members that are all there can wait. */
  static Work workOf(Placement placement, int receiver, Peers peers) {
    return placement.newcomer() == receiver
            && placement.members().stream().noneMatch(peers::isRemoved)
        ? Work.REBALANCE
        : Work.REPAIR;
  }

  /**
   * @param done hears, later, whether the copy broke off after some progress, and so should rejoin
   */
  void join(
      Partition partition,
      Work work,
      List<Integer> sources,
      BooleanSupplier wanted,
      Consumer<Boolean> done) {
    int source = sourceOf(partition, sources);
    List<Integer> lenders = sources.stream().filter(node -> node != source).toList();
    var route = new Route(source, shardAt(source, partition), work, partition.isNewcomer());
    byRoute
        .computeIfAbsent(route, _ -> new Convoy(partition.shard, work, route.ofMoves))
        .join(new Rider(partition, work, source, lenders, wanted, done));
  }

  /**
   * A log should be read for all that it has or not at all. A rebuild has two sources, so with an
   * even number of shards each reads one's log. A move may have three, and goes by their shard.
   */
  private static int sourceOf(Partition partition, List<Integer> sources) {
    List<Integer> sorted = sources.stream().sorted().toList();
    int choice =
        partition.isNewcomer()
            ? shardAt(sorted.getFirst(), partition) + partition.shard.self()
            : partition.id;
    return sorted.get(choice % sorted.size());
  }

  private static int shardAt(int node, Partition partition) {
    Peer peer = partition.peer(node);
    return peer == null ? 0 : peer.endpoint().lane();
  }
}
