package io.steadytail.client.tail;

/**
 * One kind of {@link Window} at each of a route's voters. An operation counts in all of them, but
 * is judged by the worse of the best two, so that one slow node holds nothing up.
 */
public final class Windows {
  private interface Measure {
    long of(Window window, long now);
  }

  private final Peer[] voters;
  private final Window[] windows;
  private int waiting;

  Windows(Peer[] voters, Window[] windows) {
    this.voters = voters;
    this.windows = windows;
  }

  /** Whether there is room, and nobody waits for it. */
  public boolean admitAtOnce(long now) {
    return waiting == 0 && !areFull(now);
  }

  public boolean areFull(long now) {
    return ofQuorum((window, at) -> window.isFull(at) ? 1 : 0, now) > 0;
  }

  /** See {@link Window#hasQueue}. */
  public boolean haveQueue(long now) {
    return ofQuorum((window, at) -> window.hasQueue(at) ? 1 : 0, now) > 0;
  }

  /** See {@link Peer#notePressed}. */
  public void notePressed(long now) {
    for (int index = 0; index < windows.length; index++) {
      if (windows[index].isWanted(now)) {
        voters[index].notePressed(now);
      }
    }
  }

  public boolean arePressed(long now) {
    int pressed = 0;
    for (Peer voter : voters) {
      pressed += voter.isPressed(now) ? 1 : 0;
    }
    return pressed >= 2;
  }

  /** How long the operations that wait for room would take to get it, if none is refused. */
  public long lineNanos(long now) {
    return ofQuorum(Window::lineNanos, now);
  }

  /** See {@link ReplyTime#dueNanos}. */
  public long dueNanos(long now) {
    return ofQuorum((window, at) -> window.replies.dueNanos(at), now);
  }

  /** Whether one voter's last reply showed a queue over twice as long as the others'. */
  public boolean standsOut(int index, long now) {
    return windows[index].replies.dueNanos(now) > 2 * dueNanos(now);
  }

  /** See {@link ReplyTime#latestNanos}. */
  public long latestNanos(long now) {
    return ofQuorum((window, at) -> window.replies.latestNanos(at), now);
  }

  /** See {@link ReplyTime#lastingNanos}. */
  public long lastingNanos(long now) {
    return ofQuorum((window, at) -> window.replies.lastingNanos(at), now);
  }

  /** See {@link ReplyTime#nextNanos}. */
  public long nextNanos(long now) {
    return ofQuorum((window, at) -> window.replies.nextNanos(at), now);
  }

  /** See {@link Window#noteOverrun}. */
  public void noteOverrun(long waitedNanos, long now) {
    for (int index = 0; index < windows.length; index++) {
      if (windows[index].isWanted(now)) {
        windows[index].noteOverrun(waitedNanos, now);
        voters[index].notePressed(now);
      }
    }
  }

  /** See {@link Window#overrunNanos}. */
  public long overrunNanos(long now) {
    return ofQuorum(Window::overrunNanos, now);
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

  void add(int chosenVoters, int weight) {
    for (int index = 0; index < windows.length; index++) {
      if ((chosenVoters & 1 << index) != 0) {
        windows[index].enter(weight);
      }
    }
  }

  public void leave(int weight, boolean served, long now) {
    for (Window window : windows) {
      window.leave(weight, served, now);
    }
  }

  /** Counts an operation that waits for room, or with a negative weight one that has stopped. */
  public void queue(int weight) {
    waiting += weight;
    for (Window window : windows) {
      window.queue(weight);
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
