package io.steadytail.transport;

import java.util.Arrays;

/**
 * Lets a client loop's requests gather between flushes, when that saves many packets.
 *
 * <p>A packet costs each end as much as ten requests do. So the gap grows with the rate of calls,
 * and where packets queue it is at least an eighth of their wait. With many links it keeps to the
 * {@link PacketPace}. A quiet loop never waits.
 */
final class FlushSpacing {
  private static final int GAPS_PER_WAIT = 8;

  /** A shorter wait would cost more in timers than it saves in packets. */
  private static final long MIN_GAP_NANOS = 150_000;

  private static final long MAX_GAP_FOR_NETWORK_NANOS = 5_000_000;
  private static final long MAX_GAP_FOR_LOAD_NANOS = 400_000;

  /** So the gap begins at 10,000 calls a second. */
  private static final long NANOS_PER_CALL_A_SECOND = 15;

  private static final long WINDOW_NANOS = 10_000_000;

  /** Less than this is not worth a timer at the other end. */
  private static final long LONG_GAP_NANOS = 2_000_000;

  private final PacketPace pace = new PacketPace();
  private int lastPackets;
  private boolean lastHurried;
  private long gapForNetworkNanos;
  private long gapForLoadNanos;
  private long lastFlushNanos;
  private long windowStartNanos;
  private long calls;
  private boolean hurried;

  /** Takes the queueing on the loop's links. The median ignores a few slow or nearby peers. */
  void onQueueing(long[] nanos, int loops) {
    Arrays.sort(nanos);
    long median = nanos.length == 0 ? 0 : nanos[(nanos.length - 1) / 2];
    gapForNetworkNanos = worthwhile(median / GAPS_PER_WAIT, MAX_GAP_FOR_NETWORK_NANOS);
    pace.onQueueing(median, nanos.length, loops);
  }

  /**
   * Counts a call. One whose thread is blocked is not held for the load's sake: a few such threads
   * look like a heavy load, but send nothing more while they wait.
   */
  void onCall(boolean blocks) {
    hurried |= blocks;
    calls += blocks ? 0 : 1;
  }

  /** Whether {@link #waitNanos} is worth a look at the clock. */
  boolean isOn() {
    return gapForNetworkNanos > 0 || gapForLoadNanos > 0 || calls > 0 || pace.isOn();
  }

  /** How long a flush of so many packets must wait. Zero means that it is taken to happen now. */
  long waitNanos(int packets, long nowNanos) {
    long window = nowNanos - windowStartNanos;
    if (window >= WINDOW_NANOS || window < 0) {
      long perSecond = calls * 1_000_000_000 / window;
      gapForLoadNanos = worthwhile(perSecond * NANOS_PER_CALL_A_SECOND, MAX_GAP_FOR_LOAD_NANOS);
      windowStartNanos = nowNanos;
      calls = 0;
    }
    long since = nowNanos - lastFlushNanos;
    long gap = hurried ? Math.max(gapForNetworkNanos, gapForPacketsNanos(true)) : gapNanos();
    if (since >= 0 && since < gap) {
      return gap - since;
    }
    lastFlushNanos = nowNanos;
    lastPackets = packets;
    lastHurried = hurried;
    hurried = false;
    return 0;
  }

  /** The least time from one flush to the next. */
  long gapNanos() {
    return Math.max(gapForPacketsNanos(false), Math.max(gapForNetworkNanos, gapForLoadNanos));
  }

  /** The gap, if it is long for lack of packets and no thread is blocked. Otherwise zero. */
  long longGapNanos() {
    long gap = lastHurried ? 0 : gapForPacketsNanos(false);
    return gap < LONG_GAP_NANOS ? 0 : gap;
  }

  private long gapForPacketsNanos(boolean blocked) {
    return worthwhile(pace.gapNanos(lastPackets, blocked), PacketPace.MAX_GAP_NANOS);
  }

  private static long worthwhile(long gapNanos, long mostNanos) {
    return gapNanos < MIN_GAP_NANOS ? 0 : Math.min(gapNanos, mostNanos);
  }
}
