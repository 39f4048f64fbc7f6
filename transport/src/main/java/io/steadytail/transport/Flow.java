package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.VersionRange;
import io.steadytail.linux.PacketVector;
import io.steadytail.linux.RawAddress;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Message;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One end of the datagrams between a client's loop and a shard. It lasts as long as their trunk, so
 * that no sequence number is used twice under one secret.
 *
 * <p>A datagram has a 16-bit lane, a 64-bit session and a 64-bit sequence number, and then whole
 * messages, each after its 16-bit length. One that starts with a length of zero is a probe. With
 * TLS a {@link Sealer} seals it. Nothing is sent again: a link may lose messages.
 */
final class Flow {
  static final int HEADER_BYTES = 18;

  /** A burst past this belongs on a stream, which has congestion control. */
  static final int MESSAGES_PER_TURN = 16;

  /** Hears from a flow. */
  interface Listener {
    void onDatagram(Message message);

    void onProbe();

    /** Some datagram was lost or overtaken. Only a client hears of it. */
    default void onGap() {}
  }

  final Codecs codecs;
  final UdpSocket socket;
  private final NettyLoop loop;
  private final long session;
  private final int lane;
  private final int roomBytes;
  private final InetAddress host;
  private final Listener listener;
  private final Sealer.@Nullable Keys outbound;
  private final Sealer.@Nullable Keys inbound;
  private final ReplayWindow window = new ReplayWindow();
  private final boolean atNode;
  private final byte[] address;
  private long nextSequence;
  private long turn = -1;
  private int messagesInTurn;

  /** Where {@link Datagrams} is filling this flow's next datagram, or -1. */
  int slot = -1;

  /**
   * {@code peer} is the trunk's other end, and the versions are the trunk's. A node learns the
   * client's port from its datagrams.
   */
  Flow(
      NettyNetwork network,
      UdpSocket socket,
      TrunkMessage.Pass pass,
      VersionRange versions,
      int lane,
      InetSocketAddress peer,
      boolean atNode,
      Listener listener) {
    this.codecs = network.codecs(versions);
    this.loop = network.loop();
    this.socket = socket;
    this.session = pass.session();
    this.lane = lane;
    this.atNode = atNode;
    this.listener = listener;
    host = peer.getAddress();
    address = RawAddress.of(peer);
    boolean sealed = pass.secret().length > 0;
    outbound = sealed ? new Sealer.Keys(pass.secret(), lane, !atNode) : null;
    inbound = sealed ? new Sealer.Keys(pass.secret(), lane, atNode) : null;
    roomBytes =
        Math.min(pass.datagramBytes(), PacketVector.PACKET_BYTES) - (sealed ? Sealer.TAG_BYTES : 0);
    socket.add(this);
  }

  static long idOf(ByteBuf datagram) {
    return datagram.getLong(2) + datagram.getUnsignedShort(0);
  }

  static int valueBytes(Message message) {
    return message instanceof Bulky bulky && bulky.value() != null ? bulky.value().length : 0;
  }

  long id() {
    return session + lane;
  }

  /** The most that a datagram may have before it is sealed. */
  int roomBytes() {
    return roomBytes;
  }

  byte[] address() {
    return address;
  }

  /** Returns false if the message is too large for a datagram, or one too many in this turn. */
  boolean offer(Message message) {
    if (turn != loop.turn()) {
      turn = loop.turn();
      messagesInTurn = 0;
    }
    return !message.needsStream()
        && ++messagesInTurn <= MESSAGES_PER_TURN
        && valueBytes(message) < roomBytes
        && loop.datagrams().add(this, message);
  }

  /** Sends a datagram of the full size, since a path may lose only the large ones. */
  void probe() {
    loop.datagrams().addProbe(this);
  }

  void close() {
    socket.remove(this);
  }

  /** Numbers and seals a datagram, and puts it in its place in a vector. */
  void finish(ByteBuf datagram, byte[] spare, PacketVector vector, int index) {
    long sequence = nextSequence++;
    datagram.setShort(0, lane).setLong(2, session).setLong(10, sequence);
    int length = datagram.writerIndex();
    if (outbound == null) {
      vector.put(index, datagram.array(), length, address);
    } else {
      length = loop.datagrams().sealer().seal(outbound, sequence, datagram.array(), length, spare);
      vector.put(index, spare, length, address);
    }
  }

  /**
   * Drops whatever is not new and genuine. A node answers only to the host that holds the trunk, so
   * a client can't aim its replies at another.
   */
  void receive(ByteBuf datagram, byte[] sender, ByteBuf spare) {
    long sequence = datagram.getLong(10);
    boolean moved = atNode && !Arrays.equals(sender, address);
    if (!window.isFresh(sequence) || (moved && !RawAddress.isOn(sender, host))) {
      return;
    }
    ByteBuf plain = datagram;
    if (inbound != null) {
      Sealer sealer = loop.datagrams().sealer();
      int length =
          sealer.open(inbound, sequence, datagram.array(), datagram.writerIndex(), spare.array());
      if (length < 0) {
        return;
      }
      plain = spare.setIndex(0, length);
    }
    long lead = window.admit(sequence);
    if (lead > 0 && moved) {
      System.arraycopy(sender, 0, address, 0, address.length);
    }
    if (lead > 1 && atNode) {
      nextSequence++; // So the client sees a gap for a loss in either direction.
    } else if (lead > 1) {
      listener.onGap();
    }
    deliver(plain.readerIndex(HEADER_BYTES));
  }

  private void deliver(ByteBuf in) {
    for (int end = in.writerIndex(); in.readableBytes() >= Short.BYTES; ) {
      int length = in.readUnsignedShort();
      int next = in.readerIndex() + length;
      if (length == 0) {
        listener.onProbe();
        return;
      }
      Message message;
      try {
        in.writerIndex(Math.min(next, end));
        message = codecs.decode(in.readUnsignedByte(), in);
        in.setIndex(next, end);
      } catch (RuntimeException ignored) {
        return; // Nobody can be told: without TLS it may be anybody's noise.
      }
      loop.countMessage();
      listener.onDatagram(message);
    }
  }
}
