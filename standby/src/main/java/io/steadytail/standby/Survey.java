package io.steadytail.standby;

import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.WriteGate;
import java.util.Collection;

/**
 * What two voters of each partition have said.
 *
 * @param gate the highest of their gates
 * @param leastGeneration that of the partition which is furthest behind
 * @param lastLoss the highest mark of an accepted loss
 * @param losses the sum of those marks, which changes with each loss
 * @param nowMillis the latest of their times
 */
public record Survey(
    WriteGate gate, long leastGeneration, long lastLoss, long losses, long nowMillis) {
  static final Survey EMPTY = new Survey(WriteGate.FIRST, Long.MAX_VALUE, 0, 0, 0);

  /** Whether a change of role has reached only some partitions. */
  public boolean isMixed() {
    return leastGeneration < gate.generation();
  }

  Survey with(Collection<GateState> ofOnePartition) {
    long loss = ofOnePartition.stream().mapToLong(GateState::loss).max().orElseThrow();
    WriteGate own =
        ofOnePartition.stream().map(GateState::gate).reduce(WriteGate.FIRST, WriteGate::orLater);
    return new Survey(
        gate.orLater(own),
        Math.min(leastGeneration, own.generation()),
        Math.max(lastLoss, loss),
        losses + loss,
        ofOnePartition.stream().mapToLong(GateState::nowMillis).reduce(nowMillis, Math::max));
  }
}
