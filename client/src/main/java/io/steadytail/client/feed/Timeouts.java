package io.steadytail.client.feed;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Network;

/**
 * Timeouts that stand still while a message is arriving. A slow link is shared by all of a loop's
 * connections, so any reply may be behind that message, and asking again would only add to the
 * queue.
 */
final class Timeouts {
  /** None lasts longer. The largest value takes a quarter of it at 1 Mbit/s. */
  static final long LONGEST_NANOS = 140_000_000_000L;

  private static final long LOOK_NANOS = 20_000_000;

  private final Loop loop;
  private final Network network;
  private long quietNanos;
  private int running;
  private boolean looking;

  Timeouts(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  Loop.Timer start(long nanos, Runnable expired) {
    running++;
    if (!looking) {
      looking = true;
      loop.schedule(LOOK_NANOS, this::look);
    }
    return new Timeout(nanos, expired);
  }

  private void look() {
    quietNanos += network.isReceiving() ? 0 : LOOK_NANOS;
    looking = running > 0;
    if (looking) {
      loop.schedule(LOOK_NANOS, this::look);
    }
  }

  private final class Timeout implements Loop.Timer {
    private final long latestNanos = loop.nowNanos() + LONGEST_NANOS;
    private final long dueQuietNanos;
    private final Runnable expired;
    private Loop.Timer timer;
    private boolean ended;

    Timeout(long nanos, Runnable expired) {
      this.expired = expired;
      dueQuietNanos = quietNanos + nanos;
      timer = loop.schedule(nanos, this::check);
    }

    @Override
    public void cancel() {
      if (!ended) {
        ended = true;
        running--;
        timer.cancel();
      }
    }

    private void check() {
      long leftNanos = Math.min(dueQuietNanos - quietNanos, latestNanos - loop.nowNanos());
      if (leftNanos > LOOK_NANOS) {
        timer = loop.schedule(leftNanos, this::check);
      } else {
        cancel();
        expired.run();
      }
    }
  }
}
