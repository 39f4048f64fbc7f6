package io.steadytail.client.feed;

import io.steadytail.protocol.feed.FeedMessage.Ask;
import io.steadytail.protocol.feed.FeedMessage.End;
import java.util.Collection;

/**
 * How much of one source's log a round lists. Its partitions all stop at one sequence number, so
 * that their values lie together on the disk. It is only tuning.
 */
final class Stride {
  /** Sending it takes the node's loop a fraction of a millisecond. */
  private static final int NEAR_BYTES = 1 << 20;

  /** Asking about a partition costs as much as several values do. */
  private static final int BYTES_PER_PARTITION = 8 << 10;

  private static final int LEAST_BYTES = 32 << 10;
  private static final long LONGEST = 1L << 40;

  private final boolean toTheHead;
  private long sequences = 1024;
  private long rearmost;
  private int bytes = NEAR_BYTES / 4;

  /** How many rounds in a row have had room for all that they asked for. */
  private int roomyRounds;

  Stride(boolean toTheHead) {
    this.toTheHead = toTheHead;
  }

  void begin(Collection<Pass> passes, boolean far) {
    rearmost = passes.stream().mapToLong(Pass::sequence).min().orElse(0);
    long enough = far ? Ask.MAX_BYTES : (long) passes.size() * BYTES_PER_PARTITION;
    bytes = Math.min(bytes, Math.clamp(enough, NEAR_BYTES, Ask.MAX_BYTES));
  }

  int bytes() {
    return bytes;
  }

  /** Those in front go at half speed, so that a straggler rejoins them and can't stop them. */
  long endFor(Pass pass) {
    return toTheHead || pass.sequence() > Long.MAX_VALUE - LONGEST
        ? Long.MAX_VALUE
        : Math.max(rearmost + sequences, pass.sequence() + Math.ceilDiv(sequences, 2));
  }

  /** It grows gently near the size that fits, and ever faster through a sparse part of the log. */
  void end(Collection<Pass> passes, boolean slow) {
    bytes = Math.clamp(slow ? bytes / 2 : bytes + bytes / 4, LEAST_BYTES, Ask.MAX_BYTES);
    if (anyEnded(passes, End.NO_ROOM)) {
      sequences = Math.max(1, sequences / 2);
      roomyRounds = 0;
    } else if (anyEnded(passes, End.AS_ASKED)) {
      roomyRounds++;
      sequences = Math.min(LONGEST, sequences + Math.ceilDiv(sequences * roomyRounds, 16));
    }
  }

  private static boolean anyEnded(Collection<Pass> passes, End end) {
    return passes.stream().anyMatch(pass -> pass.stage() == Pass.Stage.READS && pass.end() == end);
  }
}
