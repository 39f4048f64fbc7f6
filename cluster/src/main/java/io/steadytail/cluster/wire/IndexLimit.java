package io.steadytail.cluster.wire;

/** What keeps a node's index from being larger. */
public enum IndexLimit {
  SETTING,
  /** That of its machine or container. */
  MEMORY,
  /** Each can address only so much. */
  SHARDS
}
