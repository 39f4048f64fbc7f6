package io.steadytail.server.observe;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.steadytail.core.OpenFiles;
import io.steadytail.transport.Keepalive;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Takes one request from each connection, and bounds the connections. At the limit an older one
 * gives way, not the newest, so clients that send nothing, or never read, neither use up the
 * process's descriptors nor keep a health check out. One event loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing can't fail.
final class HttpConnections extends ChannelInitializer<Channel> {
  /** Half are for those that have asked, so that neither kind can push out the other. */
  static final int MAX_OPEN = Math.clamp(OpenFiles.OF_THIS_PROCESS.forHttp(), 8, 192);

  private final SequencedSet<Channel> silent = new LinkedHashSet<>();
  private final Handlers handlers;

  HttpConnections(Function<HttpRequest, FullHttpResponse> answers) {
    handlers = new Handlers(MAX_OPEN / 2, answers);
  }

  @Override
  protected void initChannel(Channel channel) {
    if (silent.size() == MAX_OPEN / 2) {
      silent.removeFirst().close();
    }
    silent.add(channel);
    Keepalive.OTHER.applyTo(channel);
    channel.closeFuture().addListener(_ -> silent.remove(channel));
    channel.pipeline().addLast(new HttpServerCodec(), new FirstRequest());
  }

  private final class FirstRequest extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      Channel channel = context.channel();
      if (message instanceof HttpRequest request && silent.remove(channel)) {
        handlers.answer(channel, request);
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
