package io.steadytail.replica.chain;

import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage.Known;
import java.util.List;

/**
 * Makes drafts for a slot's {@link Home}, and hears what becomes of them. Each draft ends in one
 * call of {@link #onDecided}, {@link #onDropped}, {@link #onRefused} or {@link #onObjection}.
 */
interface Author {
  /** An entry of any home has named a key that this watches. It precedes {@link #onDecided}. */
  void onNamed(ChainEntry entry);

  /** Entries have been passed unseen, so any key may have changed and any request may have run. */
  void onSkipped();

  /** Asked just before each offer. It must be false once an entry has named one of its keys. */
  boolean stands(Draft draft);

  /** Whether some request of its is still awaited. Rival homes then yield to this one. */
  default boolean isAwaited() {
    return true;
  }

  /** Whether its next draft may wait for a script. */
  boolean isSlow();

  void onDecided(Draft draft);

  /** It no longer stood. An earlier offer of it may still be adopted, as receipts would show. */
  void onDropped(Draft draft);

  void onRefused(Draft draft, Reason reason);

  /**
   * @param known what the second has, for each of the draft's bases
   * @param time the second's, if some base of the offer needed it
   */
  void onObjection(Draft draft, List<Known> known, Time time);
}
