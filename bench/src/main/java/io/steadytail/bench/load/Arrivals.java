package io.steadytail.bench.load;

import io.netty.channel.epoll.Epoll;
import io.steadytail.bench.result.Kind;
import io.steadytail.linux.ShortSlices;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * One thread of Poisson arrivals. It sleeps between ticks and then sends all that is due, so it
 * costs little CPU. Latency runs from the due time, so the sleep counts against the store.
 */
final class Arrivals implements Runnable {
  private static final long TICK_NANOS = 150_000;
  private static final int MAX_BATCH = 512;

  /** Past this many unanswered operations, new ones count as failed without being sent. */
  private static final long MAX_UNFINISHED = 100_000;

  /** One thread's operations in a second: those of the mix, and the hot key's on top. */
  record Pace(double operations, double hotReads, double hotWrites) {}

  private final Workload workload;
  private final Requests requests;
  private final Timeline timeline;
  private final Draws draws;
  private final IntFunction<Pace> paces;
  private final double arrivalsPerOperation;
  private final double writeChance;
  private final double lookupChance;
  private volatile int reachedSecond;

  /** {@code paces} gives one for each second. */
  Arrivals(Requests requests, Timeline timeline, Draws draws, IntFunction<Pace> paces, int first) {
    this.workload = requests.workload();
    this.requests = requests;
    this.timeline = timeline;
    this.draws = draws;
    this.paces = paces;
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
    if (Epoll.isAvailable()) {
      ShortSlices.request();
    }
    for (int second = reachedSecond; !Thread.currentThread().isInterrupted(); second++) {
      reachedSecond = second;
      sleepUntil(timeline.startOf(second));
      offer(second, paces.apply(second));
    }
  }

  private void offer(int second, Pace pace) {
    double hot = pace.hotReads() + pace.hotWrites();
    double perSecond = pace.operations() * arrivalsPerOperation + hot;
    draws.setHotShare(hot > 0 ? 0 : workload.hotShare);
    Tally tally = timeline.tally(second);
    long start = timeline.startOf(second);
    double offset = draws.gapNanos(perSecond);
    while (offset < Timeline.SECOND_NANOS && sleepUntil(start + (long) offset)) {
      double until = Math.min(System.nanoTime() - start + 1, Timeline.SECOND_NANOS);
      boolean full = timeline.unfinishedOperations() > MAX_UNFINISHED;
      for (int n = 0; offset < until && n < MAX_BATCH; n++) {
        tally.begin(Kind.GENERATOR_DELAY);
        tally.succeeded(Kind.GENERATOR_DELAY, start + (long) offset);
        if (draws.chance(hot / perSecond)) {
          sendHot(draws.chance(pace.hotWrites() / hot), tally, start + (long) offset, full);
        } else {
          send(second, tally, start + (long) offset, full);
        }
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

  private void sendHot(boolean writes, Tally tally, long dueNanos, boolean full) {
    if (!admit(writes ? Kind.WRITE : Kind.HOT_READ, tally, full)) {
      return;
    }
    if (writes) {
      requests.write(Draws.HOT_KEY, draws.change(), draws.valueBytes(), tally, dueNanos);
    } else {
      requests.read(Draws.HOT_KEY, Kind.HOT_READ, tally, dueNanos);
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
