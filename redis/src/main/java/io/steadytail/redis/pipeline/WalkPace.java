package io.steadytail.redis.pipeline;

import io.steadytail.core.Loop;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Bounds what one loop's walks ask of the replicas, however many walks there are. A few steps run
 * at once, and each then rests for as long as it took, so a slow cluster is asked for less.
 */
public final class WalkPace {
  static final int STEPS_AT_ONCE = 8;

  private final Loop loop;
  private final ArrayDeque<Consumer<Runnable>> waiting = new ArrayDeque<>();
  private int running;
  private long failedNanos;

  public WalkPace(Loop loop) {
    this.loop = loop;
    failedNanos = loop.nowNanos();
  }

  /** The replicas have failed a walk. */
  void onFailure() {
    failedNanos = loop.nowNanos();
  }

  /** Every walk needs every partition, so one's failure speaks for all that have been waiting. */
  boolean hasFailedAfter(long nanos) {
    return failedNanos - nanos > 0;
  }

  /** Runs a step in its turn. The step is handed what to call once it has ended. */
  void submit(Consumer<Runnable> step) {
    waiting.add(step);
    startSome();
  }

  private void startSome() {
    while (running < STEPS_AT_ONCE && !waiting.isEmpty()) {
      running++;
      long start = loop.nowNanos();
      waiting.remove().accept(() -> loop.schedule(loop.nowNanos() - start, this::rested));
    }
  }

  private void rested() {
    running--;
    startSome();
  }
}
