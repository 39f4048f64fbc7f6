package io.steadytail.client.tail;

import io.steadytail.client.tail.Call.Kind;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;

/**
 * Whether one replica's disk is at its limit. Such a disk stalls again and again, while noise
 * stalls it once, and the replies that it held up then come together.
 */
final class DiskShortage {
  static final long SLOW_READ_NANOS = 10_000_000;

  private static final long SLOW_SYNC_NANOS = 50_000_000;
  private static final long LEAST_SPELL_NANOS = 200_000_000;
  private static final long LONGEST_GAP_NANOS = 1_000_000_000;

  /** Longer than a gap, since what clients do about a shortage may hide it for a while. */
  private static final long MEMORY_NANOS = 3_000_000_000L;

  private final LastTime stalled = new LastTime();
  private final LastTime confirmed = new LastTime();
  private long spellBeganNanos;

  void hear(Call call, Reply reply, LatencyEstimate versions, long now) {
    if (!showsStall(call, reply, versions, now)) {
      return;
    }
    if (!stalled.isWithin(LONGEST_GAP_NANOS, now)) {
      spellBeganNanos = now;
    }
    stalled.set(now);
    if (now - spellBeganNanos >= LEAST_SPELL_NANOS) {
      confirmed.set(now);
    }
  }

  boolean isOn(long now) {
    return confirmed.isWithin(MEMORY_NANOS, now);
  }

  /** Versions need no disk, so a wait that they share is the loop's or the network's. */
  private static boolean showsStall(Call call, Reply reply, LatencyEstimate versions, long now) {
    if (reply instanceof Reply.Declined declined) {
      return declined.reason() == Reason.BUSY && call.kind == Kind.VALUE && !call.hedge;
    }
    long waitedNanos = now - call.sentNanos;
    boolean slow =
        reply instanceof Reply.Held held
            ? waitedNanos > SLOW_READ_NANOS
                && call.kind == Kind.VALUE
                && held.valueBytes() < Bulky.LARGE_BYTES
            : waitedNanos > SLOW_SYNC_NANOS && reply instanceof Reply.Stored;
    return slow && (double) waitedNanos > 2 * versions.peakNanos(now);
  }
}
