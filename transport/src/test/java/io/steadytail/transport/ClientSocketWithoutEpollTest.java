package io.steadytail.transport;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Elsewhere than on Linux the kernel can't be asked, so a close shows only once it is read. */
@Timeout(120)
class ClientSocketWithoutEpollTest {
  private final EventLoopGroup nio = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel channel;
  private final Socket client;
  private final ClientSocket socket;

  ClientSocketWithoutEpollTest() throws Exception {
    try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      channel =
          new Bootstrap()
              .group(nio)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(port.getLocalSocketAddress())
              .sync()
              .channel();
      client = port.accept();
    }
    socket = new ClientSocket(channel);
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    var _ = nio.shutdownGracefully();
  }

  @Test
  void inputThatHasEndedCountsAsClosedButNotAsReset() throws Exception {
    assertThat(socket.hasClosed()).isFalse();
    client.shutdownOutput();

    eventually(() -> assertThat(socket.hasClosed()).isTrue());
    assertThat(socket.isReset()).isFalse();
  }

  @Test
  void aChannelThatIsClosedCountsAsBoth() throws Exception {
    channel.close().sync();

    assertThat(socket.hasClosed()).isTrue();
    assertThat(socket.isReset()).isTrue();
  }

  @Test
  void anyConnectionMayHoldOldInputButNoneWaitsForAnAcknowledgement() throws Exception {
    channel.writeAndFlush(channel.alloc().buffer().writeByte('+')).sync();

    assertThat(socket.mayHaveUnread()).isTrue();
    assertThat(socket.awaitsAcknowledgement()).isFalse();
  }
}
