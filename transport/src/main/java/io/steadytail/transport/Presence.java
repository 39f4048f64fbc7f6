package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import org.jspecify.annotations.Nullable;

/**
 * Whether the client of a connection still waits for its replies. It asks the kernel, since after a
 * pause the process reads a command before it reads the close that followed. Any thread may call.
 *
 * <p>A client that has given up and one that has only ended its output both send a FIN. The second
 * sends it right behind its last command, and takes a reply without resetting the connection.
 */
public final class Presence {
  private static final int ESTABLISHED = 1;
  private static final int CLOSE_WAIT = 8;

  /** A FIN that comes later than this after the last command is a client's timeout. */
  private static final long PROMPT_MILLIS = 5;

  /** So long after a prompt FIN, its client is trusted with no proof. */
  private static final long FRESH_MILLIS = 200;

  private static final long RESET_SLACK_MICROS = 10_000;

  private final Channel channel;
  private volatile boolean ended;
  private boolean prompt;
  private boolean replied;
  private long repliedNanos;

  public Presence(Channel channel) {
    this.channel = channel;
  }

  public synchronized boolean isThere() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return channel.isActive();
    }
    EpollTcpInfo info = infoOf(socket);
    if (info == null || info.state() != CLOSE_WAIT) {
      return info != null && info.state() == ESTABLISHED;
    }
    if (!ended) {
      ended = true;
      // The FIN is the last acknowledgement that came.
      prompt = info.lastDataRecv() - info.lastAckRecv() <= PROMPT_MILLIS;
    }
    long resetMicros = 2 * info.rtt() + RESET_SLACK_MICROS;
    return (prompt && info.lastDataRecv() <= FRESH_MILLIS)
        || (replied && (System.nanoTime() - repliedNanos) / 1000 > resetMicros);
  }

  /**
   * Notes a FIN. Call it when the input ends, and before a reply while other commands wait: only a
   * reply that follows the FIN proves anything, and its acknowledgement hides when the FIN came.
   */
  public void look() {
    isThere();
  }

  /** The kernel has taken a reply. */
  public void onSent() {
    if (ended) {
      noteReply();
    }
  }

  private synchronized void noteReply() {
    if (!replied) {
      replied = true;
      repliedNanos = System.nanoTime();
    }
  }

  /** Null if the channel is closed. Its descriptor may then be another connection's. */
  private static @Nullable EpollTcpInfo infoOf(EpollSocketChannel socket) {
    try {
      EpollTcpInfo info = socket.tcpInfo();
      return socket.isOpen() ? info : null;
    } catch (ChannelException closed) {
      return null;
    }
  }
}
