package io.steadytail.engine.log;

import io.steadytail.core.Loop;

/**
 * Says when the next commit may start. It is tuning only: no answer depends on it.
 *
 * <p>A commit costs as much CPU as dozens of puts, and half a block of padding. So the interval
 * grows while changes keep coming throughout it. It shrinks when they pause, as they do when every
 * writer waits for its acknowledgement. It is longest only while the loop is short of time. See
 * journal/log-cost.md and journal/commits.md.
 */
final class CommitTiming {
  private static final int LONGEST_OVER_LEAST = 2;
  private static final int LONGEST_WHILE_BUSY = 4;

  /** Commits and the other threads take a fifth of the core, so this leaves little of it. */
  private static final double BUSY_FROM = 0.65;

  private static final double BUSY_DOWN_TO = 0.58;
  private static final long LOAD_WINDOW_NANOS = 100_000_000;
  private static final long MILLI = 1_000_000;

  private final Loop loop;
  private final long leastNanos;
  private long intervalNanos;
  private long startedNanos;
  private long dueNanos;
  private long firstArrivalNanos;
  private long lastArrivalNanos;
  private boolean hasArrivals;
  private boolean keptShort;
  private boolean loopIsBusy;
  private long windowNanos;
  private long workedNanos;

  /** Unix time less the loop's time. Readings in whole milliseconds narrow it down. */
  private long wallOffsetNanos;

  CommitTiming(Loop loop, long leastNanos) {
    this.loop = loop;
    this.leastNanos = leastNanos;
    intervalNanos = leastNanos;
    startedNanos = loop.nowNanos();
    dueNanos = startedNanos;
    windowNanos = startedNanos;
    workedNanos = loop.workedNanos();
  }

  void changeArrived() {
    lastArrivalNanos = loop.nowNanos();
    if (!hasArrivals) {
      hasArrivals = true;
      firstArrivalNanos = lastArrivalNanos;
      long atLeast = loop.wallMillis() * MILLI - lastArrivalNanos;
      wallOffsetNanos = Math.clamp(wallOffsetNanos, atLeast, atLeast + MILLI);
    }
  }

  /** Makes this interval and the next short. Says whether the commit is now due sooner. */
  boolean keepShort() {
    keptShort = true;
    if (intervalNanos <= longestNanos()) {
      return false;
    }
    intervalNanos = longestNanos();
    dueNanos = tickAfter(startedNanos);
    return true;
  }

  long waitNanos() {
    return dueNanos - loop.nowNanos();
  }

  void commitStarted() {
    long now = loop.nowNanos();
    measureLoad(now);
    long elapsed = now - startedNanos;
    boolean streaming =
        hasArrivals
            && firstArrivalNanos - startedNanos < elapsed / 2
            && loop.inputReadNanos() - lastArrivalNanos < elapsed / 4;
    intervalNanos =
        Math.clamp(streaming ? 2 * intervalNanos : intervalNanos / 2, leastNanos, longestNanos());
    hasArrivals = false;
    startedNanos = now;
    keptShort = false;
    dueNanos = tickAfter(now);
  }

  /** Reads that wait behind writes halve it. More commits would take a busy core from them. */
  private long longestNanos() {
    long nanos = (loopIsBusy ? LONGEST_WHILE_BUSY : LONGEST_OVER_LEAST) * leastNanos;
    return keptShort ? nanos / 2 : nanos;
  }

  private void measureLoad(long now) {
    if (now - windowNanos >= LOAD_WINDOW_NANOS) {
      long worked = loop.workedNanos();
      loopIsBusy =
          worked - workedNanos > (loopIsBusy ? BUSY_DOWN_TO : BUSY_FROM) * (now - windowNanos);
      windowNanos = now;
      workedNanos = worked;
    }
  }

  /**
   * Replicas that commit at the same moments disagree about a key only while their syncs differ.
   */
  private long tickAfter(long nanos) {
    long onTime = nanos + leastNanos / 8; // A timer that is a little early counts as on time.
    return onTime + intervalNanos - Math.floorMod(onTime + wallOffsetNanos, intervalNanos);
  }
}
