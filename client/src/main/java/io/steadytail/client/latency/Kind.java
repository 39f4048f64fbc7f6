package io.steadytail.client.latency;

/** The commands whose latencies are counted together. */
public enum Kind {
  /** Of one key. */
  READ,
  READ_MANY,
  /** A plain write or delete of one key. */
  WRITE,
  WRITE_MANY,
  /** Such as {@code SET NX}, {@code INCR} or a transaction. */
  CONDITIONAL,
  /** Scans, commands on every key, and the calls of a background view. */
  BULK
}
