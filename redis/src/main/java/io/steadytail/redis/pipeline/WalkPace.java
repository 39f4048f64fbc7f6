package io.steadytail.redis.pipeline;

import io.steadytail.core.Loop;
import java.util.ArrayDeque;

/**
 * Bounds what one loop's walks ask of the replicas, however many walks there are. A few steps run
 * at once, and each then rests for as long as it took, so a slow cluster is asked for less.
 *
 * <p>Walks whose clients may have gone share one of those places while others wait. So a client
 * that times out and asks again is not slowed by the walks that it left behind.
 */
public final class WalkPace {
  static final int STEPS_AT_ONCE = 8;

  private final Loop loop;
  private final ArrayDeque<Step> waiting = new ArrayDeque<>();
  private final ArrayDeque<Step> yielding = new ArrayDeque<>();
  private int running;
  private int runningYielders;
  private long failedNanos;

  /** One page of a walk. */
  interface Step {
    void run(Runnable ended);

    boolean mayBeForNobody();
  }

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

  /** Runs a step in its turn. */
  void submit(Step step) {
    waiting.add(step);
    startSome();
  }

  private void startSome() {
    while (running < STEPS_AT_ONCE && !(waiting.isEmpty() && yielding.isEmpty())) {
      if (!yielding.isEmpty() && (runningYielders == 0 || waiting.isEmpty())) {
        start(yielding.remove(), true);
      } else if (waiting.element().mayBeForNobody()) {
        yielding.add(waiting.remove());
      } else {
        start(waiting.remove(), false);
      }
    }
  }

  private void start(Step step, boolean yielded) {
    running++;
    runningYielders += yielded ? 1 : 0;
    long start = loop.nowNanos();
    step.run(() -> loop.schedule(loop.nowNanos() - start, () -> rested(yielded)));
  }

  private void rested(boolean yielded) {
    running--;
    runningYielders -= yielded ? 1 : 0;
    startSome();
  }
}
