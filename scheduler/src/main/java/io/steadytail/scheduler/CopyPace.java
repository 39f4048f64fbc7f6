package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;

/**
 * Moves the ceiling on copying between nodes.
 *
 * <p>Compaction can wait, and yields to every slow window. On a busy machine a fifth of them are
 * slow whatever runs, and that would hold copying at its floor while copies are at risk. So copying
 * takes the loops' idle time, and yields only to a slow disk and to slowness that lasts.
 */
final class CopyPace {
  /** Past this, requests queue for a loop, since other threads need a quarter of its core. */
  private static final double BUSY_SHARE = 0.6;

  /** Where nobody waits for the loops, the rest is for the compilers, the collector and I/O. */
  private static final double UNWATCHED_BUSY_SHARE = 0.9;

  /** Below this, the loops have time for a backup's bursts. */
  private static final double IDLE_SHARE = 0.5;

  /** What its slices keep of busy loops at full urgency. All that they cause takes far more. */
  private static final double MOST_OWED_SHARE = 0.02;

  private static final double EASING = 0.95;

  /** In a window: 15 MB/s becomes 450 MB/s in four seconds. */
  private static final double GROWTH = 1.09;

  final Ceiling ceiling = new Ceiling(GROWTH);

  void adjust(Tally window, Rates spent, Demand demand, boolean strained, int shards) {
    double urgency = Math.max(demand.urgency(Work.REPAIR), demand.urgency(Work.REBALANCE));
    boolean hasItsShare =
        spent.get(Resource.CPU_NANOS) >= MOST_OWED_SHARE * urgency * urgency * shards * 1e9;
    if (Pressure.isDiskSlow(window) || (strained && demand.isServing)) {
      ceiling.adjust(spent, true, shards);
    } else if (demand.busyShare > (demand.isServing ? BUSY_SHARE : UNWATCHED_BUSY_SHARE)
        && hasItsShare) {
      ceiling.ease(spent, EASING, shards);
    } else if (demand.busyShare < IDLE_SHARE
        && demand.urgency(Work.REBALANCE) > demand.urgency(Work.REPAIR)) {
      ceiling.allowBursts(spent, shards);
    } else {
      ceiling.adjust(spent, false, shards);
    }
  }
}
