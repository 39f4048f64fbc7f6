package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Epoll on Linux, whose timers are finer than a millisecond, and NIO elsewhere. */
public final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final AtomicBoolean WARNED = new AtomicBoolean();
  private static final AtomicBoolean WARNED_OF_DISTANCE = new AtomicBoolean();
  private static final long FAR_MICROS = 20_000;

  // Offsets in Linux's struct tcp_info. Netty's own copy of it ends before the second.
  private static final int TCPI_RTT = 68;
  private static final int TCPI_MIN_RTT = 148;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", 6, 11, TCPI_MIN_RTT + Integer.BYTES);

  private Sockets() {}

  /** A server calls this first. Without epoll, {@link ClientSocket} can't ask the kernel. */
  public static void requireEpollOnLinux() throws IOException {
    if (System.getProperty("os.name").equals("Linux") && !Epoll.isAvailable()) {
      Throwable cause = Epoll.unavailabilityCause();
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "can't load Netty's epoll library, which a server needs to tell that a client has closed: "
              + cause.getMessage()
              + ". It needs x86-64 or ARM64, and the release's lib/*.so on a mount without noexec."
              + " Or name a writable folder on such a mount, to use in place of /tmp:"
              + " STEADYTAIL_JAVA_OPTS=-Dio.netty.native.workdir=FOLDER",
          cause);
    }
  }

  /** Fails as listening there would, with a message that starts with {@code complaint}. */
  public static void requireFree(InetSocketAddress address, String complaint) throws IOException {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException cause) {
      throw new IOException(complaint + ": " + cause.getMessage(), cause);
    }
  }

  static IoHandlerFactory ioHandlers(UnaryOperator<IoHandle> guard) {
    return Epoll.isAvailable()
        ? thread -> new AlwaysPolled(EpollIoHandler.newFactory().newHandler(thread), guard)
        : NioIoHandler.newFactory();
  }

  static Channel newClient() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel newServer() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  /**
   * By how much round trips now exceed the quickest of the last few minutes, so that distance does
   * not count. It is zero only where the system doesn't say.
   */
  public static long queueingNanos(Channel channel) {
    if (!(channel instanceof EpollSocketChannel) || !channel.isActive()) {
      return 0;
    }
    ByteBuffer info = channel.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
    long leastMicros = Integer.toUnsignedLong(info.getInt(TCPI_MIN_RTT));
    return Math.max(1, 1000 * (info.getInt(TCPI_RTT) - leastMicros));
  }

  /** What a packet on this connection's path can carry, as its two ends have agreed. */
  static int segmentBytes(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? (int) socket.tcpInfo().sndMss()
        : 0;
  }

  /** Sets a socket up for many small messages that must not wait. */
  public static void tune(Channel channel) {
    // BBR paces bursts, and cuts the window to four packets for 200 ms every ten seconds. Reno does
    // neither, and Linux lets every user choose it unless it is told otherwise.
    tune(channel, "reno");
  }

  /**
   * Closes it without the farewell of TLS, which a peer can hold up for seconds by not reading. Any
   * thread may call it.
   */
  static void cut(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var unused = first == null ? channel.close() : first.close();
  }

  static void tune(Channel channel, String congestionControl) {
    try {
      setCongestionControl(channel, congestionControl);
    } catch (ChannelException refusal) {
      if (!WARNED.getAndSet(true)) {
        LOG.warn(
            "This host refuses TCP's {}, so its default is used. If that is BBR, reads will stall now and then: {}",
            congestionControl,
            refusal.getMessage());
      }
    }
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    Keepalive.OTHER.applyTo(channel);
    channel.config().setRecvByteBufAllocator(new ReadSizes());
  }

  /**
   * For bursts of many bytes. Reno loses its window in each pause, and over a long link each burst
   * would then take several round trips.
   */
  static void tuneIfFar(Channel channel) {
    if (channel instanceof EpollSocketChannel socket
        && socket.isActive()
        && socket.tcpInfo().rtt() > FAR_MICROS) {
      try {
        setCongestionControl(channel, "bbr");
      } catch (ChannelException refusal) {
        if (!WARNED_OF_DISTANCE.getAndSet(true)) {
          LOG.warn(
              "This host refuses TCP's bbr, so the change feed is slow over long links: {}",
              refusal.getMessage());
        }
      }
    }
  }

  /** NIO ignores the option. */
  private static void setCongestionControl(Channel channel, String algorithm) {
    byte[] name = algorithm.getBytes(US_ASCII);
    channel
        .config()
        .setOption(
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, name.length), ByteBuffer.wrap(name));
  }
}
