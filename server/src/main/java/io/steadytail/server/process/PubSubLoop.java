package io.steadytail.server.process;

import io.steadytail.client.pubsub.Messenger;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.redis.pubsub.Post;
import io.steadytail.transport.NettyNetwork;

/** Publish and subscribe has a loop of its own, so that no read waits behind its messages. */
final class PubSubLoop {
  static final String NAME = "pubsub";

  private PubSubLoop() {}

  /** Starts a messenger on the network's loop. It follows the maps of another. */
  static Messenger start(NettyNetwork network, Loop other, MapSource maps) {
    var messenger = new Messenger(network.loop(), network, Post.TIMEOUT_NANOS);
    other.execute(() -> maps.subscribe(messenger::offer));
    return messenger;
  }
}
