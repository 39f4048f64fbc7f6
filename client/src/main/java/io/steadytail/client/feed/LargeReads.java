package io.steadytail.client.feed;

import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.core.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Reads the values that a reader's pages left out. Any may be of the largest size, so it keeps only
 * as many in flight as the link has lately carried in a few seconds. It is only tuning.
 */
final class LargeReads {
  private static final int MOST_AT_ONCE = 32;
  private static final long LONGEST_QUEUE_NANOS = 5_000_000_000L;

  private final Loop loop;
  private final Operations reads;
  private final Timeouts timeouts;
  private final BooleanSupplier hasRoom;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int mostInFlight = 1;
  private int inFlight;

  LargeReads(Loop loop, Operations reads, Timeouts timeouts, BooleanSupplier hasRoom) {
    this.loop = loop;
    this.reads = reads;
    this.timeouts = timeouts;
    this.hasRoom = hasRoom;
  }

  /** The outcome comes later, once. Its timeout starts when it has its turn. */
  void read(Pass pass, byte[] key, long timeoutNanos, Outcome<Watched> outcome) {
    waiting.add(
        () -> {
          var flight = new Flight(timeoutNanos, outcome);
          if (pass.stage() == Pass.Stage.FAILED) {
            flight.failed(Failure.REFUSED, "its pass has failed");
          } else {
            reads.watch(key, true, loop.nowNanos() + Timeouts.LONGEST_NANOS, flight);
          }
        });
    resume();
  }

  void resume() {
    while (inFlight < mostInFlight && !waiting.isEmpty() && hasRoom.getAsBoolean()) {
      inFlight++;
      loop.execute(waiting.remove());
    }
  }

  private final class Flight implements Outcome<Watched> {
    private final long startNanos = loop.nowNanos();
    private final int sharers = inFlight;
    private final Outcome<Watched> outcome;
    private final Loop.Timer timeout;
    private boolean ended;

    Flight(long timeoutNanos, Outcome<Watched> outcome) {
      this.outcome = outcome;
      timeout = timeouts.start(timeoutNanos, () -> failed(Failure.REFUSED, "no value came"));
    }

    @Override
    public void succeeded(Watched read) {
      long tookNanos = Math.max(1, loop.nowNanos() - startNanos);
      long fitting = sharers * LONGEST_QUEUE_NANOS / tookNanos;
      mostInFlight = Math.clamp(fitting, 1, Math.min(mostInFlight + 1, MOST_AT_ONCE));
      end(() -> outcome.succeeded(read));
    }

    @Override
    public void failed(Failure failure, String reason) {
      end(() -> outcome.failed(failure, reason));
    }

    private void end(Runnable tell) {
      if (!ended) {
        ended = true;
        timeout.cancel();
        inFlight--;
        tell.run();
        resume();
      }
    }
  }
}
