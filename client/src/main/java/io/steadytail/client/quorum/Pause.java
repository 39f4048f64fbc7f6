package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A request's wait between two steps, for its own client's time or memory. Like an {@link
 * Operation}, it counts as work in progress, and ends at its deadline or when the client closes.
 *
 * @param operandBytes see {@link Operation#bytes}
 * @param refuse hears why, in place of the next step
 */
record Pause(int operandBytes, boolean background, long deadlineNanos, Consumer<String> refuse) {
  /** Those that wait for one thing. Background work goes last, and the nearest deadline first. */
  static final class Queue {
    private final Context context;
    private final NavigableSet<Waiter> waiters =
        new TreeSet<>(
            Comparator.<Waiter, Boolean>comparing(waiter -> waiter.pause.background)
                .thenComparing((a, b) -> Long.signum(a.pause.deadlineNanos - b.pause.deadlineNanos))
                .thenComparingLong(waiter -> waiter.arrival));
    private long arrivals;

    Queue(Context context) {
      this.context = context;
    }

    void add(Pause pause, Runnable next) {
      var waiter = new Waiter(pause, next);
      waiters.add(waiter);
      String refusal = context.enter(pause.operandBytes, pause.background);
      if (refusal == null) {
        waiter.wake(context.loop.nowNanos());
      } else {
        waiter.fail(Failure.REFUSED, refusal);
      }
    }

    boolean isEmpty() {
      return waiters.isEmpty();
    }

    Pause first() {
      return waiters.first().pause;
    }

    /** Runs the first one's next step, unless its alarm is overdue. */
    void resumeFirst() {
      Waiter first = waiters.first();
      if (first.isInTime(context.loop.nowNanos())) {
        first.leave();
        first.next.run();
      } else {
        first.fail(Failure.REFUSED, Entrance.OVERLOADED);
      }
    }

    private final class Waiter extends Alarmed {
      final Pause pause;
      final Runnable next;
      final long arrival = arrivals++;

      Waiter(Pause pause, Runnable next) {
        this.pause = pause;
        this.next = next;
      }

      boolean isInTime(long now) {
        return now - pause.deadlineNanos < 0;
      }

      @Override
      void wake(long now) {
        if (isInTime(now)) {
          context.alarms.set(this, pause.deadlineNanos, now);
        } else {
          fail(Failure.REFUSED, Entrance.OVERLOADED);
        }
      }

      @Override
      void fail(Failure failure, String reason) {
        leave();
        context.counters.add(Count.REFUSED);
        pause.refuse.accept(reason);
      }

      void leave() {
        waiters.remove(this);
        context.alarms.cancel(this);
        context.leave(pause.operandBytes);
      }
    }
  }
}
