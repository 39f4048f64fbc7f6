package io.steadytail.replica.partition;

import io.steadytail.core.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Lets a few partitions at a time do one kind of work. Each waits here at most once. */
public final class Turns {
  private final Loop loop;
  private final Deque<Consumer<Runnable>> waiting = new ArrayDeque<>();
  private final Deque<Consumer<Runnable>> hurried = new ArrayDeque<>();
  private final int atOnce;
  private int free;
  private boolean lastWasHurried;

  Turns(Loop loop, int atOnce) {
    this.loop = loop;
    this.atOnce = atOnce;
    this.free = atOnce;
  }

  boolean isBusy() {
    return free < atOnce;
  }

  public boolean isFull() {
    return free == 0;
  }

  /** Runs a job later. It is handed a task that it must run, once, when it is over. */
  public void take(Consumer<Runnable> job) {
    waiting.addLast(job);
    dispatch();
  }

  /**
   * For the next step of a job just done, so that partitions finish one by one, not all at last.
   */
  public void takeNext(Consumer<Runnable> job) {
    waiting.addFirst(job);
    dispatch();
  }

  /** Moves a job that still waits to a line that gets every other turn, so that neither starves. */
  public void hurry(Consumer<Runnable> job) {
    if (waiting.removeLastOccurrence(job)) {
      hurried.addLast(job);
    }
  }

  private void dispatch() {
    if (free > 0 && !(waiting.isEmpty() && hurried.isEmpty())) {
      free--;
      lastWasHurried = waiting.isEmpty() || (!hurried.isEmpty() && !lastWasHurried);
      Consumer<Runnable> job = (lastWasHurried ? hurried : waiting).remove();
      loop.execute(() -> job.accept(this::release));
    }
  }

  private void release() {
    free++;
    dispatch();
  }
}
