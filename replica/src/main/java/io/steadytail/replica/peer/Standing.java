package io.steadytail.replica.peer;

import io.steadytail.protocol.map.Placement;
import org.jspecify.annotations.Nullable;

/**
 * The sender's durable state, which heads every message about a partition. So any exchange spreads
 * placements, fences and eras, and confirms what the sender holds.
 *
 * @param reserved the highest term that a holder may be about to open
 * @param bad its disk is known bad (R4)
 * @param sealed it holds every acknowledged write
 * @param whole it has caught up since it started, values included
 * @param voting it knows every version, though it may lack values
 * @param escrow its seal, while that needs a witness
 * @param cursor into the receiver's history
 * @param incarnations which process counts as each holder
 * @param unconfirmed the fence, leaving a member out, that it found on its disk at a start and has
 *     not caught up since. The disk may be a snapshot, which only its partner could tell
 * @param ceilingGained how far its ceiling has risen since it found that fence
 * @param forcedMark if only an operator's word says that its disk is current, the mark of the loss
 *     that this may be. Otherwise zero
 * @param participation null from a node of 0.4.0
 */
public record Standing(
    Placement placement,
    Fence fence,
    int reserved,
    Eras eras,
    Watermarks watermarks,
    boolean bad,
    boolean sealed,
    boolean whole,
    boolean voting,
    @Nullable Escrow escrow,
    Cursor cursor,
    Incarnations incarnations,
    Presence presence,
    Stability stability,
    @Nullable Fence unconfirmed,
    long ceilingGained,
    long forcedMark,
    @Nullable Participation participation) {

  /** The ceiling that an unconfirmed disk had, before it heard from its peers. */
  public long foundCeiling() {
    return watermarks.ceiling() - ceilingGained;
  }

  /** The rank of the fence that a restarted disk had, before it heard from its peers. */
  public long foundRank() {
    Participation.Vote vote = participation == null ? null : participation.last();
    return unconfirmed != null ? unconfirmed.rank() : vote == null ? 0 : vote.savedRank();
  }

  /** By a plain seal, or by one in escrow. */
  public boolean holdsEveryWrite() {
    return sealed || (escrow != null && escrow.pulled());
  }

  /** Whether it has left the third out, and has yet to pull its partner's log. */
  public boolean isSealing() {
    return whole && fence.excludesSomeone() && reserved == fence.term() && !holdsEveryWrite();
  }

  /** Whether it has restarted and not caught up, so that its disk may be an unnoticed snapshot. */
  public boolean hasNoProof() {
    return participation != null && participation.last() != null;
  }
}
