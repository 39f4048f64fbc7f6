package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.steadytail.core.VersionRange;
import io.steadytail.linux.PacketVector;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.TrunkMessage.Lane;
import io.steadytail.transport.TrunkMessage.Pass;
import io.steadytail.transport.TrunkMessage.Routed;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of a client's {@link Trunk}. It lives on one shard's loop, its home, and gives the
 * client a {@link SessionLink} on each shard that it asks for. They all end with the trunk.
 */
final class Session implements Receiver {
  private static final SecureRandom RANDOM = new SecureRandom();

  final Pass pass;
  final InetSocketAddress client;
  final Rights rights;
  private final NettyNetwork home;
  private final List<NettyNetwork> shards;
  private final @Nullable SessionLink[] links;
  private @Nullable Link trunk;

  /** Make it away from the shards' loops, since drawing secrets may wait. */
  Session(Channel channel, Rights rights, NettyNetwork home, List<NettyNetwork> shards) {
    this.rights = rights;
    this.home = home;
    this.shards = shards;
    client = (InetSocketAddress) channel.remoteAddress();
    links = new SessionLink[shards.size()];
    byte[] secret =
        new byte[channel.pipeline().get(SslHandler.class) == null ? 0 : Sealer.SECRET_BYTES];
    RANDOM.nextBytes(secret);
    int datagramBytes = home.socket() == null ? 0 : Sockets.segmentBytes(channel);
    pass = new Pass(RANDOM.nextLong(), secret, Math.min(datagramBytes, PacketVector.PACKET_BYTES));
  }

  @Override
  public void onUp(Link link) {
    trunk = link;
    link.send(pass);
  }

  @Override
  public void onMessage(Link link, Message message) {
    if (message instanceof Routed routed && routed.lane() < links.length) {
      SessionLink to = links[routed.lane()];
      if (to != null) {
        int bytes = Math.max(routed.frameBytes(), Flow.valueBytes(routed));
        to.network.handOver().offer(bytes, () -> to.onTrunk(routed.message()));
      }
    } else if (message instanceof Lane wish && wish.lane() < links.length) {
      SessionLink to = linkTo(wish.lane(), link.versions());
      to.network.handOver().offer(0, to::open);
    } else {
      link.close();
    }
  }

  @Override
  public void onDown(Link link) {
    for (SessionLink each : links) {
      if (each != null) {
        each.network.loop().execute(each::end);
      }
    }
  }

  /** Any thread may call it. */
  boolean send(Message message, int bytes) {
    return home.handOver()
        .offer(
            bytes,
            () -> {
              if (trunk != null) {
                trunk.send(message);
              }
            });
  }

  /** Any thread may ask. */
  boolean hasRoomFor(long valueBytes) {
    return home.handOver().hasRoomFor(valueBytes);
  }

  private SessionLink linkTo(int lane, VersionRange versions) {
    SessionLink link = links[lane];
    if (link == null) {
      link = new SessionLink(this, shards.get(lane), lane, versions);
      links[lane] = link;
    }
    return link;
  }
}
