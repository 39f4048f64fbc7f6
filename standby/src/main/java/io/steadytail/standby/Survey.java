package io.steadytail.standby;

import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.WriteGate;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * What two voters of each partition have said.
 *
 * @param gate the highest of their gates
 * @param leastGeneration that of the partition which is furthest behind
 * @param lossByPartition what the feed knows each one's last accepted loss by, or zero
 * @param nowMillis the latest of their times
 */
public record Survey(
    WriteGate gate, long leastGeneration, Map<Integer, Long> lossByPartition, long nowMillis) {
  /** A second's worth of names, so that the result is still below those of later losses. */
  private static final long DIGEST_MASK = (1L << 30) - 1;

  /**
   * @param partitions for each, votes that agree on its last loss
   */
  static Survey of(Collection<List<GateState>> partitions) {
    WriteGate highest = WriteGate.FIRST;
    long leastGeneration = Long.MAX_VALUE;
    Map<Integer, Long> losses = new HashMap<>();
    long nowMillis = 0;
    for (List<GateState> votes : partitions) {
      WriteGate own =
          votes.stream().map(GateState::gate).reduce(WriteGate.FIRST, WriteGate::orLater);
      highest = highest.orLater(own);
      leastGeneration = Math.min(leastGeneration, own.generation());
      losses.put(votes.getFirst().partition(), votes.getFirst().loss());
      nowMillis = votes.stream().mapToLong(GateState::nowMillis).reduce(nowMillis, Math::max);
    }
    return new Survey(highest, leastGeneration, losses, nowMillis);
  }

  /** Whether a change of role has reached only some partitions. */
  public boolean isMixed() {
    return leastGeneration < gate.generation();
  }

  /** A number that changes with each loss. */
  public long losses() {
    return eachLoss().sum();
  }

  /**
   * The same in the form that a standby's gate saves: the highest, plus a digest of those that have
   * names. Without any, that is the highest mark, as in a gate that 0.5.0 saved.
   */
  public long lastLoss() {
    long digest = eachLoss().filter(loss -> loss >= FeedMessage.LEAST_NAME_OF_A_LOSS).sum();
    return eachLoss().max().orElse(0) + (digest & DIGEST_MASK);
  }

  private LongStream eachLoss() {
    return lossByPartition.values().stream().mapToLong(Long::longValue);
  }
}
