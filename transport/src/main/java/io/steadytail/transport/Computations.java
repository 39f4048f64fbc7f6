package io.steadytail.transport;

import io.steadytail.core.Loop;
import java.util.ArrayDeque;

/** Spreads one loop's {@linkplain Loop#compute long computations} over its turns. */
final class Computations {
  /** A turn starts no more of them once they have taken this long. */
  private static final long SHARE_NANOS = 20_000_000;

  /** Other requests need several turns, so the loop is then theirs for this part of that time. */
  private static final int REST_DIVISOR = 16;

  private final Loop loop;

  /** Bounded by the requests in progress. */
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private long spentNanos;

  Computations(Loop loop) {
    this.loop = loop;
  }

  void add(Runnable task) {
    if (waiting.isEmpty() && spentNanos < SHARE_NANOS) {
      run(task);
    } else {
      waiting.add(task);
    }
  }

  private void run(Runnable task) {
    if (spentNanos++ == 0) {
      loop.execute(this::endTurn);
    }
    long startNanos = loop.nowNanos();
    task.run();
    spentNanos += loop.nowNanos() - startNanos;
  }

  private void endTurn() {
    if (spentNanos < SHARE_NANOS) {
      resume();
    } else {
      // A pause of the process is not work.
      loop.schedule(Math.min(spentNanos / REST_DIVISOR, SHARE_NANOS), this::resume);
    }
  }

  private void resume() {
    spentNanos = 0;
    while (!waiting.isEmpty() && spentNanos < SHARE_NANOS) {
      run(waiting.remove());
    }
  }
}
