package io.steadytail.replica.partition;

import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Protos;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.proto.StateProto.SavedState;
import org.jspecify.annotations.Nullable;

/**
 * Half of the proof that a restarted disk is no snapshot (R4): it has lost nothing since the
 * replica was last whole, because each start since found the log where the last process had left
 * it.
 *
 * <p>A snapshot of a stopped node shows that too. The other half is a member's word that no later
 * process of the node has voted, on another copy of the disk. Such a one took a new term, which
 * every member reserved, or went through a seal, which raised its partner's fence.
 *
 * @param fence the last under which it was whole
 * @param opening the store's, up to whose end nothing has been lost
 */
record Continuity(Fence fence, long opening) {
  /**
   * One that was left out saw no restart through the other's seal. One that has left this replica
   * out may have an escrow, under which its partner can open a term alone.
   *
   * @param shown by a member with a good disk, since this process began
   */
  boolean isConfirmedBy(int member, Standing shown, int self) {
    return fence.out() != member
        && shown.fence().out() != self
        && shown.fence().rank() == fence.rank()
        && shown.reserved() == fence.term();
  }

  /** Every save of a state carries this, so the usual fence is not repeated. */
  void writeTo(SavedState.Builder out) {
    out.setIntactOpening(opening);
    if (!fence.equals(Protos.read(out.getFence()))) {
      out.setIntactSince(Protos.write(fence));
    }
  }

  static @Nullable Continuity readFrom(SavedState in) {
    Fence fence = Protos.read(in.hasIntactSince() ? in.getIntactSince() : in.getFence());
    return in.getIntactOpening() == 0 ? null : new Continuity(fence, in.getIntactOpening());
  }
}
