package io.steadytail.standby;

import io.steadytail.protocol.feed.Mirrored;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.ForwardingLink;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Request;

/** Sends a coordinator's requests under a term (R16). */
public record MirrorNetwork(Network network, long term) implements Network {
  private record UnderTerm(Link link, long term) implements ForwardingLink {
    @Override
    public boolean send(Message message) {
      return link.send(new Mirrored(term, (Request) message));
    }
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return new UnderTerm(network.connect(to, receiver), term);
  }

  @Override
  public void listen(Receiver receiver) {
    throw new UnsupportedOperationException("a coordinator only calls");
  }
}
