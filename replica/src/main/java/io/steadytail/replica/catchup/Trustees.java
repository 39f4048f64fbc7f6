package io.steadytail.replica.catchup;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Standing;
import java.util.Map;
import java.util.TreeMap;

/**
 * The peers that were sealed against a returning replica until its own fence ended their seal. Any
 * one of them is source enough, should the other be lost during the catch-up (R4).
 *
 * <p>The replica's earlier lives voted only before that seal, so such a peer holds all that they
 * acknowledged. It has had a part in every write since. That stays true for as long as the very
 * process that was sealed is whole, and nobody else has started.
 *
 * @param lives by node
 * @param rank of the fence that ended the seal
 */
record Trustees(Map<Integer, Long> lives, long rank) {
  static final Trustees NONE = new Trustees(Map.of(), 0);

  /** Call it with the answers from which a fence of that rank is chosen, before it is reserved. */
  static Trustees of(
      Partition partition, Coverage coverage, Map<Integer, Standing> answered, long rank) {
    // Two other disks may both have forgotten a later term, and a newcomer may be about to vote.
    if (!answered.keySet().containsAll(partition.sources())
        || coverage.lostDisks(answered).size() > 1
        || partition.state.placement().phase() == Placement.Phase.SWAPPED) {
      return NONE;
    }
    Map<Integer, Long> lives = new TreeMap<>();
    answered.forEach(
        (node, peer) -> {
          if (peer.whole() && isSealedAgainst(partition, peer)) {
            lives.put(node, peer.presence().life());
          }
        });
    return new Trustees(lives, rank);
  }

  /** Whether one of these answers, all given since the fence, makes the others needless. */
  boolean areAmong(Map<Integer, Standing> answered) {
    return answered.entrySet().stream()
        .anyMatch(
            peer ->
                includes(peer.getKey(), peer.getValue()) && peer.getValue().fence().rank() == rank);
  }

  /** Whether the peer is one of them, as far as this standing shows. It may predate the fence. */
  boolean includes(int node, Standing peer) {
    Long life = lives.get(node);
    return life != null && isUnchanged(life, peer);
  }

  private boolean isUnchanged(long life, Standing peer) {
    return peer.presence().life() == life && peer.whole() && peer.fence().rank() <= rank;
  }

  private static boolean isSealedAgainst(Partition partition, Standing peer) {
    return peer.holdsEveryWrite()
        && peer.fence().out() == partition.shard.self()
        && peer.fence().term() == partition.state.reserved();
  }
}
