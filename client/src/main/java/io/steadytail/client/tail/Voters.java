package io.steadytail.client.tail;

import io.steadytail.core.Invariant;
import java.util.List;

/** Up to three shards on different nodes. All the routes that lead to them share one of these. */
final class Voters {
  final Peer[] peers;
  final Windows requests;
  final Windows stores;

  /** The one on the coordinator's own loop, or {@link ReplicaChoice#NONE}. */
  final int own;

  /** See {@link Route#proxy}. A node stops and a disk hangs for all these routes at once. */
  int proxy = ReplicaChoice.NONE;

  int seconder = ReplicaChoice.NONE;

  Voters(List<Peer> shards) {
    peers = shards.toArray(new Peer[0]);
    var requestWindows = new Window[peers.length];
    var storeWindows = new Window[peers.length];
    int local = ReplicaChoice.NONE;
    for (int index = 0; index < peers.length; index++) {
      for (int earlier = 0; earlier < index; earlier++) {
        Invariant.check(
            index < 3 && peers[earlier].nodeId() != peers[index].nodeId(),
            "a partition's votes come from at most three different nodes");
      }
      requestWindows[index] = peers[index].requests;
      storeWindows[index] = peers[index].stores;
      local = peers[index].isLocal() ? index : local;
    }
    requests = new Windows(peers, requestWindows);
    stores = new Windows(peers, storeWindows);
    own = local;
  }
}
