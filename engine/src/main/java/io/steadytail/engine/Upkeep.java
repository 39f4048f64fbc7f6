package io.steadytail.engine;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;

/** Starts background work when it is due, and tells the pacer how much is owed. */
final class Upkeep {
  /** A tail that holds a finished segment is flushed soon, and any other eventually. */
  private static final int SOON_TICKS = 4;

  private static final int EVENTUALLY_TICKS = 60;
  private static final long TRIM_PAUSE_NANOS = 5_000_000;
  private static final double NORMAL_URGENCY = 0.3;

  /** The top of the scale is left to a copy that is at risk. */
  private static final double MAX_URGENCY = 0.9;

  private final Parts parts;

  /** One object, so that it waits only once for a disk that hangs. */
  private final Runnable afterMeasure;

  private int ticksSinceFlush;
  private long polledAtCommit;
  private boolean sweeping;
  private boolean trimming;

  Upkeep(Parts parts) {
    this.parts = parts;
    afterMeasure = parts.supply::tick;
  }

  void start() {
    parts.debt.start();
    parts.scrub.start();
    tick();
  }

  /** Call it while changes are applied. The check comes after the batch, between log writes. */
  void changed() {
    if (polledAtCommit != parts.device.counters.commits + 1) {
      polledAtCommit = parts.device.counters.commits + 1;
      parts.device.soon(
          () -> {
            sweepDropped();
            if (parts.runs.isFlushDue()) {
              flush();
            }
          });
    }
  }

  private void sweepDropped() {
    if (sweeping || !parts.index.hasDropped()) {
      return;
    }
    sweeping = true;
    parts
        .device
        .paced(Work.COMPACTION)
        .step(
            Cost.CPU_ONLY,
            () -> {
              sweeping = false;
              parts.index.sweepDropped();
              sweepDropped();
            });
  }

  private void tick() {
    parts.space.tick();
    parts.space.measure(afterMeasure);
    if (!trimming) {
      trimMemory();
    }
    parts.log.tick();
    parts.checkup.tick();
    parts.files.tick();
    parts.inspection.startIfDue();
    parts.ahead.tick();
    parts.cleaner.tick();
    ticksSinceFlush++;
    if (((parts.space.isFull() || ticksSinceFlush >= SOON_TICKS) && tailHoldsFinishedSegment())
        || parts.supply.wantsImage()
        || (ticksSinceFlush >= EVENTUALLY_TICKS && parts.runs.tailBytes() > 0)) {
      flush();
    }
    sweepDropped();
    compact();
    parts.debt.tick();
    parts.device.after(parts.settings.tickNanos(), this::tick);
  }

  private void trimMemory() {
    trimming = parts.index.trim();
    if (trimming) {
      parts.device.after(TRIM_PAUSE_NANOS, this::trimMemory);
    }
  }

  private void flush() {
    ticksSinceFlush = 0;
    parts.runs.flush(this::compact);
  }

  private void compact() {
    parts.runs.mergeIfDue();
    parts.cleaner.poll();
    parts.device.reportDebt(urgency());
  }

  private boolean tailHoldsFinishedSegment() {
    return parts.segments.tail().anyMatch(parts.log::isPast);
  }

  /** It reaches its top as the files near twice the live data. */
  private double urgency() {
    if (parts.space.isNearlyFull()) {
      return MAX_URGENCY;
    }
    double headroom = 0.12 * parts.index.tally.liveBytes() + 2.0 * parts.space.segmentBytes();
    double behind =
        Math.max(parts.cleaner.excessBytes() / headroom, (parts.runs.mergePressure() - 1) / 2);
    if (behind <= 0 && !parts.cleaner.isCleaning()) {
      return 0;
    }
    return NORMAL_URGENCY + (MAX_URGENCY - NORMAL_URGENCY) * Math.min(1, behind);
  }
}
