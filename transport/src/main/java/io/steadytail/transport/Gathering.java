package io.steadytail.transport;

/**
 * Takes an application's calls to a client's loop, and holds that loop's flushes for as long as
 * {@link FlushSpacing} says. Only a loop that sends requests needs it: a node's replies leave in
 * the batches that the requests came in.
 */
public final class Gathering implements NettyLoop.Gate {
  private final NettyLoop loop;
  private final int loops;
  private final FlushSpacing spacing = new FlushSpacing();
  private final Runnable woken = this::woken;

  /** While it is set, a timer will start another turn. */
  private volatile boolean wakeUpDue;

  private Gathering(NettyLoop loop, int loops) {
    this.loop = loop;
    this.loops = loops;
  }

  /** For one of a client's {@code loops}, which all share its host's packets. */
  public static Gathering on(NettyLoop loop, int loops) {
    var gathering = new Gathering(loop, loops);
    loop.execute(() -> loop.gateFlushes(gathering));
    return gathering;
  }

  public NettyLoop loop() {
    return loop;
  }

  /**
   * Runs an application's calls, from any thread. While requests are gathering, the loop is woken
   * only if that thread {@code blocks}. Otherwise they run before the next flush.
   */
  public void submit(Runnable calls, boolean blocks) {
    loop.executeInNextTurn(calls);
    if (blocks || !wakeUpDue) {
      loop.wake();
    }
  }

  /** Runs a small call on this thread, if the loop is asleep and no requests are gathering. */
  public boolean tryRunHere(Runnable call) {
    return !wakeUpDue && loop.tryRunHere(call);
  }

  /** Counts an application's call towards the load. Call it on the loop. */
  public void countCall(boolean blocks) {
    spacing.onCall(blocks);
  }

  /**
   * Takes each socket's {@link Sockets#queueingNanos}. Call it on the loop, a few times a second.
   */
  public void onQueueing(long[] nanos) {
    spacing.onQueueing(nanos, loops);
  }

  @Override
  public boolean opens(int flushes) {
    if (!spacing.isOn()) {
      return true;
    }
    long wait = spacing.waitNanos(flushes, loop.nowNanos());
    long next = wait == 0 ? spacing.gapNanos() : wait;
    if (next > 0 && !wakeUpDue) {
      wakeUpDue = true;
      loop.schedule(next, woken);
    }
    return wait == 0;
  }

  /** See {@link FlushSpacing#longGapNanos}. */
  long longGapNanos() {
    return spacing.longGapNanos();
  }

  private void woken() {
    wakeUpDue = false;
  }
}
