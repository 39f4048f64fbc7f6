package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out where a client's connections are. */
public interface ClientFinder {
  ClientFinder NONE = (_, _) -> CompletableFuture.completedFuture(List.of());

  /**
   * The {@linkplain Topology#ownNumber numbers} of a node's ports. They come soon, on any thread.
   */
  CompletableFuture<List<Integer>> portsUsedAt(Member node, String client);
}
