package io.steadytail.replica.partition;

import io.steadytail.protocol.map.Member;
import io.steadytail.replica.peer.Participation.Vote;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest votes that a node may have given before this process began (R4).
 *
 * <p>Its disk may be a snapshot, so the peers set the bound. Every holder reserves a term before it
 * opens, but one may never hear that it did. So each term that a peer had reserved counts as open.
 */
final class FoundVote {
  /** A later reservation was made after this process began, so no earlier one voted under it. */
  private final Map<Integer, Integer> firstReserved = new TreeMap<>();

  private final int savedTerm;
  private Vote vote;
  private boolean isConfirmed;

  FoundVote(Vote saved) {
    vote = saved;
    savedTerm = saved.term();
  }

  /** Null if the disk is known to hold them, unless a member has since shown a later term. */
  @Nullable Vote inDoubt() {
    return isConfirmed && vote.term() == savedTerm ? null : vote;
  }

  void setConfirmed(boolean holdsThem) {
    isConfirmed = holdsThem;
  }

  /**
   * @param isWitness whether the peer is a member with a good disk. Any other only repeats what it
   *     has heard, perhaps since this process began
   */
  void noteReserved(int peer, int reserved, boolean isWitness) {
    int term = firstReserved.computeIfAbsent(peer, _ -> reserved);
    if (isWitness && term > vote.term()) {
      vote = new Vote(term, vote.savedRank(), Member.NONE);
    }
  }
}
