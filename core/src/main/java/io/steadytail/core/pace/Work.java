package io.steadytail.core.pace;

/** Why a node uses its disk or network. Overload sheds from the last upward. */
public enum Work {
  /** A client waits for it. */
  FOREGROUND,
  /** Flushing and merging runs, cleaning and preparing the log, expiring and purging. */
  COMPACTION,
  /** Catching up, and restoring a lost copy. */
  REPAIR,
  /** Moving a partition that has all its copies, backup and restore. */
  REBALANCE,
  SCRUB
}
