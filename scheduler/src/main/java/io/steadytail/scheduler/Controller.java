package io.steadytail.scheduler;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Strain;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerStats.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that a node's shards share. A shard takes its lock once a tick and once a slice, for
 * about a microsecond, and never for a request. Whichever shard reports first after a window has
 * ended does that window's thinking.
 */
final class Controller {
  static final long WINDOW_NANOS = 100_000_000;

  /** A longer window means that the node was idle or frozen, and its rates say nothing. */
  private static final long LONGEST_WINDOW_NANOS = 5 * WINDOW_NANOS;

  final ReadLimit readLimit = new ReadLimit();

  private final SchedulerSettings settings;
  private final List<Demand> shards = new ArrayList<>();
  private final Tally window = new Tally();
  private final Tally total = new Tally();
  private final Pressure pressure = new Pressure();
  private final DeviceModel device = new DeviceModel();
  private final Ladder ladder = new Ladder();
  private final Budget budget = new Budget(total);
  private final Planner planner;
  private volatile Orders orders;
  private volatile long holdNanos;
  private long windowStartNanos;
  private boolean isServing;
  private volatile boolean hasServed;

  /** Of the last windows, the newest first. */
  private final Strain[] strains = new Strain[8];

  private @Nullable Wait suffering;
  private Consumer<Map<Resource, Long>> limitsChanged = limits -> {};
  private Map<Resource, Long> savedLimits = Map.of();

  Controller(SchedulerSettings settings) {
    this.settings = settings;
    Arrays.fill(strains, Strain.NONE);
    planner = new Planner(settings, budget, device, readLimit);
    orders =
        new Orders(
            Shedding.NOTHING,
            false,
            false,
            false,
            planner.pieceBytes(),
            planner.backgroundReads(),
            pressure.slowNanos());
  }

  Orders orders() {
    return orders;
  }

  boolean hasServed() {
    return hasServed;
  }

  boolean isHoldingCompaction() {
    return holdNanos > 0;
  }

  synchronized Strain strain() {
    Strain[] sorted = strains.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  synchronized int addShard() {
    shards.add(new Demand());
    planner.plan(Demand.of(shards), shards.size());
    return shards.size() - 1;
  }

  /** See {@link Budget#request}. */
  synchronized long request(Work work, Cost cost, boolean diskIsSlow, long nowNanos) {
    if (work == Work.COMPACTION && isHoldingCompaction()) {
      return WINDOW_NANOS;
    }
    boolean mayExceedFloor =
        settings.followsLatency()
            && !diskIsSlow
            && (ladder.step() == Shedding.NOTHING || !isServing);
    return budget.request(work, cost, mayExceedFloor, nowNanos);
  }

  /** Takes what a shard has measured since its last tick. */
  synchronized void report(int shard, Demand demand, Tally measured, long nowNanos) {
    shards.get(shard).copyFrom(demand);
    isServing |= demand.isServing;
    if (isServing) {
      hasServed = true;
    }
    window.add(measured);
    total.add(measured);
    budget.settle(measured, suffering != null || ladder.step() != Shedding.NOTHING);
    long lengthNanos = nowNanos - windowStartNanos;
    if (windowStartNanos == 0) {
      windowStartNanos = nowNanos;
    } else if (lengthNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      closeWindow(lengthNanos);
    }
  }

  synchronized void dropHedgesNow() {
    isServing = true;
    ladder.jumpToHedges();
    issueOrders();
  }

  synchronized void holdCompaction(long nanos) {
    holdNanos = nanos;
  }

  synchronized void recall(Map<Resource, Long> known, Consumer<Map<Resource, Long>> changed) {
    device.recall(known);
    savedLimits = known;
    limitsChanged = changed;
  }

  synchronized SchedulerStats stats() {
    Demand demand = Demand.of(shards);
    Reporter reporter = new Reporter(settings, demand, total, planner.ceilings(), device);
    String why = reporter.explain(ladder.step(), suffering, isHoldingCompaction(), planner);
    return reporter.stats(ladder.step(), why);
  }

  private void closeWindow(long lengthNanos) {
    holdNanos = Math.max(0, holdNanos - Math.min(lengthNanos, LONGEST_WINDOW_NANOS));
    Demand demand = Demand.of(shards);
    isServing = demand.isServing;
    suffering = null;
    if (lengthNanos <= LONGEST_WINDOW_NANOS) {
      suffering = Pressure.find(window);
      if (suffering != null) {
        total.count(Event.BACKOFFS);
      }
      pressure.observe(window, ladder.step().includes(Shedding.HEDGES));
      planner.observe(
          window,
          lengthNanos / 1e9,
          demand,
          demand.isServing ? suffering != null : Pressure.isDiskSlow(window),
          shards.size());
    }
    planner.plan(demand, shards.size());
    ladder.moveToward(demand.needed);
    System.arraycopy(strains, 0, strains, 1, strains.length - 1);
    strains[0] =
        ladder.step().includes(Shedding.HEDGES)
            ? Strain.OVERLOADED
            : suffering != null ? Strain.SLOW : Strain.NONE;
    issueOrders();
    window.clear();
    saveLimits();
  }

  private void issueOrders() {
    orders =
        new Orders(
            ladder.step(),
            device.isSaturated(Direction.READ),
            device.isSaturated(Direction.WRITE),
            planner.givesRespite(),
            planner.pieceBytes(),
            planner.backgroundReads(),
            pressure.slowNanos());
  }

  /** Saves only once the disk is calm: the file is on it, and the estimate has then settled. */
  private void saveLimits() {
    if (ladder.step() == Shedding.NOTHING && suffering == null) {
      Map<Resource, Long> confirmed = device.limits(true);
      if (!confirmed.equals(savedLimits)) {
        savedLimits = confirmed;
        limitsChanged.accept(confirmed);
      }
    }
  }
}
