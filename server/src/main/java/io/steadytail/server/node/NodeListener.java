package io.steadytail.server.node;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Hears how a node's life goes, on its control loop. */
public interface NodeListener {
  /** The node knows who it is. This comes once, before any shard connects to a peer. */
  default void identified(UUID clusterId, int nodeId) {}

  /** Every shard has opened its store and follows the map. */
  default void started() {}

  /** Another node asks which of this process's ports a Redis client is connected to. */
  default CompletableFuture<List<Integer>> portsUsedBy(String client) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** The node can't go on, for a reason that is fit to show an operator. The caller ends it. */
  void failed(String reason);

  /** The same, but it was removed or replaced, and should not be started again. */
  default void dismissed(String reason) {
    failed(reason);
  }
}
