package io.steadytail.bench.load;

import io.steadytail.bench.result.Kind;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToDoubleFunction;

/**
 * One thread of Poisson arrivals. It sleeps between ticks and then sends all that is due, so it
 * costs little CPU. Latency runs from the due time, so the sleep counts against the store.
 */
final class Arrivals implements Runnable {
  private static final long TICK_NANOS = 150_000;
  private static final int MAX_BATCH = 512;

  /** Past this many unanswered operations, new ones count as failed without being sent. */
  private static final long MAX_UNFINISHED = 100_000;

  private final Workload workload;
  private final Requests requests;
  private final Timeline timeline;
  private final Draws draws;
  private final IntToDoubleFunction rate;
  private final double arrivalsPerOperation;
  private final double writeChance;
  private final double lookupChance;
  private volatile int reachedSecond;

  /** {@code rate} gives this thread's operations per second, for each second. */
  Arrivals(Requests requests, Timeline timeline, Draws draws, IntToDoubleFunction rate, int first) {
    this.workload = requests.workload();
    this.requests = requests;
    this.timeline = timeline;
    this.draws = draws;
    this.rate = rate;
    reachedSecond = first;
    double reads = 1 - workload.writeShare;
    double singles = reads * (1 - workload.lookupShare);
    double lookups = reads * workload.lookupShare / workload.lookupKeys;
    // Each generator draws everyone's writes and sends its own, which keeps the distribution whole.
    double writes = workload.writeShare * workload.generators;
    arrivalsPerOperation = singles + lookups + writes;
    writeChance = writes / arrivalsPerOperation;
    lookupChance = reads == 0 ? 0 : lookups / (singles + lookups);
  }

  /** Everything that was due before this second has been sent. */
  int reachedSecond() {
    return reachedSecond;
  }

  @Override
  public void run() {
    for (int second = reachedSecond; !Thread.currentThread().isInterrupted(); second++) {
      reachedSecond = second;
      sleepUntil(timeline.startOf(second));
      offer(second, rate.applyAsDouble(second) * arrivalsPerOperation);
    }
  }

  private void offer(int second, double perSecond) {
    Tally tally = timeline.tally(second);
    long start = timeline.startOf(second);
    double offset = draws.gapNanos(perSecond);
    while (offset < Timeline.SECOND_NANOS && sleepUntil(start + (long) offset)) {
      double until = Math.min(System.nanoTime() - start + 1, Timeline.SECOND_NANOS);
      boolean full = timeline.unfinishedOperations() > MAX_UNFINISHED;
      for (int n = 0; offset < until && n < MAX_BATCH; n++) {
        send(second, tally, start + (long) offset, full);
        offset += draws.gapNanos(perSecond);
      }
      if (offset >= until) {
        LockSupport.parkNanos(TICK_NANOS);
      }
    }
  }

  private void send(int second, Tally tally, long dueNanos, boolean full) {
    if (draws.chance(writeChance)) {
      int key = draws.writeKey(second);
      if (workload.writesHere(key) && admit(Kind.WRITE, tally, full)) {
        requests.write(key, draws.change(), draws.valueBytes(), tally, dueNanos);
      }
    } else if (draws.chance(lookupChance)) {
      int[] keys = new int[workload.lookupKeys];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = draws.readKey(second);
      }
      if (admit(Kind.LOOKUP, tally, full)) {
        requests.lookUp(keys, tally, dueNanos);
      }
    } else {
      int key = draws.readKey(second);
      Kind kind = workload.hotShare > 0 && key == Draws.HOT_KEY ? Kind.HOT_READ : Kind.READ;
      if (admit(kind, tally, full)) {
        requests.read(key, kind, tally, dueNanos);
      }
    }
  }

  private static boolean admit(Kind kind, Tally tally, boolean full) {
    tally.begin(kind);
    if (full) {
      tally.failed(kind);
    }
    return !full;
  }

  /** Returns false if the thread was interrupted first. */
  static boolean sleepUntil(long nanos) {
    while (!Thread.currentThread().isInterrupted()) {
      long left = nanos - System.nanoTime();
      if (left <= 0) {
        return true;
      }
      LockSupport.parkNanos(left);
    }
    return false;
  }
}
