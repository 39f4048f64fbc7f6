package io.steadytail.transport;

import static io.steadytail.linux.PacketVector.PACKETS;
import static io.steadytail.linux.PacketVector.PACKET_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.linux.PacketVector;
import io.steadytail.linux.RawAddress;
import io.steadytail.protocol.net.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One loop's buffers for datagrams. All that a turn says to one peer shares a datagram, and all of
 * a socket's datagrams share a system call, however many peers it has.
 */
final class Datagrams {
  /** Then the loop's other work has its turn. */
  private static final int VECTORS_PER_TURN = 16;

  /** A loop that is behind catches up by answering a client's several requests in one datagram. */
  private static final int MOST_OPEN = VECTORS_PER_TURN * PACKETS;

  private final NettyLoop loop;
  private final PacketVector incoming = new PacketVector();
  private final PacketVector outgoing = new PacketVector();
  private final ByteBuf arrived = newPacket();
  private final ByteBuf opened = newPacket();
  private final byte[] sealed = new byte[PACKET_BYTES];
  private final byte[] sender = new byte[RawAddress.BYTES];
  private final List<ByteBuf> slots = new ArrayList<>();
  private final List<Flow> owners = new ArrayList<>();
  private final Runnable endTurn = this::endTurn;
  private final Set<Flow> hurried = new HashSet<>();
  private ByteBuf encoded = Unpooled.buffer(PACKET_BYTES);
  private @Nullable Sealer sealer;
  private boolean flushDue;

  Datagrams(NettyLoop loop) {
    this.loop = loop;
  }

  Sealer sealer() {
    if (sealer == null) {
      sealer = new Sealer();
    }
    return sealer;
  }

  void receive(UdpSocket socket) {
    for (int vectors = 0, count = PACKETS;
        count == PACKETS && vectors < VECTORS_PER_TURN;
        vectors++) {
      count = incoming.receive(socket.descriptor());
      for (int i = 0; i < count && !loop.isAbandoned(); i++) {
        int length = incoming.take(i, arrived.array(), sender);
        arrived.setIndex(0, length);
        Flow flow = length < Flow.HEADER_BYTES ? null : socket.flow(Flow.idOf(arrived));
        if (flow != null) {
          flow.receive(arrived, sender, opened);
        }
      }
    }
  }

  /** Returns false if the message fits no datagram. */
  boolean add(Flow flow, Message message) {
    flow.codecs.encode(message, encoded.clear());
    int bytes = Short.BYTES + encoded.readableBytes();
    if (Flow.HEADER_BYTES + bytes > flow.roomBytes()) {
      if (encoded.capacity() > 4 * PACKET_BYTES) {
        encoded = Unpooled.buffer(PACKET_BYTES);
      }
      return false;
    }
    boolean shares =
        flow.slot >= 0 && slots.get(flow.slot).writerIndex() + bytes <= flow.roomBytes();
    ByteBuf datagram = shares ? slots.get(flow.slot) : start(flow);
    datagram.writeShort(encoded.readableBytes());
    datagram.writeBytes(encoded.array(), 0, encoded.readableBytes());
    return true;
  }

  /** How many wait for the end of the turn. */
  int waiting() {
    return owners.size();
  }

  boolean isItsFlush(@Nullable Runnable flush) {
    return endTurn.equals(flush);
  }

  /** Sends a flow's datagrams after this turn's input and timers, though the others are held. */
  void hurry(Flow flow) {
    if (hurried.isEmpty()) {
      loop.execute(this::flushHurried);
    }
    hurried.add(flow);
  }

  void addProbe(Flow flow) {
    start(flow).writeZero(flow.roomBytes() - Flow.HEADER_BYTES);
  }

  private ByteBuf start(Flow flow) {
    if (owners.size() == MOST_OPEN) {
      flushFrom(0);
    }
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(endTurn);
    }
    flow.slot = owners.size();
    owners.add(flow);
    if (slots.size() < owners.size()) {
      slots.add(Unpooled.buffer(2048, PACKET_BYTES));
    }
    return slots.get(flow.slot).setIndex(0, Flow.HEADER_BYTES);
  }

  private void endTurn() {
    flushDue = false;
    flushFrom(0);
  }

  private void flushHurried() {
    int held = 0;
    for (int i = 0; i < owners.size(); i++) {
      if (!hurried.contains(owners.get(i))) {
        Collections.swap(owners, i, held);
        Collections.swap(slots, i, held);
        owners.get(held).slot = held;
        held++;
      }
    }
    hurried.clear();
    flushFrom(held);
  }

  private void flushFrom(int first) {
    int filled = 0;
    for (int i = first; i < owners.size() && !loop.isAbandoned(); i++) {
      Flow flow = owners.get(i);
      flow.slot = -1;
      flow.finish(slots.get(i), sealed, outgoing, filled++);
      if (filled == PACKETS || i + 1 == owners.size() || owners.get(i + 1).socket != flow.socket) {
        outgoing.send(flow.socket.descriptor(), filled);
        filled = 0;
      }
    }
    owners.subList(first, owners.size()).clear();
  }

  private static ByteBuf newPacket() {
    return Unpooled.wrappedBuffer(new byte[PACKET_BYTES]);
  }
}
