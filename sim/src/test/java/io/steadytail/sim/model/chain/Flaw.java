package io.steadytail.sim.model.chain;

/** One rule left out or misread. */
enum Flaw {
  NONE,

  /** S2: a request runs whatever was written since its coordinator last heard from the home. */
  NO_TICKET,
  /** S2: a change that alters nothing leaves earlier tickets valid. */
  NO_OP_IS_NO_WRITE,
  /** S2: a flush leaves earlier tickets valid. */
  FLUSH_KEEPS_TICKETS,

  /** S3: the second ignores its newer versions. */
  NO_VERSION_CHECK,
  /** S3: home and second ignore reservations. */
  NO_RESERVED_CHECK,
  /** S3: a home ignores intents. */
  NO_ADOPTION,
  /** S3: after one refusal, newer versions of several keys, or of mortal ones, are ignored too. */
  LENIENT_TO_ALL,
  /** S3: replicas work together across fences. */
  IGNORE_FENCE,

  /** S4: a home decides although it has promised a higher ballot. */
  DECIDE_WHEN_OUTBID,
  /** S4: a home stores its results as it offers them. */
  STORE_BEFORE_SECOND,

  /** S5: an entry is taken across a gap. */
  ACROSS_A_GAP,
  /** S5: an entry is several batches of the log. */
  TORN_BATCH,
  /** S5: one disk is enough for an answer. */
  ONE_ACK,
  /** S5: a gap is filled with entries from before a purge. */
  ANY_ERA,

  /** S6: a repeated request runs again. */
  NO_RECEIPTS,
  /** S6: a request runs although it may have lost its receipt. */
  FORGET_SILENTLY,
  /** S6: a time of birth may be far ahead. */
  ANY_BIRTH,

  /** S7: reads don't wait for a home's claims. */
  HOME_SHOWS_READS,
  /** S7: reads don't wait for a second's claims. */
  SECOND_SHOWS_READS,
  /** S7: a home takes other versions of the keys of its undecided offer. */
  HOME_TAKES_STORES,
  /**
   * S7 as it is built, and no flaw: the home takes such versions, and withholds them from votes and
   * acknowledgements. The next leaves out the acknowledgements.
   */
  HOME_WITHHOLDS,
  HOME_ACKNOWLEDGES_OVERTAKERS,
  /** S7: a read of two keys reads each once. */
  READ_ONCE,

  /** S8: a claimed key may be shown as expired. */
  SHOW_EXPIRY,

  /** S9: a pull takes the position before the items. */
  POSITION_FIRST,
  /** S9: catch-up brings no intents. */
  NO_INHERITED_INTENT,
  /** S9: inherited claims hold up no read. */
  NO_INHERITED_CLAIM,
  /** S9: a replica offers and accepts although it has listed a higher position. */
  VOTE_BELOW_LISTED,
  /** S9: a damaged disk keeps its position. */
  BAD_DISK_KEEPS_POSITION,
  /** S9: a newcomer pulls only from the members that stay. */
  SKIP_LEAVER,

  /** S10: a replica is whole before its inherited claims are closed. */
  WHOLE_TOO_SOON,
  /** S10: it is sealed before then. */
  SEALED_TOO_SOON,
  /** S10: a rebuilt disk does not help to close them. */
  REBUILT_NEVER_CLOSES,
  /** S10: a newcomer does not tell the voters of the claims that it waits for. */
  NEWCOMER_KEEPS_QUIET,
  /** S5: a newcomer takes decided entries, although a crash makes it forget its position. */
  NEWCOMER_TAKES_ENTRIES,

  /** S11: a collection is read although its members don't add up. */
  NO_SUM_CHECK,
  /** S12: any whole replica's log is a cut. */
  CUT_ANYWHERE,
  /** S13: the items of an entry are copied one by one. */
  COPY_PARTS,

  /** P2: a patch is put on whatever version is there. */
  PATCH_ANY_BASE,
  /** P3: a value's pages go as soon as it expires. */
  EXPIRY_DROPS_PAGES,
  /** P4: a value that has lost a page keeps its version. */
  KEEP_INCOMPLETE,
  /** S17: a request is repeated although a disk and a memory may have lost its entry. */
  REPEAT_PAST_LOSS,
  /** S17: a second takes the offer of a home that has not heard of that. */
  SECOND_IGNORES_LOSS,

  /** R7: a purge waits for no claim. */
  PURGE_PASSES_CLAIMS,
  /** R7: a claim is void once it is two eras old, although nothing was purged. */
  VOID_BY_AGE,
  /** R7: a claim is void once a purge has passed its era. */
  VOID_BY_PURGE,

  /** An open record of the old rounds is closed after the chain has begun. */
  CLOSE_LATE_RECORD
}
