package io.steadytail.server.node;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * The replicas' network, which hears no peer whose release lacks the cluster version, and no
 * command that is ahead of it.
 *
 * <p>A node that is put back to an old disk has lost its pledge with it, and so may be running the
 * older release when the version rises. Until it hears of that and ends, it must count as down: it
 * would pass over the fields that it doesn't know, and vote by the old rules. Older clients are
 * still served.
 */
final class PeersAtVersion implements Network {
  private final Network network;
  private int clusterVersion = ClusterVersion.FIRST;

  PeersAtVersion(Network network) {
    this.network = network;
  }

  void onClusterVersion(int version) {
    clusterVersion = version;
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return network.connect(to, new Screen(receiver));
  }

  @Override
  public void listen(Receiver receiver) {
    network.listen(new Screen(receiver));
  }

  private boolean isAhead(Request.Change change) {
    return clusterVersion < ClusterVersion.NEWEST
        && change.commands().stream().anyMatch(command -> command.since() > clusterVersion);
  }

  private final class Screen implements Receiver {
    private final Receiver replicas;
    private final Map<Link, Link> olderClients = new HashMap<>();

    Screen(Receiver replicas) {
      this.replicas = replicas;
    }

    @Override
    public void onMessage(Link link, Message message) {
      if (message instanceof Request.Change change && isAhead(change)) {
        link.send(new Reply.Declined(change.id(), Reply.Reason.NOT_UPGRADED));
      } else if (clusterVersion < ClusterVersion.FEED && message instanceof FeedMessage request) {
        link.send(new FeedMessage.Refused(request.id(), FeedMessage.Reason.NOT_UPGRADED));
      } else if (link.versions().newest() < ClusterVersion.TYPES && message instanceof Request) {
        replicas.onMessage(olderClients.computeIfAbsent(link, StringsOnlyLink::new), message);
      } else if (!(message instanceof PeerMessage) || link.versions().newest() >= clusterVersion) {
        replicas.onMessage(link, message);
      }
    }

    @Override
    public void onUp(Link link) {
      replicas.onUp(link);
    }

    @Override
    public void onDown(Link link) {
      Link older = olderClients.remove(link);
      replicas.onDown(older == null ? link : older);
    }
  }
}
