package io.steadytail.transport;

/**
 * Holds a client of many shards to about 32 packets in each wait for a congested network.
 *
 * <p>Each flush sends a packet on nearly every link, so the packets that a gap allows grow with the
 * cluster. Where they are more than the client's host can carry, they queue. The gap follows that
 * wait quickly enough that the queue stays short.
 */
final class PacketPace {
  private static final int PACKETS_PER_WAIT = 32;

  /** With no more links than this, {@link FlushSpacing}'s other gaps are enough. */
  private static final int FEW_LINKS = 8;

  /** A wait up to this long shows no shortage. */
  private static final long QUICK_NANOS = 1_000_000;

  private static final int GAP_PER_EXCESS = 3;

  /** A longer wait is in a queue that fewer packets won't shorten. */
  private static final long LONGEST_COUNTED_NANOS = 8_000_000;

  static final long MAX_GAP_NANOS = 20_000_000;

  private long queueingNanos;
  private long nanosPerPacket;

  /**
   * {@code links} is how many of this loop's are in use. All of the client's loops share a host.
   */
  void onQueueing(long nanos, int links, int loops) {
    queueingNanos += (Math.min(nanos, 4 * LONGEST_COUNTED_NANOS) - queueingNanos) / 4;
    nanosPerPacket =
        links <= FEW_LINKS || queueingNanos <= QUICK_NANOS
            ? 0
            : loops * Math.min(queueingNanos, LONGEST_COUNTED_NANOS) / PACKETS_PER_WAIT;
  }

  boolean isOn() {
    return nanosPerPacket > 0;
  }

  /** The wait after a flush of so many packets. It takes a longer queue to hold blocked threads. */
  long gapNanos(int packets, boolean hurried) {
    long forQueue = GAP_PER_EXCESS * (queueingNanos - QUICK_NANOS) / (hurried ? 4 : 1);
    return Math.clamp(Math.min(packets * nanosPerPacket, forQueue), 0, MAX_GAP_NANOS);
  }
}
