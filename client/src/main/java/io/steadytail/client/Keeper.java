package io.steadytail.client;

import io.steadytail.client.Operations.Outcome;
import io.steadytail.transport.NettyLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client working in an application that survives an {@link Error}. State that one has
 * interrupted can't be trusted, so its thread replaces the lanes whole, and ends their calls.
 *
 * <p>Each step may itself run out of memory, and is then repeated at the next look.
 */
final class Keeper {
  private static final Logger LOG = LoggerFactory.getLogger(SteadytailClient.class);

  private static final long LOOK_NANOS = 100_000_000;

  /**
   * Netty swallows some errors, and only a call that outlives its deadline shows those. Looks are
   * counted, not time, so that a pause of the whole process is no fault.
   */
  private static final int MOST_LATE_LOOKS = 10;

  private final Set<OpenCall<?>> open = ConcurrentHashMap.newKeySet();
  private final List<Consumer<Throwable>> listeners = new CopyOnWriteArrayList<>();
  private final Thread thread =
      Thread.ofPlatform().name("steadytail-client-keeper").daemon().unstarted(this::watch);
  private final Set<Lanes> retiring = new HashSet<>();
  private volatile Lanes lanes;
  private boolean closing;
  private volatile boolean closed;

  private Keeper(Lanes lanes) {
    this.lanes = lanes;
  }

  static Keeper of(Lanes lanes) {
    var keeper = new Keeper(lanes);
    lanes.wakeIfAbandoned(keeper.thread);
    keeper.thread.start();
    return keeper;
  }

  Lanes lanes() {
    return lanes;
  }

  <T extends @Nullable Object> OpenCall<T> newCall(
      Lanes on,
      boolean writes,
      boolean blocks,
      long deadlineNanos,
      Executor teller,
      Outcome<T> outcome) {
    return new OpenCall<>(open, on, writes, blocks, deadlineNanos, teller, outcome);
  }

  void onRestart(Consumer<Throwable> listener) {
    listeners.add(listener);
  }

  void close() {
    synchronized (this) {
      closing = true;
    }
    lanes.close();
    closed = true;
    LockSupport.unpark(thread);
  }

  private void watch() {
    while (true) {
      try {
        LockSupport.parkNanos(LOOK_NANOS);
        var unused = Thread.interrupted(); // Or it would never park again.
        boolean last = closed;
        boolean faulty = lanes.isAbandoned();
        boolean anyOpen;
        try {
          replaceIfAbandoned();
        } finally {
          anyOpen = lookAtCalls();
        }
        retiring.removeIf(Lanes::endDirectCalls);
        if (last && !anyOpen && retiring.isEmpty()) {
          return;
        }
        if (faulty) {
          // A fault that recurs at once must not flood the nodes with connections.
          TimeUnit.NANOSECONDS.sleep(LOOK_NANOS);
        }
      } catch (InterruptedException | OutOfMemoryError ignored) {
        // Only closing ends this thread, and logging would need memory too.
      } catch (Throwable cause) {
        Lanes.log("the client could not restart its loops, and will try again", cause);
      }
    }
  }

  private void replaceIfAbandoned() {
    Lanes old = lanes;
    Throwable fault = old.fault();
    if (fault == null) {
      return;
    }
    retiring.add(old);
    old.stopLoops();
    synchronized (this) {
      if (closing) {
        return;
      }
      Lanes next = old.successor();
      next.wakeIfAbandoned(thread);
      lanes = next;
    }
    for (Consumer<Throwable> listener : listeners) {
      NettyLoop.callBackAside(() -> listener.accept(fault));
    }
    LOG.error("The client has restarted its loops, and the calls in progress fail", fault);
  }

  /** Returns whether any is open. */
  private boolean lookAtCalls() {
    long now = System.nanoTime();
    boolean any = false;
    open.removeIf(OpenCall::hasEnded);
    for (OpenCall<?> call : open) {
      any = true;
      if (!call.isTold()) {
        lookAt(call, now);
      }
    }
    return any;
  }

  private void lookAt(OpenCall<?> call, long now) {
    if (!call.lanes.isAbandoned()) {
      if (!call.isDecided() && now - call.deadlineNanos > 0 && ++call.lateLooks > MOST_LATE_LOOKS) {
        call.lanes.abandon(new TimeoutException("a loop did not end a call at its deadline"));
      }
    } else if (call.blocks) {
      call.abandon();
    } else if (call.abandonedLooks++ % MOST_LATE_LOOKS == 0) {
      // A callback may block, and a task on its way to another thread may be lost to an error.
      NettyLoop.callBackAside(call::abandon);
    }
  }
}
