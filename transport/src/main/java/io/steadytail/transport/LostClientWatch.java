package io.steadytail.transport;

import io.netty.channel.epoll.EpollTcpInfo;
import io.steadytail.core.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Does for a Redis connection with replies in flight what {@link Keepalive} does for an idle one.
 * The kernel would send them again for a quarter of an hour. TCP_USER_TIMEOUT would shorten that,
 * but it takes a client that is slow to read for a dead one.
 */
public final class LostClientWatch {
  private static final int LIMIT_MILLIS = Keepalive.REDIS.limitMillis();
  private static final int LEAST_WAIT_MILLIS = 1000;

  private final Loop loop;
  private final ClientSocket socket;
  private final Runnable onLost;
  private Loop.Timer timer = () -> {};
  private boolean watching;

  public LostClientWatch(Loop loop, ClientSocket socket, Runnable onLost) {
    this.loop = loop;
    this.socket = socket;
    this.onLost = onLost;
  }

  /** A reply is being sent. */
  public void onSending() {
    if (!watching) {
      watching = true;
      checkAfter(LIMIT_MILLIS / 2); // Keepalives were answered until at most that long ago.
    }
  }

  public void stop() {
    timer.cancel();
  }

  private void checkAfter(long millis) {
    timer = loop.schedule(TimeUnit.MILLISECONDS.toNanos(millis), this::check);
  }

  private void check() {
    EpollTcpInfo info = socket.info();
    if (info == null
        || (info.unacked() == 0
            && info.backoff() == 0
            && info.lastDataSent() > LEAST_WAIT_MILLIS)) {
      watching = false;
      return;
    }
    // A client with no room answers the kernel's probes, though ever fewer are sent.
    boolean unanswered = info.retransmits() > 0 || info.probes() > 1;
    if (unanswered && info.lastAckRecv() >= LIMIT_MILLIS) {
      socket.discardUnsentOnClose();
      onLost.run();
    } else {
      checkAfter(Math.max(LEAST_WAIT_MILLIS, LIMIT_MILLIS - info.lastAckRecv()));
    }
  }
}
