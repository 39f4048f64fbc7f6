package io.steadytail.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds a listener's connections, so that clients can never lock out peers and operators.
 *
 * <p>Clients may not take the last eighth of the places. Connections that have yet to say who they
 * are may, but the oldest of them gives way to a newer one. Use it on the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing can't fail.
final class Headcount {
  /** Half of the file descriptors stay free for data files and for links to peers. */
  static final int USUAL_LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? (int) Math.min(24_000, unix.getMaxFileDescriptorCount() / 2)
          : 24_000;

  private final int limit;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final AtomicInteger admitted = new AtomicInteger();
  private volatile int waiting;

  Headcount(int limit) {
    this.limit = limit;
  }

  /** Any thread may ask. */
  int connections() {
    return admitted.get() + waiting;
  }

  /** Counts a new connection, and closes one if that makes too many. */
  void arrive(Channel channel) {
    strangers.add(channel);
    if (admitted.get() + strangers.size() > limit) {
      strangers.removeFirst().close();
    }
    waiting = strangers.size();
  }

  /** For one that closed before it was admitted. */
  void leave(Channel channel) {
    strangers.remove(channel);
    waiting = strangers.size();
  }

  /** Gives a connection a place for as long as it is open, if there is one for its kind. */
  boolean admit(Channel channel, boolean staff) {
    if (!staff && admitted.get() >= limit - limit / 8) {
      return false;
    }
    leave(channel);
    admitted.incrementAndGet();
    channel.closeFuture().addListener(ignored -> admitted.decrementAndGet());
    return true;
  }
}
