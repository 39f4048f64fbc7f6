package io.steadytail.engine;

import io.steadytail.engine.log.LogWriter;

/**
 * Finds a store's {@link Trouble} by what it gets done: does the log make progress, can it be read,
 * is the manifest saved, and can files be made?
 *
 * <p>It counts ticks and not time, so that a paused process doesn't blame its disk.
 */
final class Checkup {
  /** How long a stall must last to be trouble, and how long trouble must be over to have ended. */
  private static final int LASTING_TICKS = 4;

  /**
   * A disk that only just keeps within the limit must do so this many times as long before it is
   * well again. It would otherwise go out and in all the time. Each such return doubles this.
   */
  private static final int NARROW_PASSES = 8;

  private static final int MOST_NARROW_PASSES = 64;

  /** A run that fails is tried again after half a tick. */
  private static final int LASTING_RUN_FAILURES = 2 * LASTING_TICKS;

  private final Parts parts;
  private final LogWriter log;
  private Trouble trouble = Trouble.NONE;
  private long lastWrites;
  private long errorsBeforeStall;
  private long errorsBeforeRecovery;
  private int stalledTicks;
  private int unsavedTicks;
  private int wellTicks;
  private int narrowPasses;
  private int neededPasses = NARROW_PASSES;
  private boolean writeOwed;
  private boolean reading;
  // Since the last tick by which both had happened. On a slow disk they end in different ticks.
  private boolean hasRead = true;
  private boolean hasWritten;

  Checkup(Parts parts) {
    this.parts = parts;
    log = parts.log;
  }

  Trouble trouble() {
    return trouble;
  }

  void tick() {
    hasWritten |= !writeOwed || log.finishedWrites() > lastWrites;
    boolean isNarrow = stalledTicks == LASTING_TICKS - 1;
    stalledTicks = hasWritten && hasRead ? 0 : stalledTicks + 1;
    if (stalledTicks == 0) {
      errorsBeforeStall = parts.device.counters.diskErrors;
      hasWritten = false;
      hasRead = false;
    }
    parts.device.denials.tick();
    unsavedTicks = parts.catalog.files.isFailing() ? unsavedTicks + 1 : 0;
    Trouble now = troubleNow();
    countWellTick(now, isNarrow);
    if (trouble == Trouble.NONE || now.stopsLog() || wellTicks >= LASTING_TICKS) {
      trouble = now;
      wellTicks = 0;
      narrowPasses = 0;
    }
    lastWrites = log.finishedWrites();
    probe();
  }

  /**
   * A sync may outlast a tick, so a short stall without errors neither proves nor refutes recovery.
   */
  private void countWellTick(Trouble now, boolean isNarrow) {
    long errors = parts.device.counters.diskErrors;
    if (wellTicks == 0 && narrowPasses == 0) {
      errorsBeforeRecovery = errors;
    }
    boolean stalled = trouble.stopsLog() && stalledTicks > 0;
    if (now == trouble || (stalled && errors > errorsBeforeRecovery)) {
      wellTicks = 0;
      narrowPasses = 0;
    } else if (!stalled && (!isNarrow || ++narrowPasses == neededPasses)) {
      narrowPasses = 0;
      if (++wellTicks == LASTING_TICKS) {
        neededPasses = isNarrow ? Math.min(2 * neededPasses, MOST_NARROW_PASSES) : NARROW_PASSES;
      }
    }
  }

  private Trouble troubleNow() {
    if (stalledTicks >= LASTING_TICKS) {
      if (hasRead && parts.supply.isJammed()) {
        return Trouble.DISK_JAMMED;
      }
      return parts.device.counters.diskErrors > errorsBeforeStall
          ? Trouble.DISK_FAILING
          : Trouble.DISK_HUNG;
    }
    if (parts.space.refusesValues()) {
      return Trouble.DISK_FULL;
    } else if (unsavedTicks >= LASTING_TICKS
        || parts.runs.failedWrites() >= LASTING_RUN_FAILURES
        || parts.device.denials.areLasting()) {
      return Trouble.DISK_FAILING;
    }
    return parts.index.isFull(false) ? Trouble.INDEX_FULL : Trouble.NONE;
  }

  /** An idle store must know too, or a second node would be called safe to stop. */
  private void probe() {
    writeOwed = log.probeWriting();
    if (!reading) {
      reading = true;
      log.probeReading(
          readable -> {
            reading = false;
            hasRead = readable;
          });
    }
  }
}
