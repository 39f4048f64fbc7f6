package io.steadytail.replica.peer;

import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.quorum.Stamp;
import java.util.List;

/**
 * The last time that a partition went on without some of its writes (R11). From then on, whole
 * members no longer hold all that an older copy may.
 *
 * @param mark higher with each loss. It starts from the map's count of them, since every disk that
 *     knew of the last one may be gone
 * @param used how far each copy that was taken in had got. A node's id would not do, since the node
 *     may get back a disk that it did not have then
 */
public record AcceptedLoss(long mark, List<Position> used) {
  public static final AcceptedLoss NONE = new AcceptedLoss(0, List.of());

  /** It must fit in a partition's state. A node that is left off only keeps its copy longer. */
  private static final int MAX_USED = 16;

  /** Marks from before the map counted losses were times, in milliseconds. */
  private static final long ABOVE_TIMED_MARKS = 1L << 43;

  /** A replica goes above any mark that it knows, and must still stay below the next order's. */
  private static final long MARKS_PER_LOSS = 1 << 16;

  private static final int ABOVE_TIMED_ERAS = 1 << 28;
  private static final long ABOVE_TIMED_CEILINGS = 3L << 46;

  /** Eight years' worth, at one a minute. */
  private static final int ERAS_PER_LOSS = 1 << 22;

  private static final long COUNTERS_PER_LOSS = 1L << 38;

  /** More than the bids that older releases took from the clock. */
  private static final long BIDS_PER_LOSS = 1L << 52;

  /** Past this many, eras would run out. Later losses are still ordered. */
  private static final int MOST_LEAPS = 400;

  /**
   * @param copies the members' first
   */
  public static AcceptedLoss of(long mark, List<Position> copies) {
    return new AcceptedLoss(mark, copies.stream().limit(MAX_USED).toList());
  }

  /** The least mark of a loss that the map counted as this one. */
  public static long markOf(int number) {
    return ABOVE_TIMED_MARKS + number * MARKS_PER_LOSS;
  }

  /**
   * The mark of a later loss that the map does not count. The time only keeps it from being used
   * again, should the same copies be put back twice.
   */
  public long nextUncountedMark(long wallMillis) {
    return Math.max(mark + 1, Math.min(wallMillis, ABOVE_TIMED_MARKS));
  }

  /**
   * The era that a partition leaps to. Purges may have been forgotten with the disks, and if one of
   * those returns, the copies that went on must not seem to have missed them.
   */
  public static Eras erasAfter(long mark) {
    return Eras.admitting(ABOVE_TIMED_ERAS + leaps(mark) * ERAS_PER_LOSS);
  }

  /**
   * The least era after a loss that the map does not count, whose mark may bring no leap. Receipts
   * may be gone whose results are not, so no request from before may be admitted (C6). A copy that
   * holds such a result has also brought its request's era.
   */
  public static Eras erasAfterUncounted(Eras known) {
    return Eras.admitting(known.admission() + Stamp.LEAST_LEAP);
  }

  /** The ceiling may have gone with the disks too, and later writes must outrank theirs. */
  public static Watermarks ceilingAfter(long mark) {
    return new Watermarks(ABOVE_TIMED_CEILINGS + leaps(mark) * COUNTERS_PER_LOSS, 0);
  }

  /** So may the count of each node's starts, and a disk that returns must not outbid it (R10). */
  public static long leastBidAfter(long mark) {
    return leaps(mark) * BIDS_PER_LOSS;
  }

  private static int leaps(long mark) {
    return Math.clamp((mark - ABOVE_TIMED_MARKS) / MARKS_PER_LOSS, 0, MOST_LEAPS);
  }

  /**
   * See {@link Stamp#loss}. Marks and eras recur if the same copies are adopted twice, but the
   * positions don't, since each opening of a store is random.
   */
  public long digest() {
    long digest = mark;
    for (Position each : used) {
      digest = 31 * digest + each.opening();
    }
    return digest;
  }

  /** Whether this loss went on without a store's copy, which last knew of {@code known}. */
  public boolean leftOut(Replication store, int partition, AcceptedLoss known) {
    return mark > known.mark
        && mark > store.lossMark(partition)
        && used.stream().noneMatch(store::hasEverReached);
  }

  AcceptedLoss orLater(AcceptedLoss other) {
    return other.mark > mark ? other : this;
  }
}
