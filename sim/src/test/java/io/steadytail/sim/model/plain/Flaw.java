package io.steadytail.sim.model.plain;

/** One rule left out or misread. Scenarios cite these names in lower case. */
enum Flaw {
  NONE,

  /** R1: a write's first step ignores the key's open reservations. */
  NO_KEY_CHECK,
  /** R1: a value is sent although its two replicas reserved different versions. */
  ANY_RESERVATION,
  /** R1: a start does not resume from the ceiling. */
  NO_CEILING,
  /** R1: catch-up does not take on its peers' ceilings. */
  OWN_CEILING,
  /** R1: a write that has sent its value releases its reservations too. */
  RELEASE_AFTER_SENDING,
  /** R1: a release ends the key's lower reservations too. */
  RELEASE_LOWER,

  /** R2: a replica votes on a key whose value it still lacks. */
  NO_ABSTAIN,
  /** R3: a read returns the newer of two replies. */
  MAX_READ,
  /** R3: a read returns whatever its fetch of the value finds. */
  FETCH_ANY,

  /** R4: a disk that seems good votes at once. */
  NO_CATCHUP,
  /** R4: catch-up asks one peer. */
  ONE_PEER,
  /** R4: one peer is enough if their cursors show no rollback. */
  VOUCH,
  /** R4: a cursor is a position, whichever history it was taken in. */
  NO_HISTORY,
  /** R4: a listing ends where the log did at the fence. */
  BOUNDED_LIST,
  /** R4: catch-up waits for a listed version that its source has since lost. */
  NEED_FOREVER,

  /** R5: votes combine across a start. */
  NO_FENCE,
  /** R5: a start numbers itself by its own disk alone. */
  INC_FROM_DISK,
  /** R5: catch-up does not learn of the other members' starts. */
  NO_INHERIT_VEC,

  /** R6: votes combine across a move. */
  NO_EPOCH,
  /** R6: the leaver votes after the swap. */
  LEAVER_VOTES,
  /** R6: after the swap, catch-up asks only the new members. */
  MOVE_NEW_PEERS,
  /** R6: the newcomer catches up from members that are behind. */
  MOVE_ANY_SOURCE,
  /** R6: the newcomer's two listings need not combine. Only a scenario shows this one. */
  MOVE_NO_R5,
  /** R6: a promotion counts for any start of the newcomer. */
  READY_ANY_INC,

  /** R7: stores of any era are taken. */
  NO_ERA,
  /** R7: a purge waits for one era. */
  SLACK1,
  /** R7: votes of any eras combine. */
  MIX_ERAS,
  /** R7: a store that is too old is sent again under the new era. */
  RETRY_NEW_ERA,
  /** R7: the replies of a purge's proof need not combine. */
  PROOF_NO_R5,
  /** R7: expiry keeps the value's version. */
  EXPIRY_SAME_VER,

  /**
   * R8: a write ignores the floor. Harmless here, since reservations cover every purged version.
   */
  NO_FLOOR,
  /** R8: an absent key shows the floor as its version. */
  ABSENT_IS_FLOOR,
  /** R8: a copy that missed a purge is kept. */
  NO_DISCARD,
  /** R8: only catch-up's first step looks for a missed purge. */
  CHECK_PURGE_ONCE,
  /** R8: a copy is clean in every era that it has heard of. */
  ERA_ONE_NUMBER,
  /** R8: a replica that is behind becomes clean in a new era. */
  ENTER_WHILE_BEHIND,

  /** R9: a damaged copy keeps its cursors. */
  DAMAGE_KEEPS_CURSOR
}
