package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import java.util.List;

/**
 * Moves the ceiling on copying, between nodes or from the log into an empty cache. It guards the
 * disk and the network. Each loop guards itself, by its {@link IdleTime}.
 *
 * <p>Compaction can wait, and yields to every slow window. On a busy machine a fifth of them are
 * slow whatever runs, and that would hold copying at its floor while copies are at risk. So copying
 * yields only to its own {@link AddedDelay}, if that lasts or may come from a cap on the disk.
 */
final class CopyPace {
  /** Below this, the loops have time for a backup's bursts. */
  private static final double IDLE_SHARE = 0.5;

  /** In a window: 15 MB/s becomes 450 MB/s in four seconds. */
  private static final double GROWTH = 1.09;

  final Ceiling ceiling = new Ceiling(GROWTH);

  private final List<AddedDelay> delays = Wait.ALL.stream().map(AddedDelay::new).toList();

  void adjust(Tally window, Rates spent, Demand demand, boolean atFloor, int shards) {
    boolean added = false;
    boolean yields = false;
    for (Wait wait : Wait.ALL) {
      AddedDelay delay = delays.get(wait.ordinal());
      boolean onDisk = wait == Wait.DISK_READ || wait == Wait.DISK_WRITE;
      // Nobody waits for the loops of a node that serves no client.
      if (delay.observe(window, atFloor)
          && (demand.isServing || (onDisk && Pressure.isDiskSlow(window)))) {
        added = true;
        yields |= delay.lasts() || (onDisk && mayBeACap(window, spent));
      }
    }
    if (yields) {
      ceiling.adjust(spent, true, shards);
    } else if (added) {
      // It may be chance. If it is a queue, growing while that is found out would multiply it.
      return;
    } else if (demand.busyShare < IDLE_SHARE
        && demand.urgency(Work.REBALANCE) > demand.urgency(Work.REPAIR)) {
      ceiling.allowBursts(spent, shards);
    } else {
      ceiling.adjust(spent, false, shards);
    }
  }

  /** A few of the clients' reads wait behind large ones on any disk. Small ones hold none up. */
  private static boolean mayBeACap(Tally window, Rates spent) {
    boolean readsAreLarge =
        spent.get(Resource.READ_BYTES) > DeviceModel.LARGE_OP_BYTES * spent.get(Resource.READ_OPS);
    boolean hasStalled = window.hasStalled(Direction.READ) || window.hasStalled(Direction.WRITE);
    return Pressure.isDiskSlow(window) && (hasStalled || !readsAreLarge);
  }
}
