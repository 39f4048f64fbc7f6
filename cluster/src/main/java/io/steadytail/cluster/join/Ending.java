package io.steadytail.cluster.join;

/** Why the cluster won't have a process. */
public enum Ending {
  /** Another start may succeed. */
  REFUSED,
  /** Another process has its name. Started again and again, it would in the end take that back. */
  REPLACED,
  REMOVED
}
