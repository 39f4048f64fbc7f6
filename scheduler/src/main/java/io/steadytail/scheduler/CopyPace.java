package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import java.util.List;

/**
 * Moves the ceiling on copying, between nodes or from the log into an empty cache.
 *
 * <p>Compaction can wait, and yields to every slow window. On a busy machine a fifth of them are
 * slow whatever runs, and that would hold copying at its floor while copies are at risk. So copying
 * takes each loop's {@link IdleTime}, and yields only to its own {@link AddedDelay}: at once on the disk,
 * and elsewhere if it lasts.
 */
final class CopyPace {
  /** Below this, the loops have time for a backup's bursts. */
  private static final double IDLE_SHARE = 0.5;

  /** In a window: 15 MB/s becomes 450 MB/s in four seconds. */
  private static final double GROWTH = 1.09;

  final Ceiling ceiling = new Ceiling(GROWTH);

  private final List<AddedDelay> delays = Wait.ALL.stream().map(AddedDelay::new).toList();

  /** A bit for each of the last eight windows, set if copying added delay in it. */
  private int blamed;
  private int windows;
  private final int[] counts = new int[4];
  private final double[] means = new double[4];

  void adjust(Tally window, Rates spent, Demand demand, boolean atFloor, int shards) {
    boolean added = false;
    boolean addedOnDisk = false;
    for (Wait wait : Wait.ALL) {
      boolean isDisk = wait == Wait.DISK_READ || wait == Wait.DISK_WRITE;
      means[wait.ordinal()] += window.meanNanos(wait) / 1e7;
      boolean seen = delays.get(wait.ordinal()).observe(window, atFloor);
      if (wait == Wait.CLIENT_TAIL && window.meanNanos(wait) < io.steadytail.core.PaceTrial.tail * 1e5) {
        seen = false;
      }
      counts[wait.ordinal()] += seen ? 1 : 0;
      if (seen && !(isDisk && io.steadytail.core.PaceTrial.disk == 0)) {
        added = true;
        addedOnDisk |= wait == Wait.DISK_READ || wait == Wait.DISK_WRITE;
      }
    }
    blamed = ((blamed << 1) | (added ? 1 : 0)) & 0xff;
    boolean lasts = added && Integer.bitCount(blamed) >= 4;
    double urgency = Math.max(demand.urgency(Work.REPAIR), demand.urgency(Work.REBALANCE));
    if (++windows % 10 == 0) {
      long[] held = io.steadytail.core.PaceTrial.COUNTS;
      if (urgency > 0.45) {
        System.out.println("PACE " + io.steadytail.core.PaceTrial.name + " " + (demand.isServing ? 1 : 0) + " " + (int) (spent.get(Resource.NETWORK_BYTES) / 1e6) + " " + (int) (100 * demand.busyShare) + " " + counts[0] + " " + counts[1] + " " + counts[2] + " " + counts[3] + " " + (int) (100 * means[0]) + " " + (int) (100 * means[1]) + " " + (int) (100 * means[2]) + " " + (int) (100 * means[3]) + " " + held[0] / 10_000_000 + " " + held[1] / 10_000_000 + " " + held[2] / 10_000_000);
      }
      java.util.Arrays.fill(counts, 0);
      java.util.Arrays.fill(means, 0);
      java.util.Arrays.fill(held, 0);
    }
    if (io.steadytail.core.PaceTrial.unthrottled == 1) {
      ceiling.unlimit();
    } else if ((addedOnDisk && Pressure.isDiskSlow(window) && (io.steadytail.core.PaceTrial.disk == 2 || lasts)) || (lasts && demand.isServing)) {
      ceiling.adjust(spent, true, shards);
    } else if (io.steadytail.core.PaceTrial.share == 0 && demand.busyShare > (demand.isServing ? 0.6 : 0.9)
        && spent.get(Resource.CPU_NANOS) >= 0.02 * urgency * urgency * shards * 1e9) {
      ceiling.ease(spent, 0.95, shards);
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
