package io.steadytail.cluster.lease;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.steadytail.cluster.wire.Json;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;

/** A type byte and then JSON, like the other messages of the control lane. */
public final class RenewalCodec implements Codec {
  private static final int TYPE = 100;

  @Override
  public boolean encodes(Message message) {
    return message instanceof Renewal;
  }

  @Override
  public boolean decodes(int type) {
    return type == TYPE;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    out.writeByte(TYPE).writeBytes(Json.write(message));
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    return Json.read(ByteBufUtil.getBytes(in.readSlice(in.readableBytes())), Renewal.class);
  }
}
