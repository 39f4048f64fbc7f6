package io.steadytail.replica.catchup;

import io.steadytail.replica.partition.DiskTrust;

/**
 * What a copy of a partition counts for when disks have been lost (R11), from the most to the
 * least.
 *
 * <p>Every use of a copy after a loss goes by this: a sift, a salvage, what a node offers to {@code
 * accept-loss} and then serves, and whether a removed node stays.
 */
public enum Worth {
  /**
   * It holds all that its node acknowledged. So a version that two such members lack has failed.
   */
  TRUSTED,

  /**
   * It may be a snapshot, and lack any later write. Those rank above every purge that it took part
   * in, so it still shows which keys those deleted.
   */
  DOUBTED,

  /** What it holds is taken. What it lacks proves nothing. */
  VALUES_ONLY,

  /** The partition has gone on without it, so its items could undo later conditional writes. */
  GIVEN_UP;

  /**
   * @param lost its disk is known bad, or its node is removed
   */
  static Worth ofMember(boolean lost, boolean mayBeSnapshot) {
    if (lost) {
      return VALUES_ONLY;
    }
    return mayBeSnapshot ? DOUBTED : TRUSTED;
  }

  /**
   * While two members' disks are good, only the writes since a snapshot can be missing. A former
   * member has seen none of those, and could only add failed ones.
   */
  static Worth ofOutsider(boolean newcomer, long lostMembers) {
    return newcomer || lostMembers >= 2 ? VALUES_ONLY : GIVEN_UP;
  }

  /**
   * What a node's own copy counts for when it is offered outside any fence.
   *
   * @param leftOut an accepted loss went on without it, which a removed node never hears
   */
  public static Worth ofOffered(DiskTrust trust, boolean leftOut) {
    return leftOut || trust == DiskTrust.SET_ASIDE ? GIVEN_UP : VALUES_ONLY;
  }

  public boolean givesValues() {
    return this != GIVEN_UP;
  }

  /** Whether a key that it lacks may be taken for purged. */
  boolean showsDeletes() {
    return this == TRUSTED || this == DOUBTED;
  }
}
