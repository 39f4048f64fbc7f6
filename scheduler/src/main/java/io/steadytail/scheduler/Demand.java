package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;

/** What one shard wants of the node. The shard writes it, under the controller's lock. */
final class Demand {
  final double[] urgency = new double[Tally.WORKS.size()];
  final int[] waitingSlices = new int[Tally.WORKS.size()];
  Shedding needed = Shedding.NOTHING;

  /** How much of the time the loop has lately been running. Of several, the busiest. */
  double busyShare;

  /** False while no client asks it to vote, as in a rebuild. Then nobody waits for its loop. */
  boolean isServing;

  double urgency(Work work) {
    return urgency[work.ordinal()];
  }

  void copyFrom(Demand other) {
    System.arraycopy(other.urgency, 0, urgency, 0, urgency.length);
    System.arraycopy(other.waitingSlices, 0, waitingSlices, 0, waitingSlices.length);
    needed = other.needed;
    busyShare = other.busyShare;
    isServing = other.isServing;
  }

  /** The demand of all these shards together. */
  static Demand of(Iterable<Demand> shards) {
    Demand all = new Demand();
    for (Demand shard : shards) {
      for (int work = 0; work < all.urgency.length; work++) {
        all.urgency[work] = Math.max(all.urgency[work], shard.urgency[work]);
        all.waitingSlices[work] += shard.waitingSlices[work];
      }
      all.needed = all.needed.atLeast(shard.needed);
      all.busyShare = Math.max(all.busyShare, shard.busyShare);
      all.isServing |= shard.isServing;
    }
    return all;
  }
}
