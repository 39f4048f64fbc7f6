package io.steadytail.replica.peer;

import org.jspecify.annotations.Nullable;

/**
 * All that a disk holds of a slot's chain, beside the items.
 *
 * @param position of the last entry. The disk has the items of all up to there, or newer ones
 * @param isSwitched whether any of them named a key, so that the slot takes no more rounds (S14)
 */
public record SlotMark(long position, boolean isSwitched, @Nullable Unshared unshared) {
  public static final SlotMark NONE = new SlotMark(0, false);

  public SlotMark(long position, boolean isSwitched) {
    this(position, isSwitched, null);
  }
}
