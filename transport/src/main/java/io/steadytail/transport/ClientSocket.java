package io.steadytail.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel knows of an accepted connection, before the process has read that far. Each
 * question is a system call, and any thread may ask.
 */
public final class ClientSocket {
  private static final int ESTABLISHED = 1;
  private static final int CLOSE_WAIT = 8;

  /** Its first field is the memory of what has been received and not yet read. */
  private static final ChannelOption<Integer> SO_MEMINFO =
      new IntegerUnixChannelOption("SO_MEMINFO", 1, 55);

  private static final AttributeKey<Long> OPENED_NANOS = AttributeKey.valueOf("openedNanos");
  private static final AttributeKey<Long> EMPTY_NANOS = AttributeKey.valueOf("emptyNanos");

  private final Channel channel;

  public ClientSocket(Channel channel) {
    this.channel = channel;
  }

  /** Until data is sent, the kernel gives the time of the handshake as that of the last send. */
  void onAccepted() {
    long now = System.nanoTime(); // First, so that a pause here makes it older, not newer.
    EpollTcpInfo info = info();
    long openedNanos = now - (info == null ? 0 : MILLISECONDS.toNanos(info.lastDataSent()));
    channel.attr(OPENED_NANOS).set(openedNanos);
    channel.attr(EMPTY_NANOS).set(openedNanos);
  }

  /** No command has been read yet. If none is unread either, the first will be newer than now. */
  void lookForFirstInput() {
    long now = System.nanoTime();
    if (unreadBytes() == 0) {
      channel.attr(EMPTY_NANOS).set(now);
    }
  }

  /** The longest that its first command can have waited so far. */
  public long firstInputWaitNanos() {
    return System.nanoTime() - channel.attr(EMPTY_NANOS).get();
  }

  /** It includes the wait to be accepted. */
  public long ageNanos() {
    return System.nanoTime() - channel.attr(OPENED_NANOS).get();
  }

  /** Since the client last sent anything, or zero where the system doesn't say. */
  public long silentNanos() {
    EpollTcpInfo info = info();
    return info == null ? 0 : MILLISECONDS.toNanos(info.lastDataRecv());
  }

  /** Whether the client has closed, ended its output or reset the connection. */
  public boolean hasClosed() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    EpollTcpInfo info = info();
    return (tls != null && tls.sslCloseFuture().isDone())
        || (info == null
            ? ((DuplexChannel) channel).isInputShutdown()
            : info.state() != ESTABLISHED);
  }

  /** Whether no reply can reach the client any more. What it sent may still be there to read. */
  public boolean isReset() {
    EpollTcpInfo info = info();
    return info == null
        ? !channel.isActive()
        : info.state() != ESTABLISHED && info.state() != CLOSE_WAIT;
  }

  /** True where the system doesn't say. */
  public boolean mayHaveUnread() {
    return !(channel instanceof EpollSocketChannel) || unreadBytes() > 0 || !channel.isOpen();
  }

  /** With the kernel's overhead, which also fills a socket. Zero where the system doesn't say. */
  public int unreadBytes() {
    try {
      return channel instanceof EpollSocketChannel ? channel.config().getOption(SO_MEMINFO) : 0;
    } catch (ChannelException closed) {
      return 0;
    }
  }

  /** What the kernel keeps for unread input, its overhead included. Zero once it is closed. */
  public int receiveBufferBytes() {
    try {
      return channel.config().getOption(ChannelOption.SO_RCVBUF);
    } catch (ChannelException closed) {
      return 0;
    }
  }

  /** Whether something is on its way to the client. False where the system doesn't say. */
  public boolean awaitsAcknowledgement() {
    EpollTcpInfo info = info();
    return info != null && info.unacked() > 0;
  }

  /**
   * Gives the kernel what it takes of a direct buffer, without Netty's queue, promise and handlers.
   * Call it on the loop, only without TLS, and only while that queue is empty.
   *
   * @return whether all has left. Netty gets the rest, and so also meets any error
   */
  public boolean sendAtOnce(ByteBuf bytes) {
    if (channel instanceof EpollSocketChannel socket && socket.isOpen() && bytes.isDirect()) {
      try {
        ByteBuffer view = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        bytes.skipBytes(((Socket) socket.fd()).send(view, view.position(), view.limit()));
      } catch (IOException reset) {
        return false;
      }
    }
    return !bytes.isReadable();
  }

  void discardUnsentOnClose() {
    channel.config().setOption(ChannelOption.SO_LINGER, 0);
  }

  /** Null without epoll, or once it is closed. Its descriptor may then be another connection's. */
  @Nullable EpollTcpInfo info() {
    try {
      EpollTcpInfo info = channel instanceof EpollSocketChannel socket ? socket.tcpInfo() : null;
      return channel.isOpen() ? info : null;
    } catch (ChannelException closed) {
      return null;
    }
  }
}
