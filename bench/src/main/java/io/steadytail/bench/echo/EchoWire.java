package io.steadytail.bench.echo;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.Sockets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One socket's frames: a length, the length of the reply that is wanted, and padding. As in the
 * store, all that one turn of the loop writes leaves in one system call.
 */
abstract class EchoWire extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 8;

  private final Channel channel;
  private final NettyLoop loop;
  private @Nullable ByteBuf unsent;

  EchoWire(NettyLoop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
    Sockets.tune(channel);
  }

  abstract void onFrame(int replyBytes);

  final long queueingNanos() {
    return Sockets.queueingNanos(channel);
  }

  final void send(int bytes, int replyBytes) {
    if (unsent == null) {
      ByteBuf batch = channel.alloc().directBuffer(4096);
      unsent = batch;
      loop.atEndOfTurn(
          () -> {
            unsent = null;
            var _ = channel.writeAndFlush(batch);
          });
    }
    unsent.writeInt(bytes).writeInt(replyBytes).writeZero(bytes - HEADER_BYTES);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    while (in.readableBytes() >= HEADER_BYTES
        && in.readableBytes() >= in.getInt(in.readerIndex())) {
      int bytes = in.readInt();
      int replyBytes = in.readInt();
      in.skipBytes(bytes - HEADER_BYTES);
      onFrame(replyBytes);
    }
  }
}
