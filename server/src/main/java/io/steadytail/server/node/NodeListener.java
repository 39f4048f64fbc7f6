package io.steadytail.server.node;

import java.util.UUID;

/** Hears how a node's life goes, on its control loop. */
public interface NodeListener {
  /** The node knows who it is. This comes once, before any shard connects to a peer. */
  default void identified(UUID clusterId, int nodeId) {}

  /** Every shard has opened its store and follows the map. */
  default void started() {}

  /** The node can't go on, for a reason that is fit to show an operator. The caller ends it. */
  void failed(String reason);

  /** The same, but it was removed or replaced, and should not be started again. */
  default void dismissed(String reason) {
    failed(reason);
  }
}
