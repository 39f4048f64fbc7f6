package io.steadytail.scheduler;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerStats.Event;

/**
 * Decides when a slice may run: when its kind's floor has room, or both its ceiling and the disk
 * have. Every slice counts against those two, so work gets the greater of the paces, not their sum.
 * Copying, of which the cache's refill is a kind, has one ceiling. All other work shares another.
 */
final class Budget {
  /** Nothing waits for a routine scrub, so it never hurries. */
  private static final double SCRUB_BYTES_PER_SECOND = 4e6;

  final Account upkeep = new Account();
  final Account copying = new Account();

  /** All background work. Its rates are what the disk has room for. */
  final Account all = new Account();

  private final Buckets scrub = new Buckets();
  private final Buckets[] floors = new Buckets[Tally.WORKS.size()];
  private final Rates[] granted = new Rates[Tally.WORKS.size()];
  private final Rates[] grantedLately = new Rates[Tally.WORKS.size()];
  private final Tally tally;
  private long refilledAtNanos;
  private boolean scrubIsAwaited;
  private boolean copiedAboveFloor;

  Budget(Tally tally) {
    this.tally = tally;
    for (Work work : Tally.WORKS) {
      floors[work.ordinal()] = new Buckets();
      granted[work.ordinal()] = new Rates(0);
      grantedLately[work.ordinal()] = new Rates(0);
    }
    scrub.rates.set(Resource.READ_BYTES, SCRUB_BYTES_PER_SECOND);
  }

  /** As when the log is read to fill the cache after a start. */
  void setScrubIsAwaited(boolean awaited) {
    scrubIsAwaited = awaited;
  }

  Rates floor(Work work) {
    return floors[work.ordinal()].rates;
  }

  /** What a kind of work has lately been granted in a second. */
  Rates granted(Work work) {
    return grantedLately[work.ordinal()];
  }

  /** Pays for a slice and returns zero, or says how long until it may be worth asking again. */
  long request(Work work, Cost cost, boolean mayExceedFloor, long nowNanos) {
    refill(nowNanos);
    Buckets floor = floors[work.ordinal()];
    long forFloor = floor.waitNanos(cost);
    Account account = isCopying(work) ? copying : upkeep;
    long forCeiling =
        mayExceedFloor
            ? Math.max(account.buckets.waitNanos(cost), all.buckets.waitNanos(cost))
            : Long.MAX_VALUE;
    long wait = Math.min(forFloor, forCeiling);
    boolean routineScrub = work == Work.SCRUB && !scrubIsAwaited;
    if (routineScrub) {
      wait = Math.max(wait, scrub.waitNanos(cost));
    }
    if (wait > 0) {
      return wait;
    }
    for (Resource resource : Resource.ALL) {
      double amount = (double) resource.in(cost);
      floor.take(resource, forFloor == 0 ? amount : 0);
      scrub.take(resource, routineScrub ? amount : 0);
      granted[work.ordinal()].add(resource, amount);
      account.prepay(resource, amount);
      all.prepay(resource, amount);
    }
    copiedAboveFloor |= forFloor > 0 && isCopying(work);
    tally.count(forFloor == 0 ? Event.SLICES_AT_FLOOR : Event.SLICES_ABOVE_FLOOR);
    tally.use(work, Resource.NETWORK_BYTES, cost.networkBytes());
    return 0;
  }

  /** Charges what background work really used beyond its estimates. */
  void settle(Tally measured, boolean atFloor) {
    for (Resource resource : Resource.ALL) {
      double used = (double) measured.usedInBackground(resource);
      double copied = 0;
      for (Work work : Tally.WORKS) {
        copied += isCopying(work) ? (double) measured.used(work, resource) : 0;
      }
      all.settle(resource, used);
      copying.settle(resource, copied);
      upkeep.settle(resource, used - copied);
    }
    for (Work work : Tally.WORKS) {
      double cpuNanos = (double) measured.used(work, Resource.CPU_NANOS);
      floors[work.ordinal()].take(Resource.CPU_NANOS, atFloor ? cpuNanos : 0);
    }
  }

  /** Whether any copying of this window needed more than its floor. */
  boolean hasCopiedAboveFloor() {
    return copiedAboveFloor;
  }

  /** Ends a window, and blends what it was charged into an average rate. */
  void closeWindow(double seconds) {
    copiedAboveFloor = false;
    all.closeWindow(seconds);
    copying.closeWindow(seconds);
    upkeep.closeWindow(seconds);
    for (Resource resource : Resource.ALL) {
      for (int work = 0; work < granted.length; work++) {
        grantedLately[work].blend(resource, granted[work].get(resource) / seconds);
        granted[work].set(resource, 0);
      }
    }
  }

  private boolean isCopying(Work work) {
    return work == Work.REPAIR || work == Work.REBALANCE || (work == Work.SCRUB && scrubIsAwaited);
  }

  private void refill(long nowNanos) {
    // Shards read the clock before they take the lock, so it may seem to run backwards.
    long elapsedNanos = nowNanos - refilledAtNanos;
    if (elapsedNanos > 0 || refilledAtNanos == 0) {
      refilledAtNanos = nowNanos;
      double seconds = Math.max(0, elapsedNanos) / 1e9;
      all.buckets.refill(seconds);
      copying.buckets.refill(seconds);
      upkeep.buckets.refill(seconds);
      scrub.refill(seconds);
      for (Buckets floor : floors) {
        floor.refill(seconds);
      }
    }
  }
}
