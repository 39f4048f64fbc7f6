package io.steadytail.replica.peer;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.quorum.Stamp;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The last time that a partition went on without some of its writes (R11). From then on, whole
 * members no longer hold all that an older copy may.
 *
 * <p>Folders that are put back forget the losses since, and their marks then recur or fall. So
 * marks order two losses only if these have not {@linkplain #hasPartedFrom parted}.
 *
 * @param mark higher with each loss of one history. It starts from the map's count of them, since
 *     every disk that knew of the last one may be gone
 * @param used how far each copy that was taken in had got. A node's id would not do, since the node
 *     may get back a disk that it did not have then
 * @param name its time and a digest, which no other history repeats. Zero from 0.5.0
 * @param goesByName whether the feed gives that, as it does for losses since cluster version 5
 * @param past of the losses before it, the latest first
 */
public record AcceptedLoss(
    long mark,
    List<Position> used,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long name,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean goesByName,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Trace> past) {
  public static final AcceptedLoss NONE = new AcceptedLoss(0, List.of());

  /**
   * A member's store ran under this opening when a loss took it in. Openings are random, and a
   * folder that is put back gets a new one.
   */
  public record Trace(long mark, long opening) {}

  private static final int MEMBERS = 3;

  private static final int DIGEST_BITS_IN_A_NAME = 20;

  /** Members that record one loss at once give it different names, and must settle on one. */
  private static final Comparator<AcceptedLoss> WITHIN_A_HISTORY =
      Comparator.comparingLong(AcceptedLoss::mark)
          .thenComparingLong(AcceptedLoss::name)
          .thenComparing(AcceptedLoss::goesByName)
          .thenComparingInt(loss -> loss.past.size());

  /** Only a guess between histories that have parted, since it goes by clocks. */
  public static final Comparator<AcceptedLoss> BY_SEEMING_AGE =
      Comparator.comparingLong(AcceptedLoss::name)
          .thenComparingLong(AcceptedLoss::mark)
          .thenComparingLong(AcceptedLoss::digest);

  /** It must fit in a partition's state. A node that is left off only keeps its copy longer. */
  private static final int MAX_USED = 16;

  /** The past gets the rest. A copy from before it seems to have parted, and asks who serves. */
  private static final int MAX_USED_AND_PAST = MAX_USED + MEMBERS;

  /** Marks from before the map counted losses were times, in milliseconds. */
  private static final long ABOVE_TIMED_MARKS = 1L << 43;

  /** A replica goes above any mark that it knows, and must still stay below the next order's. */
  private static final long MARKS_PER_LOSS = 1 << 16;

  private static final long MARKS_PER_UNCOUNTED_LOSS = 1 << 10;

  private static final int ABOVE_TIMED_ERAS = 1 << 28;
  private static final long ABOVE_TIMED_CEILINGS = 3L << 46;

  /** Eight years' worth, at one a minute. */
  private static final int ERAS_PER_LOSS = 1 << 22;

  private static final long COUNTERS_PER_LOSS = 1L << 38;

  /** More than the bids that older releases took from the clock. */
  private static final long BIDS_PER_LOSS = 1L << 52;

  /** Past this many, eras would run out. Later losses are still ordered. */
  private static final int MOST_LEAPS = 400;

  public AcceptedLoss(long mark, List<Position> used) {
    this(mark, used, 0, false, List.of());
  }

  /**
   * The loss that follows this one.
   *
   * @param copies the members' first
   */
  public AcceptedLoss next(long nextMark, List<Position> copies) {
    List<Position> taken = copies.stream().limit(MAX_USED).toList();
    Set<Long> seen = new HashSet<>();
    List<Trace> before =
        traces()
            .filter(each -> seen.add(each.opening))
            .limit(MAX_USED_AND_PAST - taken.size())
            .toList();
    return new AcceptedLoss(nextMark, taken, 0, false, before);
  }

  public AcceptedLoss namedAt(long wallMillis, boolean byName) {
    long time =
        Math.clamp(
            wallMillis,
            FeedMessage.LEAST_NAME_OF_A_LOSS >> DIGEST_BITS_IN_A_NAME,
            Long.MAX_VALUE >> (DIGEST_BITS_IN_A_NAME + 1));
    long low = digest() & ((1L << DIGEST_BITS_IN_A_NAME) - 1);
    return new AcceptedLoss(mark, used, time << DIGEST_BITS_IN_A_NAME | low, byName, past);
  }

  /** What the feed's cursors and a standby's gate know it by (R15, R16). */
  public long nameOrMark() {
    return goesByName ? name : mark;
  }

  /** Whether neither history holds the other's last loss. A bare mark can't tell. */
  public boolean hasPartedFrom(AcceptedLoss other) {
    return !used.isEmpty()
        && !other.used.isEmpty()
        && !(mark == other.mark && used.equals(other.used))
        && !includes(other)
        && !other.includes(this);
  }

  /** The same, as a store that last knew this loss sees it. One that took it in is its own. */
  public boolean hasPartedFrom(AcceptedLoss other, Replication store) {
    return hasPartedFrom(other)
        && !(other.mark >= mark
            && other.used.stream().anyMatch(each -> each.opening() == store.opening()));
  }

  /** Members that record one loss at once have pulled from each other, so they share an opening. */
  private boolean includes(AcceptedLoss other) {
    List<Long> theirs = other.ownTraces().map(Trace::opening).toList();
    return traces().anyMatch(each -> each.mark >= other.mark && theirs.contains(each.opening));
  }

  private Stream<Trace> traces() {
    return Stream.concat(ownTraces(), past.stream());
  }

  private Stream<Trace> ownTraces() {
    return used.stream()
        .limit(MEMBERS)
        .filter(each -> !each.equals(Position.START))
        .map(each -> new Trace(mark, each.opening()));
  }

  /**
   * The least mark of a loss that the map counted as this one.
   *
   * @param token the order's random number, so that a loss without a name seldom repeats a mark
   */
  public static long markOf(int number, long token) {
    return ABOVE_TIMED_MARKS + number * MARKS_PER_LOSS + Math.floorMod(token, MARKS_PER_LOSS / 2);
  }

  /**
   * The mark of a later loss that the map does not count. The time only keeps it from being used
   * again, should the same copies be put back twice.
   */
  public long nextUncountedMark(long wallMillis) {
    long above = mark + 1 + Math.floorMod(wallMillis, MARKS_PER_UNCOUNTED_LOSS);
    return Math.max(above, Math.min(wallMillis, ABOVE_TIMED_MARKS));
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
    return known.hasPartedFrom(this, store)
        || (mark > known.mark
            && mark > store.lossMark(partition)
            && used.stream().noneMatch(store::hasEverReached));
  }

  /** The two must not have parted. */
  AcceptedLoss orLater(AcceptedLoss other) {
    return WITHIN_A_HISTORY.compare(other, this) > 0 ? other : this;
  }

  /** It is part of a partition's sum, which must not depend on the release. */
  @Override
  public int hashCode() {
    return 31 * Long.hashCode(mark) + used.hashCode();
  }
}
