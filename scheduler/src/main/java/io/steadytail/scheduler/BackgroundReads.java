package io.steadytail.scheduler;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Work;
import java.util.ArrayDeque;
import java.util.List;

/**
 * One shard's background reads. Each starts when few enough are under way, so that a client's read
 * never queues behind much, and when the {@link ReadLimit} has room.
 */
final class BackgroundReads {
  /** Shorter timers would cost more than the reads. */
  private static final long LEAST_PAUSE_NANOS = 500_000;

  /** Limits change every window, so a long wait is worth working out again. */
  private static final long LONGEST_PAUSE_NANOS = Controller.WINDOW_NANOS / 4;

  private record Held(Work work, long bytes, Runnable start, long number) {}

  private final Loop loop;
  private final Controller controller;

  /**
   * Compaction has a share of its own, so it has a line of its own. Both are bounded by the slices
   * that have been granted and have not finished.
   */
  private final ArrayDeque<Held> compaction = new ArrayDeque<>();

  private final ArrayDeque<Held> others = new ArrayDeque<>();
  private final List<ArrayDeque<Held>> lines = List.of(compaction, others);
  private long added;
  private int underWay;
  private long bytesUnderWay;
  private boolean hasTimer;

  BackgroundReads(Loop loop, Controller controller) {
    this.loop = loop;
    this.controller = controller;
  }

  int underWay() {
    return underWay;
  }

  void add(Work work, long bytes, Runnable start) {
    (work == Work.COMPACTION ? compaction : others).add(new Held(work, bytes, start, added++));
    startSome();
  }

  void finished(long bytes) {
    underWay--;
    bytesUnderWay -= bytes;
    startSome();
  }

  private void startSome() {
    while (!compaction.isEmpty() || !others.isEmpty()) {
      ArrayDeque<Held> oldest = null;
      long soonestNanos = LONGEST_PAUSE_NANOS;
      for (ArrayDeque<Held> line : lines) {
        if (!line.isEmpty()) {
          long waitNanos = controller.readLimit.waitNanos(line.element().work, loop.nowNanos());
          soonestNanos = Math.min(soonestNanos, waitNanos);
          if (waitNanos == 0
              && (oldest == null || line.element().number < oldest.element().number)) {
            oldest = line;
          }
        }
      }
      if (oldest == null) {
        tryAgainIn(soonestNanos);
        return;
      }
      if (!fits(oldest.element())) {
        return;
      }
      Held next = oldest.remove();
      underWay++;
      bytesUnderWay += next.bytes;
      next.start.run();
    }
  }

  private boolean fits(Held read) {
    Orders orders = controller.orders();
    return underWay == 0
        || orders.pieceBytes() == Integer.MAX_VALUE
        || (underWay < orders.backgroundReads()
            && bytesUnderWay + read.bytes <= 2L * orders.pieceBytes());
  }

  private void tryAgainIn(long waitNanos) {
    if (!hasTimer) {
      hasTimer = true;
      // Shards wait for the same room. Without jitter the same one could win every time.
      long jitterNanos = loop.random().nextLong(LEAST_PAUSE_NANOS);
      loop.schedule(
          Math.max(waitNanos, LEAST_PAUSE_NANOS) + jitterNanos,
          () -> {
            hasTimer = false;
            startSome();
          });
    }
  }
}
