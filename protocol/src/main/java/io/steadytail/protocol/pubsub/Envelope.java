package io.steadytail.protocol.pubsub;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.PubSubProto.Body;

/**
 * A message to or from a {@link Broker}. Unlike other users of links, both ends count on a stream,
 * which keeps the order of its messages and loses none until it goes down.
 */
public record Envelope(Body body) implements Message {
  public static final Codec CODEC = new Format();

  @Override
  public boolean needsStream() {
    return true;
  }

  private static final class Format implements Codec {
    private static final int TYPE = 160;

    @Override
    public boolean encodes(Message message) {
      return message instanceof Envelope;
    }

    @Override
    public boolean decodes(int type) {
      return type == TYPE;
    }

    @Override
    public void encode(Message message, ByteBuf out) {
      Protobuf.write(out.writeByte(TYPE), ((Envelope) message).body);
    }

    @Override
    public Message decode(int type, ByteBuf in) {
      return new Envelope(Protobuf.read(in, Body.parser()));
    }
  }
}
