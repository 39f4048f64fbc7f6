package io.steadytail.server.observe;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Answers one request on each connection, on a virtual thread, and bounds the connections. At the
 * limit the oldest gives way, not the newest, so clients that send nothing, or never read, neither
 * use up the process's descriptors nor keep a health check out. One event loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes, and closing can't fail.
final class HttpConnections extends ChannelInitializer<Channel> {
  static final int MAX_OPEN = 192;

  private final Function<HttpRequest, FullHttpResponse> answers;

  private final SequencedSet<Channel> silent = new LinkedHashSet<>();
  private final SequencedSet<Channel> asking = new LinkedHashSet<>();

  HttpConnections(Function<HttpRequest, FullHttpResponse> answers) {
    this.answers = answers;
  }

  @Override
  protected void initChannel(Channel channel) {
    join(silent, channel);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              silent.remove(channel);
              asking.remove(channel);
            });
    channel.pipeline().addLast(new HttpServerCodec(), new FirstRequest());
  }

  /** Each kind has half of the places, so that neither can push out the other. */
  private static void join(SequencedSet<Channel> kind, Channel channel) {
    if (kind.size() == MAX_OPEN / 2) {
      kind.removeFirst().close();
    }
    kind.add(channel);
  }

  private final class FirstRequest extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      Channel channel = context.channel();
      if (message instanceof HttpRequest request && silent.remove(channel)) {
        join(asking, channel);
        Thread.ofVirtual()
            .name("http")
            .start(
                () ->
                    channel
                        .writeAndFlush(answers.apply(request))
                        .addListener(ChannelFutureListener.CLOSE));
      } else if (message instanceof HttpRequest) {
        // The codec keeps something for each request that is not answered.
        channel.config().setAutoRead(false);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent && silent.contains(context.channel())) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
