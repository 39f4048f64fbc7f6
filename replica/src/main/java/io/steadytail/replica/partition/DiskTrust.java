package io.steadytail.replica.partition;

import io.steadytail.replica.proto.StateProto.SavedState;

/**
 * What is known against a copy (R4). Anything but {@link #GOOD} is "known bad": the copy may lack
 * writes that its node acknowledged, so nobody counts it until a catch-up has ended.
 */
public enum DiskTrust {
  /** Nothing. It may still be an old copy that no peer has yet shown to be one. */
  GOOD,

  /**
   * Only that its files were copied, and it has had no part in a fence since. So nothing rests on
   * its being bad, and an operator's word may still make it good.
   */
  COPIED,

  /** It is empty or damaged, or a peer has seen its history go further. */
  INCOMPLETE,

  /** It missed a purge, so it may also hold values whose tombstones are gone (R8). */
  STALE,

  /** Its node went on with another disk, so it may also hold writes that failed (R1). */
  ROLLED_BACK,

  /**
   * The partition went on after a loss without it. It may be the last copy of some writes, so it is
   * not dropped. Clients have since seen those keys absent, so it is not used either (R11).
   */
  SET_ASIDE;

  SavedState.Trust write() {
    return switch (this) {
      case GOOD -> SavedState.Trust.GOOD;
      case COPIED -> SavedState.Trust.COPIED;
      case INCOMPLETE, STALE, ROLLED_BACK -> SavedState.Trust.INCOMPLETE;
      case SET_ASIDE -> SavedState.Trust.SET_ASIDE;
    };
  }

  static DiskTrust read(SavedState.Trust saved) {
    return switch (saved) {
      case GOOD -> GOOD;
      case COPIED -> COPIED;
      case INCOMPLETE, UNRECOGNIZED -> INCOMPLETE;
      case SET_ASIDE -> SET_ASIDE;
    };
  }
}
