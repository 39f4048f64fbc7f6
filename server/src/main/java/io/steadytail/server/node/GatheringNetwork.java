package io.steadytail.server.node;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;

/** A coordinator's view of its shard's network. The replicas' own links never wait. */
record GatheringNetwork(Network shared) implements Network {
  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    Link link = shared.connect(to, receiver);
    link.gatherWhenBusy();
    return link;
  }

  @Override
  public void listen(Receiver receiver) {
    shared.listen(receiver);
  }
}
