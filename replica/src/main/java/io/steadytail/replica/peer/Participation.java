package io.steadytail.replica.peer;

import io.steadytail.protocol.map.Member;
import org.jspecify.annotations.Nullable;

/**
 * Which writes a replica can have had a part in (R4). A disk that has restarted may be a snapshot,
 * and lack the last writes that it acknowledged. The three members' records together show whether a
 * lost disk can have been the only other one to hold those.
 *
 * @param last null if it has never fenced. A standing shows the one that the process found at its
 *     start, and null once it has caught up
 * @param badSinceRank the first fence that it took as a known-bad disk, or zero. It has not voted
 *     since
 * @param holdsTermsBelow it holds what the other two acknowledged without it in these terms
 */
public record Participation(@Nullable Vote last, long badSinceRank, int holdsTermsBelow) {
  public static final Participation NONE = new Participation(null, 0, 0);

  /**
   * The latest votes that a replica may have given.
   *
   * @param term none was in a later term
   * @param savedRank its disk holds every write that it acknowledged under a lower fence
   * @param without a member that can't vote from that fence on, or {@link Member#NONE}
   */
  public record Vote(int term, long savedRank, int without) {
    public static Vote under(Fence fence, int without) {
      return new Vote(fence.term(), fence.rank(), without);
    }
  }

  public Participation withLast(@Nullable Vote vote) {
    return new Participation(vote, badSinceRank, holdsTermsBelow);
  }

  public Participation withBadSince(long rank) {
    return new Participation(last, rank, holdsTermsBelow);
  }

  public Participation holdingTermsBelow(int term) {
    return new Participation(last, badSinceRank, Math.max(holdsTermsBelow, term));
  }

  /** Whether this lost disk's last votes are ones that the voter's disk or the third has seen. */
  public boolean stoppedBefore(Vote vote, Participation third) {
    long held = Math.max(vote.savedRank(), Fence.opening(third.holdsTermsBelow).rank());
    return badSinceRank > 0 && badSinceRank <= held;
  }

  /** Whether this third member holds all that the voter can have acknowledged without it. */
  public boolean covers(Vote vote) {
    return holdsTermsBelow > vote.term();
  }
}
