package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/**
 * How soon the kernel ends a connection whose other end has vanished. Linux's default is over two
 * hours. A process that is only paused is not affected, since its kernel answers the probes.
 */
public enum Keepalive {
  /**
   * A command that a longer network cut has held up then meets a reset. Probes stop while a reply
   * is in flight, and {@link LostClientWatch} covers that.
   */
  REDIS(5, 1, false),

  /** Native links and HTTP. Their requests can't do harm by being late, so they are probed less. */
  OTHER(30, 6, true);

  private static final int PROBES = 5;

  private final int idleSeconds;
  private final int intervalSeconds;

  /** TCP_USER_TIMEOUT also ends the connection of a live peer that reads nothing for so long. */
  private final boolean limitsUnsent;

  Keepalive(int idleSeconds, int intervalSeconds, boolean limitsUnsent) {
    this.idleSeconds = idleSeconds;
    this.intervalSeconds = intervalSeconds;
    this.limitsUnsent = limitsUnsent;
  }

  public void applyTo(Channel channel) {
    if (!channel.isOpen()) {
      return;
    }
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel) {
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, intervalSeconds);
      config.setOption(EpollChannelOption.TCP_KEEPCNT, PROBES);
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, limitsUnsent ? limitMillis() : 0);
    } else {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), idleSeconds);
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), intervalSeconds);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), PROBES);
    }
  }

  int limitMillis() {
    return (int) TimeUnit.SECONDS.toMillis(idleSeconds + (long) PROBES * intervalSeconds);
  }
}
