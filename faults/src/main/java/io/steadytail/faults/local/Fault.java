package io.steadytail.faults.local;

/** The kinds of trouble in a run. */
public enum Fault {
  /** SIGKILL for one node, or sometimes the gateway. */
  KILL,
  KILL_ALL,
  /** SIGSTOP for one or two nodes, or the gateway. */
  FREEZE,
  /** Dropped packets: a node cut off, a broken pair, one-way cuts, or loss. */
  CUT,
  /** One node is down for long enough to be sealed out, and another restarts meanwhile. */
  OVERLAP,
  WIPE,
  /** A node's folder is replaced by an earlier copy. */
  ROLLBACK,
  DAMAGE,
  /** Nodes join or one leaves, with other faults during the moves. */
  RESIZE,
  /** A node is killed and removed, and later tries to come back. */
  LOSE,
  /** A planned restart, in which no request may fail. */
  RESTART,
  /** One backup, while the other faults go on. */
  BACKUP,
  /** A flood of writes, then SIGKILL for all nodes: what was acknowledged must have been saved. */
  OVERLOAD,
  /** Many readers of one key that is being written, with another fault meanwhile. */
  CROWD
}
