package io.steadytail.redis.script;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.resp.Resp.Unsent.Message;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A script may run several times, and on another node. So its messages travel ahead of its reply,
 * and only the server that is given that reply publishes them. A new layout needs a new cluster
 * version.
 */
public final class Publications {
  /** No reply of a script begins with it. */
  private static final byte MARK = '>';

  private Publications() {}

  public static byte[] attach(List<Message> messages, byte[] reply) {
    if (messages.isEmpty()) {
      return reply;
    }
    ByteBuf out = Unpooled.buffer().writeByte(MARK);
    Wire.writeList(out, messages, Publications::write);
    return ByteBufUtil.getBytes(out.writeBytes(reply));
  }

  /** {@code format} is given the reply itself. */
  public static Resp detach(byte[] attached, Function<byte[], Resp> format) {
    if (attached[0] != MARK) {
      return format.apply(attached);
    }
    ByteBuf in = Unpooled.wrappedBuffer(attached).skipBytes(1);
    int count = Wire.readList(in, Publications::read).size();
    byte[] packed = Arrays.copyOfRange(attached, 1 + Integer.BYTES, in.readerIndex());
    return new Resp.Unsent(() -> unpack(packed, count), format.apply(ByteBufUtil.getBytes(in)));
  }

  private static Iterator<Message> unpack(byte[] packed, int count) {
    ByteBuf in = Unpooled.wrappedBuffer(packed);
    return Stream.generate(() -> read(in)).limit(count).iterator();
  }

  private static void write(ByteBuf out, Message message) {
    out.writeBoolean(message.channel().kind() == Topic.Kind.SHARD_CHANNEL);
    Wire.writeValue(out, message.channel().name());
    Wire.writeValue(out, message.payload());
  }

  private static Message read(ByteBuf in) {
    Topic.Kind kind = in.readBoolean() ? Topic.Kind.SHARD_CHANNEL : Topic.Kind.CHANNEL;
    return new Message(new Topic(kind, JobWire.readBytes(in)), JobWire.readBytes(in), true);
  }
}
