package io.steadytail.transport;

import java.util.Arrays;

/**
 * Lets a client loop's requests gather between flushes, when that saves many packets.
 *
 * <p>A packet costs each end as much as ten requests do. So the gap follows the {@link LoadPace},
 * and where round trips are slow it is at least an eighth of one. With many links it keeps to the
 * {@link PacketPace}. A quiet loop never waits.
 */
final class FlushSpacing {
  private static final int GAPS_PER_ROUND_TRIP = 8;

  /** A shorter wait would cost more in timers than it saves in packets. */
  private static final long MIN_GAP_NANOS = 150_000;

  private static final long MAX_GAP_FOR_NETWORK_NANOS = 5_000_000;

  /** From here on, a second round costs a read more than extra values do. */
  private static final long LONG_GAP_NANOS = 2_000_000;

  private final LoadPace load = new LoadPace();
  private final PacketPace pace = new PacketPace();
  private int lastPackets;
  private boolean lastHurried;
  private long gapForNetworkNanos;
  private long lastFlushNanos;
  private boolean hurried;

  /** Takes the round trips of the loop's links. The median ignores a few slow or nearby peers. */
  void onRoundTrips(long[] nanos, int loops) {
    Arrays.sort(nanos);
    long median = nanos.length == 0 ? 0 : nanos[(nanos.length - 1) / 2];
    gapForNetworkNanos = worthwhile(median / GAPS_PER_ROUND_TRIP, MAX_GAP_FOR_NETWORK_NANOS);
    pace.onRoundTrip(median, nanos.length, loops);
  }

  /**
   * Counts a call. One whose thread is blocked is not held for the load's sake: a few such threads
   * look like a heavy load, but send nothing more while they wait.
   */
  void onCall(boolean blocks) {
    hurried |= blocks;
    if (!blocks) {
      load.onCall();
    }
  }

  /** Whether {@link #waitNanos} is worth a look at the clock. */
  boolean isOn() {
    return gapForNetworkNanos > 0 || load.isOn() || pace.isOn();
  }

  /** How long a flush of so many packets must wait. Zero means that it is taken to happen now. */
  long waitNanos(int packets, long nowNanos) {
    load.measure(nowNanos);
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
    return Math.max(gapForPacketsNanos(false), Math.max(gapForNetworkNanos, gapForLoadNanos()));
  }

  /** The gap, if it is long for lack of packets and no thread is blocked. Otherwise zero. */
  long longGapNanos() {
    long gap = lastHurried ? 0 : gapForPacketsNanos(false);
    return gap < LONG_GAP_NANOS ? 0 : gap;
  }

  /**
   * When a link's next batch is due, if acknowledgements should wait to leave with its replies.
   * Otherwise zero: a thread is blocked, or the next flush may well have nothing for that link.
   */
  long nextBatchNanos() {
    long gap = gapForLoadNanos();
    boolean reachesEveryLink = !lastHurried && load.nanosFor(lastPackets) <= gap;
    // A busy loop flushes up to a turn late.
    return Math.max(longGapNanos(), reachesEveryLink ? gap * 3 / 2 : 0);
  }

  private long gapForLoadNanos() {
    return worthwhile(load.gapNanos(lastPackets), LoadPace.MAX_GAP_NANOS);
  }

  private long gapForPacketsNanos(boolean blocked) {
    return worthwhile(pace.gapNanos(lastPackets, blocked), PacketPace.MAX_GAP_NANOS);
  }

  private static long worthwhile(long gapNanos, long mostNanos) {
    return gapNanos < MIN_GAP_NANOS ? 0 : Math.min(gapNanos, mostNanos);
  }
}
