package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Elsewhere than on Linux, a close shows only once it is read. */
@Timeout(120)
class PresenceWithoutEpollTest {
  private final NettyLoop loop = new NettyLoop("presence-test", _ -> {});
  private final Pulse pulse = new Pulse(loop);
  private final EventLoopGroup nio = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CountDownLatch inputEnded = new CountDownLatch(1);
  private final Channel channel;
  private final Socket client;

  PresenceWithoutEpollTest() throws Exception {
    try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      channel =
          new Bootstrap()
              .group(nio)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .handler(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void userEventTriggered(ChannelHandlerContext context, Object event) {
                      inputEnded.countDown();
                    }
                  })
              .connect(port.getLocalSocketAddress())
              .sync()
              .channel();
      client = port.accept();
    }
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    var _ = nio.shutdownGracefully();
    loop.close();
  }

  @Test
  void inputThatHasEndedCountsAsClosed() throws Exception {
    var presence = new Presence(channel, pulse);
    assertThat(presence.awaits()).isTrue();
    client.close();
    inputEnded.await();

    assertThat(presence.awaits()).isFalse();
  }

  @Test
  void aWriteThatFollowsASilenceWaitsForTheNextRead() {
    var silence = new Silence(channel, pulse);
    silence.onInput(1);
    assertThat(silence.drawOut()).isPositive();
    silence.onInput(1);
    assertThat(silence.drawOut()).isPositive();

    assertThat(silence.drawOut()).isZero();
  }
}
