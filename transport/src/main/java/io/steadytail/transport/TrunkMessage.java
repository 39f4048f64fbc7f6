package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Wire;
import org.jspecify.annotations.Nullable;

/** What a client's {@link Trunk} and a node's {@link Session} say to each other. */
sealed interface TrunkMessage extends Message {
  /**
   * The node's first word.
   *
   * @param session random, so that nobody who can't read the trunk can speak in its name
   * @param secret the source of the datagrams' keys, or empty without TLS
   * @param datagramBytes the most that one may have, or zero if the node takes none
   */
  record Pass(long session, byte[] secret, int datagramBytes) implements TrunkMessage {
    /** The client chooses its segments' size, and a tiny one leaves no room past the header. */
    boolean allowsDatagrams() {
      return datagramBytes > 2 * Flow.HEADER_BYTES;
    }
  }

  /** From the client, a wish to use a lane. From the node, whether it may. */
  record Lane(int lane, boolean open) implements TrunkMessage {}

  /**
   * A message to or from one lane.
   *
   * @param frameBytes its size when it was decoded, without a value that came in pieces
   */
  record Routed(int lane, Message message, int frameBytes) implements TrunkMessage, Bulky {
    Routed(int lane, Message message) {
      this(lane, message, 0);
    }

    @Override
    public byte @Nullable [] value() {
      return message instanceof Bulky bulky ? bulky.value() : null;
    }

    @Override
    public Routed withValue(byte[] value) {
      if (message instanceof Bulky bulky) {
        return new Routed(lane, bulky.withValue(value), frameBytes);
      }
      throw new IllegalArgumentException("a value came for a message that has none");
    }
  }

  /** Another message's bytes, which no longer depend on arrays that its sender may reuse. */
  record Encoded(byte[] bytes) implements TrunkMessage {}

  /** Their bytes, with the last three of the type numbers. */
  record Format(Codecs routed) implements Codec {
    private static final int PASS = 253;
    private static final int LANE = 254;
    private static final int ROUTED = 255;

    @Override
    public boolean encodes(Message message) {
      return message instanceof TrunkMessage;
    }

    @Override
    public boolean decodes(int type) {
      return type >= PASS;
    }

    @Override
    public void encode(Message message, ByteBuf out) {
      switch ((TrunkMessage) message) {
        case Routed to -> routed.encode(to.message(), out.writeByte(ROUTED).writeShort(to.lane()));
        case Encoded encoded -> out.writeBytes(encoded.bytes());
        case Lane lane -> out.writeByte(LANE).writeShort(lane.lane()).writeBoolean(lane.open());
        case Pass pass -> {
          Wire.writeKey(out.writeByte(PASS).writeLong(pass.session()), pass.secret());
          out.writeShort(pass.datagramBytes());
        }
      }
    }

    @Override
    public Message decode(int type, ByteBuf in) {
      return switch (type) {
        case PASS -> new Pass(in.readLong(), Wire.readKey(in), in.readUnsignedShort());
        case LANE -> new Lane(in.readUnsignedShort(), in.readBoolean());
        default -> {
          int bytes = in.readableBytes();
          int lane = in.readUnsignedShort();
          int inner = in.readUnsignedByte();
          if (decodes(inner)) {
            throw new IllegalArgumentException("a trunk's own message is routed");
          }
          yield new Routed(lane, routed.decode(inner, in), bytes);
        }
      };
    }
  }
}
