package io.steadytail.scheduler;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's waiting slices. They run in short turns, the most urgent kind first, and after each
 * turn the foreground has the loop for at least as long.
 */
final class SliceQueues {
  private static final long TURN_NANOS = 200_000;
  private static final int SLICES_PER_TURN = 8;
  private static final long LEAST_PAUSE_NANOS = 50_000;

  /** Rates change every window, so a long wait is worth working out again. */
  private static final long LONGEST_PAUSE_NANOS = Controller.WINDOW_NANOS / 4;

  /** From here on, writes may soon be waiting for compaction. */
  private static final double PRESSING = 0.8;

  private record Slice(Cost cost, Runnable task, long number) {}

  /** The slices of one kind of work. The older of the two heads is tried first. */
  private static final class Lines {
    final ArrayDeque<Slice> usual = new ArrayDeque<>();
    final ArrayDeque<Slice> brief = new ArrayDeque<>();

    private final List<ArrayDeque<Slice>> usualFirst = List.of(usual, brief);
    private final List<ArrayDeque<Slice>> briefFirst = List.of(brief, usual);

    List<ArrayDeque<Slice>> oldestFirst() {
      return !brief.isEmpty() && !usual.isEmpty() && brief.element().number < usual.element().number
          ? briefFirst
          : usualFirst;
    }
  }

  private final Loop loop;
  private final Controller controller;
  private final DiskMeter disk;
  private final Demand demand;
  private final Tally tally;
  private final List<Lines> queues = new ArrayList<>();
  private final List<Work> order = new ArrayList<>(Tally.WORKS);
  private final Comparator<Work> mostUrgentFirst;
  private final CompactionPause pause = new CompactionPause();
  private final GivingWay givingWay = new GivingWay();
  private final Runnable turn = this::turn;
  private int waiting;
  private long added;
  private boolean inTurn;
  private boolean givesWay;
  private long restUntilNanos;
  private long timerDueNanos;
  private Loop.@Nullable Timer timer;

  SliceQueues(Loop loop, Controller controller, DiskMeter disk, Demand demand, Tally tally) {
    this.loop = loop;
    this.controller = controller;
    this.disk = disk;
    this.demand = demand;
    this.tally = tally;
    Tally.WORKS.forEach(work -> queues.add(new Lines()));
    mostUrgentFirst =
        Comparator.<Work>comparingDouble(
                work -> work == Work.FOREGROUND ? -1 : -demand.urgency(work))
            .thenComparing(Comparator.naturalOrder());
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  void add(Work work, Cost cost, Runnable task) {
    queues.get(work.ordinal()).usual.add(new Slice(cost, task, added++));
    onAdded(work);
  }

  void addBrief(Work work, Runnable task) {
    queues.get(work.ordinal()).brief.add(new Slice(Cost.CPU_ONLY, task, added++));
    onAdded(work);
  }

  private void onAdded(Work work) {
    waiting++;
    if (demand.waitingSlices[work.ordinal()]++ == 0 && !inTurn) {
      long nowNanos = loop.nowNanos();
      long restNanos = Math.clamp(restUntilNanos - nowNanos, 0, LONGEST_PAUSE_NANOS);
      if (timer == null || timerDueNanos - nowNanos > restNanos) {
        wakeIn(restNanos, nowNanos);
      }
    }
  }

  private void wakeIn(long delayNanos, long nowNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timerDueNanos = nowNanos + delayNanos;
    timer = loop.schedule(delayNanos, turn);
  }

  private void turn() {
    timer = null;
    inTurn = true;
    order.sort(mostUrgentFirst);
    long startNanos = loop.nowNanos();
    pause.onTimer(startNanos - timerDueNanos);
    givesWay = givingWay.holds(startNanos - timerDueNanos, startNanos) && demand.isServing;
    long nowNanos = startNanos;
    long waitNanos = 0;
    for (int i = 0;
        i < SLICES_PER_TURN && waitNanos == 0 && nowNanos - startNanos < TURN_NANOS;
        i++) {
      waitNanos = runOne(nowNanos);
      nowNanos = loop.nowNanos();
    }
    inTurn = false;
    long restNanos = Math.max(LEAST_PAUSE_NANOS, nowNanos - startNanos);
    restUntilNanos = nowNanos + restNanos;
    if (waiting > 0) {
      // Shards wait for the same tokens. Without jitter the same one could win every time.
      long jitterNanos = waitNanos == 0 ? 0 : loop.random().nextLong(TURN_NANOS);
      wakeIn(Math.min(LONGEST_PAUSE_NANOS, Math.max(restNanos, waitNanos + jitterNanos)), nowNanos);
    }
  }

  /** Runs a slice and returns zero, or says how long until one may run. */
  private long runOne(long nowNanos) {
    long soonestNanos = LONGEST_PAUSE_NANOS;
    boolean diskIsSlow = disk.isSlow(nowNanos);
    for (Work work : order) {
      for (ArrayDeque<Slice> line : queues.get(work.ordinal()).oldestFirst()) {
        if (!line.isEmpty()) {
          soonestNanos = Math.min(soonestNanos, runFirst(work, line, diskIsSlow, nowNanos));
          if (soonestNanos == 0) {
            return 0;
          }
        }
      }
    }
    return diskIsSlow ? Math.min(soonestNanos, ShardPacer.TICK_NANOS / 4) : soonestNanos;
  }

  private boolean isAwaitedByWrites(Work work) {
    return work == Work.FOREGROUND || (work == Work.COMPACTION && demand.urgency(work) > PRESSING);
  }

  private long runFirst(Work work, ArrayDeque<Slice> line, boolean diskIsSlow, long nowNanos) {
    if (givesWay && !isAwaitedByWrites(work)) {
      return LEAST_PAUSE_NANOS;
    }
    long waitNanos = work == Work.COMPACTION ? pause.leftNanos(nowNanos) : 0;
    if (waitNanos == 0) {
      waitNanos = controller.request(work, line.element().cost, diskIsSlow, nowNanos);
    }
    if (waitNanos == 0) {
      waiting--;
      demand.waitingSlices[work.ordinal()]--;
      line.remove().task.run();
      long endNanos = loop.nowNanos();
      tally.use(work, Resource.CPU_NANOS, endNanos - nowNanos);
      if (work == Work.COMPACTION) {
        pause.afterSlice(endNanos - nowNanos, demand.urgency(work), endNanos);
      }
    }
    return waitNanos;
  }
}
