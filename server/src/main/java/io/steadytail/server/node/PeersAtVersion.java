package io.steadytail.server.node;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import java.util.function.BooleanSupplier;

/**
 * The replicas' network, which hears no peer whose release lacks the cluster version, and no
 * command that is ahead of it.
 *
 * <p>A node that is put back to an old disk has lost its pledge with it, and so may be running the
 * older release when the version rises. Until it hears of that and ends, it must count as down: it
 * would pass over the fields that it doesn't know, and vote by the old rules. Older clients are
 * still served. So is a removed node heard when it is called: it has no vote, no upgrade waits for
 * it, and its copy may be the last (R11).
 */
final class PeersAtVersion implements Network {
  private final Network network;
  private final MapSource maps;
  private int clusterVersion = ClusterVersion.FIRST;

  PeersAtVersion(Network network, MapSource maps) {
    this.network = network;
    this.maps = maps;
  }

  void onClusterVersion(int version) {
    clusterVersion = version;
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return network.connect(to, new Screen(receiver, () -> isRemoved(to)));
  }

  @Override
  public void listen(Receiver receiver) {
    network.listen(new Screen(receiver, () -> false));
  }

  private boolean isRemoved(Endpoint peer) {
    ClusterMap map = maps.current();
    Member node = map == null ? null : map.named(peer.node());
    return node != null && node.status() == Member.Status.REMOVED;
  }

  private boolean isAhead(Request.Change change) {
    return clusterVersion < ClusterVersion.NEWEST
        && change.commands().stream().anyMatch(command -> command.since() > clusterVersion);
  }

  private final class Screen implements Receiver {
    private final Receiver replicas;
    private final BooleanSupplier callsRemovedNode;

    Screen(Receiver replicas, BooleanSupplier callsRemovedNode) {
      this.replicas = replicas;
      this.callsRemovedNode = callsRemovedNode;
    }

    @Override
    public void onMessage(Link link, Message message) {
      if (message instanceof Request.Change change && isAhead(change)) {
        link.send(new Reply.Declined(change.id(), Reply.Reason.NOT_UPGRADED));
      } else if (!(message instanceof PeerMessage)
          || link.versions().newest() >= clusterVersion
          || callsRemovedNode.getAsBoolean()) {
        replicas.onMessage(link, message);
      }
    }

    @Override
    public void onUp(Link link) {
      replicas.onUp(link);
    }

    @Override
    public void onDown(Link link) {
      replicas.onDown(link);
    }
  }
}
