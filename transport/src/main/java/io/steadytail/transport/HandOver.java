package io.steadytail.transport;

import java.util.concurrent.atomic.AtomicLong;

/** Carries trunks' messages from other loops to one, and bounds the bytes that wait. */
final class HandOver {
  private static final long MAX_BYTES = 32 << 20;

  /** More than a message takes, so that what waits is also no more than a few turns' work. */
  private static final int OVERHEAD_BYTES = 4096;

  private final NettyLoop loop;
  private final AtomicLong waitingBytes = new AtomicLong();

  HandOver(NettyLoop loop) {
    this.loop = loop;
  }

  /** Whether a reply would get through, and then fit its loop's budget. Any thread may ask. */
  boolean hasRoomFor(long valueBytes) {
    long waiting = waitingBytes.get();
    return waiting < MAX_BYTES && loop.valueRoom().fitsReplies(waiting + valueBytes);
  }

  /** Returns false, having dropped it, if too much is waiting. Any thread may call it. */
  boolean offer(int messageBytes, Runnable delivery) {
    long bytes = (long) OVERHEAD_BYTES + messageBytes;
    if (waitingBytes.get() >= MAX_BYTES) {
      return false;
    }
    waitingBytes.addAndGet(bytes);
    loop.execute(
        () -> {
          waitingBytes.addAndGet(-bytes);
          delivery.run();
        });
    return true;
  }
}
