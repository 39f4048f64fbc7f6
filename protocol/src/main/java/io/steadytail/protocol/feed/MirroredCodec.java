package io.steadytail.protocol.feed;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Request;

/** The bytes of a {@link Mirrored}: its term, and then its request's. */
public final class MirroredCodec implements Codec {
  private static final int TYPE = 159;

  private final QuorumCodec requests = new QuorumCodec();

  @Override
  public boolean encodes(Message message) {
    return message instanceof Mirrored;
  }

  @Override
  public boolean decodes(int type) {
    return type == TYPE;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    var mirrored = (Mirrored) message;
    requests.encode(mirrored.request(), out.writeByte(TYPE).writeLong(mirrored.term()));
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    long term = in.readLong();
    if (term > WriteGate.NO_TERM
        && requests.decode(in.readUnsignedByte(), in) instanceof Request request) {
      return new Mirrored(term, request);
    }
    throw new IllegalArgumentException("not a request under a term");
  }
}
