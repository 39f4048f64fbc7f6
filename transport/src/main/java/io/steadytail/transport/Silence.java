package io.steadytail.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;

/**
 * Draws out a close that a network cut has held up. Input that follows a silence may have been sent
 * again by the kernel of a client that has long gone. That kernel sends one segment, and the rest,
 * with the close at its end, only as it gets acknowledgements. So this acknowledges at once, and
 * says how long to wait for more.
 *
 * <p>A server that stands still holds a close up too, behind the commands that its socket has no
 * room for. So after a stall the rounds go on for as long as such a queue drains.
 */
public final class Silence {
  /** A lost segment is sent again after a round trip and at least 200 ms. */
  static final long LEAST_NANOS = MILLISECONDS.toNanos(150);

  /** For the client's kernel to answer, and for a round trip that is longer than usual. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(2);

  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(500);

  /** A live client may never pause. Each round doubles what a kernel sends again. */
  private static final int MOST_ROUNDS = 10;

  private static final long ALL_ROUNDS_NANOS = MILLISECONDS.toNanos(200);

  /** Less than a socket takes before it makes its client wait. */
  private static final int QUEUE_BYTES = 32 << 10;

  private final Channel channel;
  private final Pulse pulse;
  private long inputNanos = System.nanoTime();
  private long lookedNanos = inputNanos;

  /** The longest that no wait has followed. Nothing dates a connection's first input. */
  private long silentNanos = Long.MAX_VALUE;

  private boolean stalled;
  private long sinceStallBytes;
  private int rounds;
  private long readBytes;
  private long arrivals;

  public Silence(Channel channel, Pulse pulse) {
    this.channel = channel;
    this.pulse = pulse;
  }

  public void onInput(int bytes) {
    long now = System.nanoTime();
    if (now - inputNanos >= LEAST_NANOS) {
      silentNanos = Math.max(silentNanos, now - inputNanos);
    }
    inputNanos = now;
    readBytes += bytes;
    stalled = mayHideAClose() && ((stalled && rounds > 0) || pulse.hasJustStalled());
    sinceStallBytes = stalled ? sinceStallBytes + bytes : 0;
  }

  /** A connection that is not being read gets no input that would show a stall. */
  public void look() {
    if (!channel.config().isAutoRead() && pulse.isAfterAStall()) {
      long now = System.nanoTime();
      if (now - inputNanos >= LEAST_NANOS && now - lookedNanos >= LEAST_NANOS) {
        lookedNanos = now;
        silentNanos = Math.max(silentNanos, now - inputNanos);
        stalled = true;
      }
    }
  }

  /** Whether a close may wait behind input, which must then be read to draw it out. */
  public boolean followsAStall() {
    return stalled;
  }

  public boolean mayHideAClose() {
    return silentNanos > 0;
  }

  /** Begins a round, and says when to call again. Zero means that the silence hides no close. */
  public long drawOut() {
    long waitNanos;
    try {
      waitNanos = channel.isOpen() ? beginRound() : 0;
    } catch (ChannelException closed) {
      waitNanos = 0;
    }
    if (waitNanos == 0) {
      silentNanos = 0;
      rounds = 0;
      stalled = false;
      sinceStallBytes = 0;
    }
    return waitNanos;
  }

  private long beginRound() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return nextWaitNanos(0, readBytes); // A close shows only once it is read.
    }
    TcpCounts counts = TcpCounts.of(socket);
    // The mean would count the client's delayed acknowledgements.
    long tripNanos = MICROSECONDS.toNanos(counts.leastTripMicros());
    // Bytes alone would miss a segment that comes out of order, as the close itself may.
    long waitNanos = nextWaitNanos(tripNanos, counts.segmentsIn() + sinceStallBytes);
    if (waitNanos > 0) {
      socket.config().setTcpQuickAck(true);
    }
    return waitNanos;
  }

  private long nextWaitNanos(long tripNanos, long arrivalsNow) {
    long waitNanos = Math.min(tripNanos * 3 / 2 + SLACK_NANOS, LONGEST_WAIT_NANOS);
    long before = arrivals;
    arrivals = arrivalsNow;
    boolean unread = stalled && Sockets.hasUnread(channel);
    boolean moreMayCome =
        unread || (arrivals != before && (rounds < MOST_ROUNDS || sinceStallBytes >= QUEUE_BYTES));
    boolean over =
        rounds == 0
            ? silentNanos - tripNanos < LEAST_NANOS
            : !moreMayCome || rounds * waitNanos >= ALL_ROUNDS_NANOS;
    if (over) {
      return 0;
    }
    rounds++;
    return waitNanos;
  }
}
