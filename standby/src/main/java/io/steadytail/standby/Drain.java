package io.steadytail.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.feed.FeedStep;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/** Finds the step of the feed that gives the last write of a source that has been closed. */
final class Drain {
  private final Site source;

  /** The generation of the last closed gate under which the source became quiet. */
  private long quiet;

  /** The partitions whose pass may have begun before that. */
  private final BitSet early = new BitSet();

  /** Those that no later pass has caught up. */
  private final BitSet behind = new BitSet();

  Drain(Site source, long drained) {
    quiet = drained;
    this.source = source;
  }

  /** Takes each step, and returns the generation that is drained with it, or zero. */
  long after(FeedStep step) {
    if (!behind.isEmpty()) {
      step.caughtUp().stream().filter(each -> !early.get(each)).forEach(behind::clear);
      step.partitions().forEach(early::clear);
    }
    return behind.isEmpty() ? quiet : 0;
  }

  /** Call it often with the source's gate, one call at a time. */
  CompletableFuture<?> onGate(WriteGate gate) {
    if (gate.role() != Role.CLOSED || gate.generation() == quiet) {
      return completedFuture(true);
    }
    return source
        .gates
        .awaitQuiet(gate)
        .thenAccept(
            all -> {
              if (all.gate().generation() == gate.generation()) {
                quiet = gate.generation();
                early.set(0, source.partitions());
                behind.set(0, source.partitions());
              }
            });
  }
}
