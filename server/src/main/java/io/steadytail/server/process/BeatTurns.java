package io.steadytail.server.process;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Has the scheduler count a shard's {@link Beat}s and say when each may sync. For one thread. */
final class BeatTurns {
  /** A block each for the file and the folder. */
  private static final Cost COST = new Cost(0, 0, 2 * 4096, 0);

  /** A beat that is held back for long would make a power cut look like a restore. */
  private static final long LONGEST_WAIT_MILLIS = 500;

  private final Loop loop;
  private final Pacer pacer;
  private CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);

  BeatTurns(Loop loop, Pacer pacer) {
    this.loop = loop;
    this.pacer = pacer;
  }

  /** It blocks. At most one request waits in the scheduler. */
  void await() {
    if (turn.isDone()) {
      var next = new CompletableFuture<Boolean>();
      turn = next;
      loop.execute(() -> pacer.submit(Work.COMPACTION, COST, () -> next.complete(true)));
    }
    var _ = turn.copy().completeOnTimeout(false, LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS).join();
  }
}
