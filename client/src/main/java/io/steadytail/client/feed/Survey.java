package io.steadytail.client.feed;

import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.WriteGate;
import java.util.Collection;

/**
 * What two voters of each partition have said.
 *
 * @param gate the highest of their gates
 * @param lastLoss the highest mark of an accepted loss
 * @param losses the sum of those marks, which changes with each loss
 * @param nowMillis the latest of their times
 */
public record Survey(WriteGate gate, long lastLoss, long losses, long nowMillis) {
  static final Survey EMPTY = new Survey(WriteGate.FIRST, 0, 0, 0);

  Survey with(Collection<GateState> ofOnePartition) {
    long loss = ofOnePartition.stream().mapToLong(GateState::loss).max().orElseThrow();
    return new Survey(
        ofOnePartition.stream().map(GateState::gate).reduce(gate, WriteGate::orLater),
        Math.max(lastLoss, loss),
        losses + loss,
        ofOnePartition.stream().mapToLong(GateState::nowMillis).reduce(nowMillis, Math::max));
  }
}
