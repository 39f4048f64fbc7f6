package io.steadytail.client.tail;

/**
 * One kind of {@link Window} at each of a route's voters. An operation counts in all of them, but
 * is judged by the worse of the best two, so that one slow node holds nothing up.
 */
public final class Windows {
  private interface Measure {
    long of(Window window, long now);
  }

  /** It is no lambda, since those that capture are slow under the JVM's steady-code flags. */
  private record Steps(int count) implements Measure {
    @Override
    public long of(Window window, long now) {
      return window.nanosFor(count, now);
    }
  }

  private final Peer[] voters;
  private final Window[] windows;

  Windows(Peer[] voters, Window[] windows) {
    this.voters = voters;
    this.windows = windows;
  }

  /** Whether there is room, and nobody waits for it. */
  public boolean admitAtOnce(long now) {
    int lines = 0;
    for (Window window : windows) {
      lines += window.hasLine() ? 1 : 0;
    }
    return (lines == 0 || lines < windows.length) && !areFull(now);
  }

  public boolean areFull(long now) {
    return ofQuorum((window, at) -> window.isFull(at) ? 1 : 0, now) > 0;
  }

  /** See {@link Window#isLimited}. */
  public boolean areLimited(long now) {
    return ofQuorum((window, at) -> window.isLimited(at) ? 1 : 0, now) > 0;
  }

  /** See {@link Window#isPressed}. */
  public boolean arePressed(long now) {
    return ofQuorum((window, at) -> window.isPressed(at) ? 1 : 0, now) > 0;
  }

  /** See {@link Window#waitNanos}. */
  public long waitNanos(long now) {
    return ofQuorum(Window::waitNanos, now);
  }

  /** See {@link Window#noteOverrun}. */
  public void noteOverrun(long now) {
    for (Window window : windows) {
      window.noteOverrun(now);
    }
  }

  /** See {@link Window#dueNanos}. */
  public long dueNanos(long now) {
    return ofQuorum(Window::dueNanos, now);
  }

  /** Whether one voter's last reply showed a queue over twice as long as the others'. */
  public boolean standsOut(int index, long now) {
    return windows[index].dueNanos(now) > 2 * dueNanos(now);
  }

  /** See {@link Window#nanosFor}. */
  public long nanosFor(int steps, long now) {
    return ofQuorum(new Steps(steps), now);
  }

  /**
   * Whether queues explain such a wait. Asking again would then only lengthen them, and a crowd of
   * clients would keep them long with that alone.
   */
  public boolean explain(long waitedNanos, long now) {
    return waitedNanos < dueNanos(now);
  }

  public void enter(int weight) {
    for (Window window : windows) {
      window.enter(weight);
    }
  }

  public void leave(int weight, long tookNanos) {
    for (Window window : windows) {
      window.leave(weight, tookNanos);
    }
  }

  /** Counts an operation that waits for room, or with a negative weight one that has stopped. */
  public void queue(int weight, long now) {
    for (Window window : windows) {
      window.queue(weight, now);
    }
  }

  private long ofQuorum(Measure measure, long now) {
    long worst = 0;
    long second = 0;
    for (Window window : windows) {
      long value = measure.of(window, now);
      second = Math.max(second, Math.min(worst, value));
      worst = Math.max(worst, value);
    }
    return worst > second && needsWorst(measure, worst, now) ? worst : second;
  }

  private boolean needsWorst(Measure measure, long worst, long now) {
    int better = 0;
    for (int index = 0; index < voters.length; index++) {
      boolean serves = voters[index].isUp() && !voters[index].condition.isDead(now);
      better += serves && measure.of(windows[index], now) < worst ? 1 : 0;
    }
    return better < 2;
  }
}
