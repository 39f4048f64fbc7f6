package io.steadytail.replica;

/** Where a disk's files come from, as far as a starting node can tell (R4). */
public enum Provenance {
  /** The node wrote them, or has already saved that they were copied. */
  OWN,

  /** The same, and an operator has promised that its volume is never put back to a snapshot. */
  CURRENT,

  /** They were copied here, and may be old. */
  COPIED,

  /** If they were copied, an operator says that they lack nothing. */
  VOUCHED_FOR,

  /** They were copied, and only an operator's word says that they lack nothing. */
  FORCED;

  public boolean isCopy() {
    return this == COPIED || this == FORCED;
  }
}
