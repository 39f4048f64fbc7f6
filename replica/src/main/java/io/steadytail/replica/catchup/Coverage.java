package io.steadytail.replica.catchup;

import io.steadytail.protocol.map.Member;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Judges whether some peers' disks, with our own, hold every acknowledged write (R4, R6). */
final class Coverage {
  private final Partition partition;
  private final Set<Integer> acceptedLosses = new TreeSet<>();

  Coverage(Partition partition) {
    this.partition = partition;
  }

  void accept(Set<Integer> nodes) {
    acceptedLosses.addAll(nodes);
  }

  /** An acceptance covers one catch-up, not later losses. */
  void forgetAcceptances() {
    acceptedLosses.clear();
  }

  /** It must still be heard, unless it is removed: what its disk holds may be all that is left. */
  boolean isAccepted(int node) {
    return acceptedLosses.contains(node);
  }

  /**
   * Whether a value that a source can't give may be left out. A bad disk here may have had it too.
   */
  boolean mayLoseWith(int source) {
    return isAccepted(source)
        && (!partition.state.isBad()
            || partition.isNewcomer()
            || isAccepted(partition.shard.self()));
  }

  /** The members whose disks are known bad or gone, given those that answered. */
  List<Integer> lostDisks(Map<Integer, Standing> answered) {
    List<Integer> lost = new ArrayList<>();
    for (int node : partition.state.placement().members()) {
      Standing peer = answered.get(node);
      boolean isLost;
      if (node == partition.shard.self()) {
        isLost = partition.state.isBad();
      } else if (peer == null) {
        isLost = partition.shard.peers().isRemoved(node);
      } else {
        isLost = !partition.isGood(peer);
      }
      if (isLost) {
        lost.add(node);
      }
    }
    return lost;
  }

  /**
   * Whether the cluster may have given up on all these nodes while they were down, and has not had
   * time to call and say so. A whole peer has had that time, unless it was paused. A founder was
   * never down.
   */
  boolean mayHaveBeenGivenUp(Map<Integer, Standing> answered) {
    boolean isFounder = partition.incarnation.isFounder();
    return !isFounder
        && answered.entrySet().stream()
            .noneMatch(peer -> peer.getValue().whole() && isAssured(peer.getKey()))
        && partition.shard.peers().mayYetHearFromOthersThan(answered.keySet());
  }

  private boolean isAssured(int node) {
    Peer peer = partition.peer(node);
    return peer != null && peer.isAssured();
  }

  /** Whether two of these peers have good disks, and so hold every acknowledged write. */
  boolean isComplete(Map<Integer, Standing> answered) {
    return answered.values().stream().filter(partition::isGood).count() >= 2;
  }

  /** Whether these peers are enough, given that every other member is removed. */
  boolean suffice(Map<Integer, Standing> answered) {
    List<Integer> lost = lostDisks(answered);
    boolean tolerable =
        lost.size() <= 1
            || (acceptedLosses.containsAll(lost) && partition.state.doubt().allowsLoss());
    if (!partition.isNewcomer()) {
      return tolerable;
    }
    long whole =
        answered.values().stream()
            .filter(peer -> peer.whole() && !partition.missedPurge(peer))
            .count();
    return whole >= 2 || (lost.size() >= 2 && tolerable && whole + lost.size() >= 3);
  }

  /** Whether what a fence was taken on is still so, going by its sources' last answers. */
  boolean stillHolds(Fencing.Fenced plan, Map<Integer, Standing> pulled) {
    int first = plan.throughSeal() ? plan.sources().getFirst() : Member.NONE;
    Standing sealedPeer = pulled.get(first);
    return sealedPeer != null ? isSealed(first, sealedPeer) : suffice(pulled);
  }

  /**
   * Whether this peer is enough alone. Its seal must be from our own term, with nothing reserved
   * since, or it could be one that ended and came back with an old disk.
   */
  boolean isSealed(int node, Standing peer) {
    PartitionState state = partition.state;
    return peer.sealed()
        && !partition.isNewcomer()
        && !partition.missedPurge(peer)
        && peer.fence().term() == state.reserved()
        && peer.fence().term() == state.fence().term()
        && peer.fence().out() == state.fence().out()
        && partition.sources().contains(node)
        && partition.sources().contains(peer.fence().out());
  }
}
