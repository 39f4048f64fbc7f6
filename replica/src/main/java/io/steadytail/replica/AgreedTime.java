package io.steadytail.replica;

import io.steadytail.replica.peer.Peer;
import java.util.function.ToLongFunction;

/** The time by which a partition's values expire. Nothing else reads a wall clock. */
final class AgreedTime {
  private final Partition partition;

  AgreedTime(Partition partition) {
    this.partition = partition;
  }

  /** The median of the members' wall clocks, so that one wrong clock expires nothing. */
  long agreedMillis() {
    return median(earliestClockOf(0), earliestClockOf(1), earliestClockOf(2));
  }

  /**
   * When a life that is given as a duration starts. Doubt rounds up here and down in {@link
   * #agreedMillis}, so neither one wrong clock nor a late reading cuts a life short.
   */
  long lifeStartMillis() {
    long median = median(latestClockOf(0), latestClockOf(1), latestClockOf(2));
    return median == Long.MAX_VALUE ? partition.shard.loop().wallMillis() : median;
  }

  private long earliestClockOf(int member) {
    return clockOf(member, Peer::earliestWallMillis, Long.MIN_VALUE);
  }

  private long latestClockOf(int member) {
    return clockOf(member, Peer::latestWallMillis, Long.MAX_VALUE);
  }

  private long clockOf(int member, ToLongFunction<Peer> reading, long unknown) {
    int node = partition.state.placement.members().get(member);
    if (node == partition.shard.self()) {
      return partition.shard.loop().wallMillis();
    }
    Peer peer = partition.peer(node);
    return peer == null ? unknown : reading.applyAsLong(peer);
  }

  private static long median(long a, long b, long c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }
}
