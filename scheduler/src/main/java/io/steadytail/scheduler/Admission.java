package io.steadytail.scheduler;

import io.steadytail.core.Spell;
import io.steadytail.scheduler.SchedulerStats.Event;

/**
 * Decides which of one shard's requests are served.
 *
 * <p>Invariant: nothing is shed until the node's {@link Ladder} has reached that step. The shard
 * only says how far it needs the node to go. Refusal answers a standing queue, never a single
 * pause: what piles up during a pause is better served late. Nor does it answer slowness alone. A
 * loop or a disk that is slow because of its neighbours, with few requests waiting, gains nothing
 * by refusing them.
 */
final class Admission {

  private static final long BUSY_LAG_NANOS = 3_000_000;
  private static final long OVERLOADED_LAG_NANOS = 10_000_000;

  /** Clients that wait this long are about to refuse requests themselves. */
  private static final long SWAMPED_CLIENT_NANOS = 50_000_000;

  /**
   * A queue that was full may refuse again without warning for a second, so no hedge runs
   * meanwhile.
   */
  private static final int FULL_WINDOWS = 10;

  private static final int OVERLOADED_WINDOWS = 5;
  private static final long OVERDUE_WRITE_NANOS = 50_000_000;

  /** This many requests in one turn of a loop, or behind one commit, are a queue. */
  private static final int QUEUE = 256;

  /** Each of these is an operation on the disk, so fewer make a queue. */
  private static final int READ_QUEUE = 32;

  /** A request that waits this long at each step would miss the default deadline, queue or not. */
  private static final long HOPELESS_NANOS = 400_000_000;

  /** A window's change in the share of requests refused. */
  private static final double STEP = 0.1;

  /** Some requests always pass, so that deletes can make room and estimates stay fresh. */
  private static final double MOST_REFUSED = 0.9;

  private final Controller controller;
  private final DiskMeter disk;
  private final Demand demand;
  private final Tally tally;

  /** In windows, however long they take, so that a pause counts once. */
  private final Spell overload = new Spell(OVERLOADED_WINDOWS - 1, OVERLOADED_WINDOWS);

  private long windowStartNanos;
  private int ticks;
  private int busyTicks;
  private int overloadedTicks;
  private int stalledTicks;
  private long windows;
  private int windowsStillFull;
  private long commitsSeen;
  private int writesBehindCommit;

  /** This window's reports from swamped clients, less those from the others. */
  private int swampedVotes;

  /** Up to 1, the share of writes refused for lag. What is above 1 is the share of reads. */
  private double lagShare;

  private double writesOwed;
  private double readsOwed;

  Admission(Controller controller, DiskMeter disk, Demand demand, Tally tally) {
    this.controller = controller;
    this.disk = disk;
    this.demand = demand;
    this.tally = tally;
  }

  boolean admitHedge(boolean fromDisk) {
    boolean drop =
        controller.orders().shedding().includes(Shedding.HEDGES)
            || (fromDisk && disk.isStalled(Direction.READ));
    tally.count(drop ? Event.HEDGES_DROPPED : Event.HEDGES_ADMITTED);
    return !drop;
  }

  boolean admitWrite() {
    writesBehindCommit = commitsSeen == disk.foregroundWritesDone() ? writesBehindCommit + 1 : 0;
    commitsSeen = disk.foregroundWritesDone();
    Orders orders = controller.orders();
    if (!orders.shedding().includes(Shedding.WRITES)) {
      return true;
    }
    writesOwed += Math.min(MOST_REFUSED, lagShare);
    if (writesOwed >= 1) {
      writesOwed--;
    } else if (!orders.writesSaturated() || !writesQueueForDisk()) {
      return true;
    }
    tally.count(Event.WRITES_REFUSED);
    return false;
  }

  boolean admitRead(boolean fromDisk) {
    Orders orders = controller.orders();
    if (orders.shedding() != Shedding.READS) {
      return true;
    }
    readsOwed += Math.clamp(lagShare - 1, 0, MOST_REFUSED);
    if (readsOwed >= 1) {
      readsOwed--;
    } else if (!fromDisk || !orders.readsSaturated() || !readsQueueForDisk()) {
      return true;
    }
    tally.count(Event.READS_REFUSED);
    return false;
  }

  void queueIsFull() {
    windowsStillFull = FULL_WINDOWS;
    if (!controller.orders().shedding().includes(Shedding.HEDGES)) {
      controller.dropHedgesNow();
    }
  }

  void clientWaited(long nanos) {
    boolean swamped =
        nanos > SWAMPED_CLIENT_NANOS && controller.orders().isSlow(Wait.CLIENT_TAIL, nanos);
    swampedVotes += swamped ? 1 : -1;
  }

  /**
   * @param requests how many have come since the last tick
   */
  void tick(long nowNanos, long lagNanos, int requests) {
    ticks++;
    busyTicks += lagNanos > BUSY_LAG_NANOS ? 1 : 0;
    overloadedTicks +=
        lagNanos > (requests >= QUEUE ? OVERLOADED_LAG_NANOS : HOPELESS_NANOS) ? 1 : 0;
    stalledTicks += disk.isStalled(Direction.READ) || disk.isStalled(Direction.WRITE) ? 1 : 0;
    if (nowNanos - windowStartNanos >= Controller.WINDOW_NANOS || windowStartNanos == 0) {
      windowStartNanos = nowNanos;
      closeWindow(controller.orders());
    }
  }

  private boolean writesQueueForDisk() {
    return disk.oldestNanos(Direction.WRITE)
        >= (writesBehindCommit >= QUEUE ? OVERDUE_WRITE_NANOS : HOPELESS_NANOS);
  }

  private boolean readsQueueForDisk() {
    return (disk.foregroundReads() >= READ_QUEUE && !controller.orders().respite())
        ? disk.isStalled(Direction.READ)
        : disk.oldestNanos(Direction.READ) >= HOPELESS_NANOS;
  }

  private void closeWindow(Orders orders) {
    overload.note(2 * overloadedTicks > ticks, ++windows);
    boolean lagging = overload.isAcute(windows);
    lagShare = Math.clamp(lagShare + (lagging ? STEP : -STEP / 2), 0, 1 + MOST_REFUSED);

    if (lagShare > 1 || orders.readsSaturated()) {
      demand.needed = Shedding.READS;
    } else if (lagShare > 0 || orders.writesSaturated()) {
      demand.needed = Shedding.WRITES;
    } else if ((2 * busyTicks > ticks && ticks > 1) || swampedVotes > 0 || windowsStillFull > 0) {
      demand.needed = Shedding.HEDGES;
    } else {
      demand.needed = 3 * stalledTicks > ticks ? Shedding.BACKGROUND : Shedding.NOTHING;
    }
    ticks = 0;
    busyTicks = 0;
    overloadedTicks = 0;
    stalledTicks = 0;
    windowsStillFull = Math.max(0, windowsStillFull - 1);
    swampedVotes = 0;
  }
}
