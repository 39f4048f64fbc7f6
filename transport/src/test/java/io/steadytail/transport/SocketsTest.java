package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

class SocketsTest {
  @Test
  void aLinkGivesUpOnAVanishedPeerAfterAMinute() {
    var channel = (EpollSocketChannel) Sockets.newClient();
    Sockets.tune(channel);
    var config = channel.config();
    assertThat(config.isKeepAlive()).isTrue();
    assertThat(config.getTcpKeepIdle() + config.getTcpKeepCnt() * config.getTcpKeepIntvl())
        .isEqualTo(60);
    assertThat(config.getTcpUserTimeout()).isEqualTo(60_000);
    channel.unsafe().closeForcibly();
  }

  @Test
  void soDoesASocketWithoutEpollAsOnTheHttpPort() {
    var channel = new NioSocketChannel();
    Keepalive.OTHER.applyTo(channel);
    assertThat(channel.config().isKeepAlive()).isTrue();
    assertThat(channel.config().getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE)))
        .isEqualTo(30);
    channel.unsafe().closeForcibly();
  }

  @Test
  void aSocketIsStillTunedIfTheHostRefusesItsCongestionControl() {
    Channel channel = Sockets.newClient();
    Sockets.tune(channel, "none");
    assertThat(channel.config().getOption(ChannelOption.TCP_NODELAY)).isTrue();
    channel.unsafe().closeForcibly();
  }
}
