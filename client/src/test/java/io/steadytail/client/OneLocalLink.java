package io.steadytail.client;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;

/** Calls the links to one host local, as a node does with the one to its own shard. */
record OneLocalLink(Network network, String host) implements Network {
  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    Link link = network.connect(to, receiver);
    return to.host().equals(host) ? new Local(link) : link;
  }

  @Override
  public void listen(Receiver receiver) {
    network.listen(receiver);
  }

  private record Local(Link link) implements Link {
    @Override
    public boolean isLocal() {
      return true;
    }

    @Override
    public boolean send(Message message) {
      return link.send(message);
    }

    @Override
    public boolean isUp() {
      return link.isUp();
    }

    @Override
    public Rights rights() {
      return link.rights();
    }

    @Override
    public void close() {
      link.close();
    }
  }
}
