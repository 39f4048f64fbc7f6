package io.steadytail.engine;

/** Why a store can't store (R12). Each ends by itself once its cause has. */
public enum Trouble {
  NONE,
  /** Writes, syncs or reads end in errors. */
  DISK_FAILING,
  /** Writes, syncs or reads don't end. */
  DISK_HUNG,
  /** The disk is so full that the log has no file to go on in. */
  DISK_JAMMED,
  /** Values are refused. Reads, deletes and states go on. */
  DISK_FULL,
  /** New keys are refused. */
  INDEX_FULL;

  /** For an operator, to follow "its" or a node's name. */
  public String describe() {
    return switch (this) {
      case NONE -> "store is well";
      case DISK_FAILING -> "disk returns errors";
      case DISK_HUNG -> "disk doesn't answer";
      case DISK_JAMMED -> "disk is too full even for deletes";
      case DISK_FULL -> "disk is full";
      case INDEX_FULL -> "index is full";
    };
  }

  /** Whether room is all that it lacks. What it holds is then sound. */
  public boolean isShortage() {
    return this == DISK_JAMMED || this == DISK_FULL || this == INDEX_FULL;
  }

  /** Whether nothing can be counted on to become durable, not even a state. */
  public boolean stopsLog() {
    return this == DISK_FAILING || this == DISK_HUNG || this == DISK_JAMMED;
  }
}
