package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Whether the client of a connection still waits for its replies. It asks the kernel, since after a
 * pause the process reads a command before it reads the close that followed.
 *
 * <p>A client that has given up and one that has only ended its output both send a FIN. The second
 * sends it right behind its last command, and acknowledges a reply that follows. Until it has, it
 * is trusted only for a moment after its FIN, and only if that is known to be new.
 */
public final class Presence {
  private static final int ESTABLISHED = 1;
  private static final int CLOSE_WAIT = 8;
  private static final long MILLI = 1_000_000;

  /** A FIN that comes later than this after the last command is a client's timeout. */
  private static final long PROMPT_MILLIS = 5;

  /** A FIN whose acknowledgement waits for a late loop is sent again, and dated anew, by then. */
  private static final long RESENT_MILLIS = 25;

  private static final long TIMELY_NANOS = 200 * MILLI;

  /** A reply that is unacknowledged for so long is taken for lost. */
  private static final long UNHEARD_NANOS = 500 * MILLI;

  /** For so long after a stall, a command that was read then may still be running. */
  private static final long UNDATED_NANOS = 2000 * MILLI;

  /** Longer than a {@link Silence} takes to draw a close out. */
  private static final long HELD_UP_NANOS = 1000 * MILLI;

  /** The longest tick of the kernel's times. */
  private static final long TICK_NANOS = 10 * MILLI;

  private final Channel channel;
  private final Pulse pulse;
  private final boolean secure;

  // Times are those of System.nanoTime(), which every thread can read.
  private volatile long inputNanos = System.nanoTime();
  private volatile long stalledNanos = inputNanos - 2 * UNDATED_NANOS;
  private volatile long heldUpNanos = inputNanos - 2 * HELD_UP_NANOS;
  private volatile boolean ended;
  private long endedNanos;

  /** How many bytes of replies it had acknowledged when its FIN was first seen, or -1. */
  private long ackedAtEndBytes = -1;

  private boolean timedOut;
  private boolean prompt;
  private boolean recent;
  private boolean trusted;
  private boolean replied;
  private boolean tookReply;
  private boolean alerted;
  private boolean alertedAtOnce;
  private boolean reset;
  private boolean gone;
  private long repliedNanos;

  public Presence(Channel channel, Pulse pulse) {
    this.channel = channel;
    this.pulse = pulse;
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    secure = tls != null;
    if (tls != null) {
      var unused = tls.sslCloseFuture().addListener(closed -> onAlert(tls));
    }
  }

  /** Any thread may ask. A no is final. */
  public synchronized boolean awaits() {
    gone = gone || !seemsToAwait();
    return !gone;
  }

  /** Whether it may have only ended its output, and a reply can still show that. */
  public synchronized boolean isInDoubt() {
    look();
    return ended
        && !gone
        && !reset
        && !tookReply
        && hasEndedAtOnce()
        && !(replied && System.nanoTime() - repliedNanos > UNHEARD_NANOS);
  }

  /**
   * Whether its FIN is known to be new. After a silence it may be of any age: a command that was
   * lost in a cut is sent again along with the close that followed it.
   */
  public synchronized boolean hasJustEnded() {
    return recent;
  }

  /** Whether no reply can reach it any more. What it sent may still be there to read. */
  public synchronized boolean isReset() {
    look();
    return reset;
  }

  /** Whether a FIN has been noted. */
  public boolean hasEnded() {
    return ended;
  }

  /** Whether a reply has followed its FIN. */
  public synchronized boolean hasReplied() {
    return replied;
  }

  /** Commands have been read. */
  public void onInput() {
    long now = System.nanoTime();
    if (secure && now - inputNanos >= Silence.LEAST_NANOS && !wasJustOpen(info())) {
      heldUpNanos = now;
    }
    inputNanos = now;
    if (pulse.isAfterAStall()) {
      stalledNanos = inputNanos;
    }
  }

  /**
   * Notes a FIN. Call it when the input ends, and before a reply while other commands wait: only a
   * reply that follows the FIN proves anything, and its acknowledgement hides when the FIN came.
   */
  public synchronized void look() {
    seemsToAwait();
  }

  /** The kernel has taken a reply. */
  public void onSent() {
    if (ended) {
      noteReply();
    }
  }

  /** Some clients close TLS, and send no FIN until that is answered. They acknowledge any reply. */
  private synchronized void onAlert(SslHandler tls) {
    alerted = true;
    alertedAtOnce = wasJustOpen(info()) && followsInput(System.nanoTime());
    // TLS 1.2 has no half-close, and the alert that answers it would pass for a reply.
    gone |= !alertedAtOnce && tls.engine().getSession().getProtocol().equals("TLSv1.2");
  }

  private boolean seemsToAwait() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      // Nothing here can tell a half-close from a close.
      return channel.isActive()
          && !alerted
          && !(channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
    }
    EpollTcpInfo info = infoOf(socket);
    if (info == null || info.state() != CLOSE_WAIT) {
      reset = info == null || info.state() != ESTABLISHED;
      return !reset && (!alerted || (alertedAtOnce && isDated()));
    }
    if (ackedAtEndBytes < 0) {
      ackedAtEndBytes = ackedBytes(socket);
      return seemsToAwait(); // A reply that was in flight may be in that count already.
    }
    long now = System.nanoTime();
    long heardNanos = now - info.lastAckRecv() * MILLI;
    if (!ended) {
      ended = true;
      // The FIN is the last acknowledgement that came.
      endedNanos = heardNanos;
      noteEnd(info);
    }
    if (replied && !tookReply && !timedOut) {
      // Nothing is in flight either if the reply could not be sent, and a FIN may be heard twice.
      tookReply =
          (info.unacked() == 0 || heardNanos - repliedNanos > TICK_NANOS)
              && ackedBytes(socket) > ackedAtEndBytes;
    }
    return tookReply || (trusted && hasEndedAtOnce() && now - endedNanos <= TIMELY_NANOS);
  }

  private void noteEnd(EpollTcpInfo info) {
    long gapMillis = info.lastDataRecv() - info.lastAckRecv();
    timedOut = gapMillis > RESENT_MILLIS;
    boolean readLate = inputNanos - endedNanos > -TICK_NANOS / 2;
    prompt =
        gapMillis <= (readLate ? RESENT_MILLIS : PROMPT_MILLIS)
            && info.lastDataRecv() * MILLI <= TIMELY_NANOS;
    boolean crossed = prompt && info.unacked() > 0;
    recent = wasJustOpen(info) && gapMillis <= PROMPT_MILLIS && !crossed;
    // Writes that are under way get time for the answer to a reply that crossed the FIN.
    trusted = recent || (crossed && gapMillis <= PROMPT_MILLIS);
    if (crossed) {
      noteReply();
    }
  }

  /** The kernel dates only the last bytes, and under TLS those are the close itself. */
  private boolean hasEndedAtOnce() {
    return prompt && isDated() && (!secure || followsInput(endedNanos));
  }

  /** Whether the last commands were read about when they came. */
  private boolean isDated() {
    return inputNanos - stalledNanos > UNDATED_NANOS;
  }

  /**
   * Whether a TLS client closed right behind commands that are known to be new. One that has given
   * up may keep its socket until its alert is answered, so no reply can test it.
   */
  private boolean followsInput(long nanos) {
    return nanos - inputNanos <= 2 * PROMPT_MILLIS * MILLI && nanos - heldUpNanos > HELD_UP_NANOS;
  }

  /**
   * It was open when it took the last reply, or else the handshake, which also sets that time. So
   * does a reply that is sent again, which proves nothing.
   */
  private static boolean wasJustOpen(@Nullable EpollTcpInfo info) {
    return info != null
        && info.totalRetrans() == 0
        && info.lastDataSent() * MILLI + info.rtt() * 1000 <= TIMELY_NANOS;
  }

  private synchronized void noteReply() {
    if (!replied) {
      replied = true;
      repliedNanos = System.nanoTime();
    }
  }

  private @Nullable EpollTcpInfo info() {
    return channel instanceof EpollSocketChannel socket ? infoOf(socket) : null;
  }

  /** Zero if the channel is closed. */
  private static long ackedBytes(EpollSocketChannel socket) {
    try {
      long bytes = TcpCounts.of(socket).ackedBytes();
      return socket.isOpen() ? bytes : 0;
    } catch (ChannelException closed) {
      return 0;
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
