package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Lent;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.TrunkMessage.Encoded;
import io.steadytail.transport.TrunkMessage.Lane;
import io.steadytail.transport.TrunkMessage.Routed;
import org.jspecify.annotations.Nullable;

/**
 * A shard's end of a {@link ShardLink}. It answers by datagram if the last request came in one, so
 * only the client has to judge whether they get through.
 */
final class SessionLink implements Link, Flow.Listener {
  final NettyNetwork network;
  private final Session session;
  private final int lane;
  private final Rights rights;
  private final VersionRange versions;
  private @Nullable Flow flow;
  private @Nullable Receiver receiver;
  private boolean byDatagram;

  /** Everything else is called on the shard's loop. */
  SessionLink(Session session, NettyNetwork network, int lane, VersionRange versions) {
    this.versions = versions;
    this.session = session;
    this.network = network;
    this.lane = lane;
    rights = session.rights;
  }

  /** A shard that does not listen yet says no, and the client asks again. */
  void open() {
    UdpSocket socket = network.socket();
    if (flow == null && socket != null && session.pass.allowsDatagrams()) {
      flow = new Flow(network, socket, session.pass, versions, lane, session.client, true, this);
    }
    Receiver listener = network.listener();
    session.send(new Lane(lane, listener != null), 0);
    if (receiver == null && listener != null) {
      receiver = listener;
      listener.onUp(this);
    }
  }

  void end() {
    close();
    if (flow != null) {
      flow.close();
    }
  }

  void onTrunk(Message message) {
    deliver(message, false);
  }

  @Override
  public void onDatagram(Message message) {
    deliver(message, true);
  }

  @Override
  public void onProbe() {
    if (flow != null) {
      flow.probe();
    }
  }

  @Override
  public boolean send(Message message) {
    if (receiver == null) {
      return false;
    }
    if (byDatagram && flow != null && flow.offer(message)) {
      return true;
    }
    if (PieceSender.isLarge(message)) {
      return session.send(new Routed(lane, message), Flow.valueBytes(message));
    }
    ByteBuf bytes = Unpooled.buffer(Flow.valueBytes(message) + 128);
    network.codecs(versions).encode(message, bytes);
    return session.send(
        new Routed(lane, new Encoded(ByteBufUtil.getBytes(bytes))), bytes.readableBytes());
  }

  /** Only a datagram is spared a copy: the trunk belongs to another loop. */
  @Override
  public boolean lend(Lent message) {
    return (receiver != null
            && byDatagram
            && flow != null
            && message.valueBytes() < flow.roomBytes()
            && flow.offer(message))
        || send(message.copy());
  }

  @Override
  public boolean hasRoomFor(long valueBytes) {
    return session.hasRoomFor(valueBytes);
  }

  @Override
  public boolean isUp() {
    return receiver != null;
  }

  @Override
  public Rights rights() {
    return rights;
  }

  @Override
  public VersionRange versions() {
    return versions;
  }

  @Override
  public void close() {
    Receiver was = receiver;
    if (was != null) {
      receiver = null;
      session.send(new Lane(lane, false), 0);
      network.loop().execute(() -> was.onDown(this));
    }
  }

  private void deliver(Message message, boolean inDatagram) {
    byDatagram = inDatagram;
    if (receiver != null) {
      receiver.onMessage(this, message);
    }
  }
}
