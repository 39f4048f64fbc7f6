package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.AttributeKey;
import io.steadytail.core.Loop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/** An accepted connection in simulated time. A test plays its client. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SimSocket extends EmbeddedChannel implements DuplexChannel {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long DELAY_NANOS = 100_000;
  private static final SocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private final Loop loop;
  private final ByteBuf input = Unpooled.buffer();
  private final ByteBuf output = Unpooled.buffer();
  private final Queue<Write> unsent = new ArrayDeque<>();
  private ChannelConfig config;
  private boolean transferDue;
  private boolean endsInput;
  private boolean inputEnded;
  private boolean outputEnded;
  private boolean reset;

  private record Write(ByteBuf bytes, ChannelPromise sent) {}

  public SimSocket(Loop loop) {
    this.loop = loop;
    // This alone is on the real clock, so its first input never seems to have waited.
    attr(AttributeKey.<Long>valueOf("emptyNanos")).set(System.nanoTime() + (1L << 50));
    pipeline().addFirst(new Kernel());
  }

  public void send(byte[] bytes) {
    input.writeBytes(bytes);
    transferSoon();
  }

  /** The client's call to send returns once this is zero. */
  public int bytesToSend() {
    return Math.max(0, input.readableBytes() - BUFFER_BYTES);
  }

  public void halfClose() {
    endsInput = true;
    transferSoon();
  }

  /** What has arrived can still be read. */
  public void reset() {
    reset = true;
    input.writerIndex(input.readerIndex() + Math.min(input.readableBytes(), BUFFER_BYTES));
    halfClose();
  }

  public void receive(ByteBuf into, int mostBytes) {
    if (output.isReadable()) {
      into.writeBytes(output, Math.min(mostBytes, output.readableBytes()));
      output.discardSomeReadBytes();
      transferSoon();
    }
  }

  public boolean isAtEndOfFile() {
    return !output.isReadable() && (outputEnded || !isOpen());
  }

  private void transferSoon() {
    if (!transferDue) {
      transferDue = true;
      loop.schedule(DELAY_NANOS, this::transfer);
    }
  }

  private void transfer() {
    transferDue = false;
    writeWhatFits();
    if (!isOpen() || !config().isAutoRead() || inputEnded) {
      return;
    } else if (input.isReadable()) {
      int most = loop.random().nextInt(ReadSizes.LEAST_BYTES, ReadSizes.MOST_BYTES);
      int bytes = Math.min(most, input.readableBytes());
      pipeline().fireChannelRead(Unpooled.buffer(bytes).writeBytes(input, bytes));
      transferSoon();
    } else if (reset) {
      inputEnded = true;
      pipeline().fireExceptionCaught(new IOException("reset"));
    } else if (endsInput) {
      inputEnded = true;
      pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
    checkException();
  }

  private void writeWhatFits() {
    for (Write next = unsent.peek(); next != null; next = unsent.peek()) {
      boolean fails = reset || !isOpen();
      int room = BUFFER_BYTES - output.readableBytes();
      output.writeBytes(next.bytes, fails ? 0 : Math.min(room, next.bytes.readableBytes()));
      if (!fails && next.bytes.isReadable()) {
        return;
      }
      unsent.remove().bytes.release();
      if (fails) {
        next.sent.setFailure(new IOException("closed"));
      } else {
        next.sent.setSuccess();
      }
    }
  }

  private final class Kernel extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise sent) {
      unsent.add(new Write((ByteBuf) bytes, sent));
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      writeWhatFits();
    }

    @Override
    public void read(ChannelHandlerContext context) {
      transferSoon();
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise closed) {
      context.close(closed);
      transferSoon();
    }
  }

  /** The superclass asks for it before this class's fields are set. */
  @Override
  public ChannelConfig config() {
    if (config == null) {
      config =
          new DefaultChannelConfig(this, new ReadSizes()) {
            @Override
            @SuppressWarnings("unchecked")
            public <T> T getOption(ChannelOption<T> option) {
              return option.equals(ChannelOption.SO_RCVBUF)
                  ? (T) Integer.valueOf(BUFFER_BYTES)
                  : super.getOption(option);
            }
          };
    }
    return config;
  }

  @Override
  protected SocketAddress localAddress0() {
    return ADDRESS;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return ADDRESS;
  }

  @Override
  public boolean isInputShutdown() {
    return inputEnded;
  }

  @Override
  public boolean isOutputShutdown() {
    return outputEnded;
  }

  @Override
  public boolean isShutdown() {
    return inputEnded && outputEnded;
  }

  @Override
  public ChannelFuture shutdownOutput() {
    return shutdownOutput(newPromise());
  }

  @Override
  public ChannelFuture shutdownOutput(ChannelPromise promise) {
    outputEnded = true;
    return promise.setSuccess();
  }

  @Override
  public ChannelFuture shutdownInput() {
    throw new UnsupportedOperationException();
  }

  @Override
  public ChannelFuture shutdownInput(ChannelPromise promise) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ChannelFuture shutdown() {
    throw new UnsupportedOperationException();
  }

  @Override
  public ChannelFuture shutdown(ChannelPromise promise) {
    throw new UnsupportedOperationException();
  }
}
