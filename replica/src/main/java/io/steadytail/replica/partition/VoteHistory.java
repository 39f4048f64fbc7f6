package io.steadytail.replica.partition;

import io.steadytail.engine.Replication;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.Participation.Vote;
import io.steadytail.replica.peer.Protos;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.proto.StateProto.SavedState;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link PartitionState} that says which votes this disk has had a part in, and which
 * of those a restart leaves in doubt, since the disk may have been put back to a snapshot (R4).
 */
public final class VoteHistory {
  private Participation participation = Participation.NONE;
  private @Nullable Fence unconfirmed;
  private @Nullable Long proxyHolder;
  private long ceilingGained;
  private @Nullable Continuity continuity;

  /** Not saved: whether this process has voted. */
  private boolean hasVoted;

  /** Not saved: the last vote that this process found on the disk, until it has caught up. */
  private @Nullable FoundVote foundVote;

  VoteHistory() {}

  /** As a standing shows it. */
  public Participation participation() {
    return participation.withLast(foundVote == null ? null : foundVote.inDoubt());
  }

  /** As {@link Standing} describes it. */
  public @Nullable Fence unconfirmed() {
    return unconfirmed;
  }

  /** Whether the disk is as the last process that was whole on it left it, or later. */
  public boolean hasLostNothing() {
    return continuity != null || foundVote == null;
  }

  /** As {@link Standing} describes it. */
  public long ceilingGained() {
    return ceilingGained;
  }

  /** The life of the partner's process that may still vote on reads for this replica. */
  public @Nullable Long proxyHolder() {
    return proxyHolder;
  }

  void markRestarted(Fence fence, boolean isBad) {
    Vote last = participation.last();
    if (last == null && !isBad) {
      last = Vote.under(fence, Member.NONE); // A founder, which may since have fenced.
    }
    foundVote = last == null ? null : new FoundVote(last);
    if (fence.excludesSomeone()) {
      unconfirmed = fence;
    }
  }

  /** Call it at a start. A store that may have lost its last commits ends the continuity. */
  void noteOpening(Replication store) {
    continuity =
        continuity != null && store.continues(continuity.opening())
            ? new Continuity(continuity.fence(), store.opening())
            : null;
  }

  void noteWhole(Fence fence, long opening) {
    continuity = new Continuity(fence, opening);
  }

  /** Hears a member with a good disk, whose standing is from after this process began. */
  void noteWordOf(int member, Standing shown, int self) {
    if (foundVote != null && continuity != null && continuity.isConfirmedBy(member, shown, self)) {
      foundVote.setConfirmed(true);
    }
  }

  /** For a disk that is known bad, or that must pass for a snapshot. */
  void endContinuity() {
    continuity = null;
    if (foundVote != null) {
      foundVote.setConfirmed(false);
    }
  }

  void leaveProxyWith(long life) {
    proxyHolder = life;
    endContinuity();
  }

  /** From here on it may go on without any write below its ceiling. */
  void noteVoting() {
    hasVoted = true;
    ceilingGained = 0;
  }

  void noteCeilingRose(long by) {
    if ((unconfirmed != null || foundVote != null) && !hasVoted) {
      ceilingGained += by;
    }
  }

  /**
   * For a replica that has fenced, and so may come to vote without another word to a third member.
   *
   * @param without as in a {@link Vote}
   */
  void noteMayVote(Fence fence, int without) {
    participation = participation.withLast(Vote.under(fence, without));
  }

  /** For a known-bad disk that has fenced, once the others are known to do without it. */
  void noteRebuilding(Fence fence) {
    if (participation.badSinceRank() == 0) {
      participation = participation.withBadSince(fence.rank());
    }
  }

  /** This state may be from a rebuild that has since ended. */
  void forgetRebuild() {
    participation = participation.withBadSince(0);
  }

  /** As {@link FoundVote#noteReserved}. */
  void noteReserved(int peer, int reserved, boolean isWitness) {
    if (foundVote != null) {
      foundVote.noteReserved(peer, reserved, isWitness);
    }
  }

  void noteHoldsTermsBelow(int term) {
    participation = participation.holdingTermsBelow(term);
  }

  void caughtUp(long fenceRank) {
    unconfirmed = null;
    foundVote = null;
    proxyHolder = null;
    forgetRebuild();
    noteHoldsTermsBelow(Fence.termOf(fenceRank));
  }

  void writeTo(SavedState.Builder out) {
    out.setCeilingGained(ceilingGained).setParticipation(Protos.write(participation));
    if (unconfirmed != null) {
      out.setUnconfirmed(Protos.write(unconfirmed));
    }
    if (continuity != null) {
      continuity.writeTo(out);
    }
    if (proxyHolder != null) {
      out.setProxyHolder(proxyHolder);
    }
  }

  void readFrom(SavedState in, Fence fence) {
    participation =
        in.hasParticipation()
            ? Protos.read(in.getParticipation())
            : Participation.NONE.withLast(
                Vote.under(fence, in.hasEscrow() ? Member.NONE : fence.out()));
    unconfirmed = in.hasUnconfirmed() ? Protos.read(in.getUnconfirmed()) : null;
    proxyHolder = in.hasProxyHolder() ? in.getProxyHolder() : null;
    continuity = Continuity.readFrom(in);
    ceilingGained = in.getCeilingGained();
  }
}
