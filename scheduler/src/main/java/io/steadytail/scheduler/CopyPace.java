package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import java.util.List;

/**
 * Moves the ceiling on copying, between nodes or from the log into an empty cache.
 *
 * <p>Compaction can wait, and yields to every slow window. On a busy machine a fifth of them are
 * slow whatever runs, and that would hold copying at its floor while copies are at risk. So copying
 * takes the loops' idle time, and yields only to its own {@link AddedDelay}: at once on the disk,
 * and elsewhere if it lasts.
 */
final class CopyPace {
  /** At 0.8 a rebuild is nearly twice as quick, but misses the read objective. */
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

  private final List<AddedDelay> delays = Wait.ALL.stream().map(AddedDelay::new).toList();

  /** A bit for each of the last eight windows, set if copying added delay in it. */
  private int blamed;

  void adjust(Tally window, Rates spent, Demand demand, boolean atFloor, int shards) {
    boolean added = false;
    boolean addedOnDisk = false;
    for (Wait wait : Wait.ALL) {
      if (delays.get(wait.ordinal()).observe(window, atFloor)) {
        added = true;
        addedOnDisk |= wait == Wait.DISK_READ || wait == Wait.DISK_WRITE;
      }
    }
    blamed = ((blamed << 1) | (added ? 1 : 0)) & 0xff;
    boolean lasts = added && Integer.bitCount(blamed) >= 4;
    double urgency = Math.max(demand.urgency(Work.REPAIR), demand.urgency(Work.REBALANCE));
    boolean hasItsShare =
        spent.get(Resource.CPU_NANOS) >= MOST_OWED_SHARE * urgency * urgency * shards * 1e9;
    if ((addedOnDisk && Pressure.isDiskSlow(window)) || (lasts && demand.isServing)) {
      ceiling.adjust(spent, true, shards);
    } else if (demand.busyShare > (demand.isServing ? BUSY_SHARE : UNWATCHED_BUSY_SHARE)
        && hasItsShare) {
      ceiling.ease(spent, EASING, shards);
    } else if (added && demand.isServing) {
      // It may be chance. If it is a queue, growing while that is found out would multiply it.
      return;
    } else if (demand.busyShare < IDLE_SHARE
        && demand.urgency(Work.REBALANCE) > demand.urgency(Work.REPAIR)) {
      ceiling.allowBursts(spent, shards);
    } else {
      ceiling.adjust(spent, false, shards);
    }
  }
}
