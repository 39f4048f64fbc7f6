package io.steadytail.transport;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** An accepted connection with no kernel behind it. It never fills, and its client never leaves. */
public final class InstantSocket extends EmbeddedChannel {
  private static final SocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private ChannelConfig config;

  public InstantSocket() {
    // This alone is on the real clock, so its first input never seems to have waited.
    attr(AttributeKey.<Long>valueOf("emptyNanos")).set(System.nanoTime() + (1L << 50));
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
                  ? (T) Integer.valueOf(64 << 10)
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
}
