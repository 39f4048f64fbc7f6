package io.steadytail.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an application's callbacks on a loop's own thread, which saves waking another. If they keep
 * that thread, a stand-in turns the loop until it is back, and callbacks run on others.
 *
 * <p>Invariant: the loop's state belongs to the {@link #holder}. The loop's thread lets go of it
 * for each callback, at a point where no work of the loop is half done.
 */
final class Callbacks {
  private static final Logger LOG = LoggerFactory.getLogger(Callbacks.class);

  private static final int OWN_THREAD = 0;
  private static final int NOBODY = 1;
  private static final int STAND_IN = 2;

  // Each look wakes a thread, so they are no more frequent than the callers' timeouts need.
  private static final long SHORTEST_LOOK_NANOS = 2_000_000;
  private static final long LONGEST_LOOK_NANOS = 50_000_000;
  private static final int LOOKS_PER_TIMEOUT = 5;
  private static final int IDLE_LOOKS = 20;

  /** An application that blocks once will again, and the others wait for a look each time. */
  private static final long WARY_NANOS = 1_000_000_000;

  private static final long WARNING_GAP_NANOS = 60_000_000_000L;

  /** What the stand-in needs of the loop. */
  interface Turning {
    /**
     * Waits for input or a timer, and handles it. Returns false if the loop is ending, and owes no
     * task or callback.
     */
    boolean turn();

    void wake();

    void guarded(Runnable task);
  }

  private final Turning loop;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private final AtomicInteger holder = new AtomicInteger(OWN_THREAD);

  /** Rises as a batch starts and as it ends, so it is odd within one. */
  private final AtomicLong batches = new AtomicLong();

  private volatile @Nullable Thread standIn;
  private volatile boolean standInSleeps;
  private volatile boolean wantedBack;
  private volatile boolean ended;
  private volatile long lookNanos = LONGEST_LOOK_NANOS;
  private long waryUntilNanos = System.nanoTime();
  private long warnedNanos = System.nanoTime() - WARNING_GAP_NANOS;
  private boolean wary;

  Callbacks(Turning loop) {
    this.loop = loop;
  }

  /** Whether a thread has the loop's state, given whether it is the loop's own. */
  boolean holds(Thread thread, boolean own) {
    int now = holder.get();
    return now == OWN_THREAD ? own : now == STAND_IN && thread.equals(standIn);
  }

  boolean isStoodInFor() {
    return holder.get() == STAND_IN;
  }

  boolean areDue() {
    return !due.isEmpty();
  }

  void add(Runnable callback) {
    due.add(callback);
  }

  /** Some caller expects an outcome within this time. */
  void expect(long timeoutNanos) {
    long wanted = Math.max(SHORTEST_LOOK_NANOS, timeoutNanos / LOOKS_PER_TIMEOUT);
    if (wanted < lookNanos) {
      lookNanos = wanted;
      LockSupport.unpark(standIn);
    }
  }

  void runDue() {
    wary = wary && System.nanoTime() - waryUntilNanos < 0;
    if (wary || isStoodInFor()) {
      for (Runnable each = due.poll(); each != null; each = due.poll()) {
        Runnable callback = each;
        SideThreads.CALLBACKS.execute(() -> loop.guarded(callback));
      }
      return;
    }
    batches.incrementAndGet();
    alertStandIn();
    for (Runnable callback = due.poll(); callback != null; callback = due.poll()) {
      holder.setRelease(NOBODY);
      loop.guarded(callback);
      if (!holder.compareAndSet(NOBODY, OWN_THREAD)) {
        takeBack();
        break;
      }
    }
    batches.setRelease(batches.getPlain() + 1);
  }

  void end() {
    ended = true;
    LockSupport.unpark(standIn);
  }

  private void alertStandIn() {
    if (standIn == null) {
      Thread own = Thread.currentThread();
      Thread made =
          Thread.ofPlatform()
              .name(own.getName() + "-stand-in")
              .daemon()
              .unstarted(() -> watch(own));
      standIn = made;
      made.start();
    } else if (standInSleeps) {
      standInSleeps = false;
      LockSupport.unpark(standIn);
    }
  }

  private void takeBack() {
    wantedBack = true;
    loop.wake();
    while (!holder.compareAndSet(NOBODY, OWN_THREAD)) {
      LockSupport.parkNanos(SHORTEST_LOOK_NANOS);
    }
    wantedBack = false;
    wary = true;
    waryUntilNanos = System.nanoTime() + WARY_NANOS;
  }

  private void watch(Thread own) {
    // Made now, since the heap may be full by the time that it is needed.
    Runnable standingIn = () -> standInFor(own);
    for (int idleLooks = 0; !ended; ) {
      long seen = batches.get();
      long start = System.nanoTime();
      LockSupport.parkNanos(lookNanos);
      if (batches.get() != seen) {
        idleLooks = 0;
      } else if (seen % 2 == 1) {
        if (System.nanoTime() - start >= lookNanos
            && !wantedBack
            && holder.compareAndSet(NOBODY, STAND_IN)) {
          try {
            loop.guarded(standingIn);
          } finally {
            holder.set(NOBODY);
            LockSupport.unpark(own);
          }
        }
      } else if (++idleLooks >= IDLE_LOOKS) {
        idleLooks = 0;
        standInSleeps = true;
        if (batches.get() == seen && !ended) {
          LockSupport.park();
        }
      }
    }
  }

  private void standInFor(Thread own) {
    if (System.nanoTime() - warnedNanos >= WARNING_GAP_NANOS) {
      warnedNanos = System.nanoTime();
      SideThreads.CALLBACKS.execute(() -> warn(own));
    }
    while (!wantedBack && !ended) {
      if (!loop.turn()) {
        ended = true;
      }
    }
  }

  private static void warn(Thread own) {
    var where = new Exception("where " + own.getName() + " is");
    where.setStackTrace(own.getStackTrace());
    LOG.warn(
        "Callbacks kept the client's thread, which delays other calls. Give them an executor",
        where);
  }
}
