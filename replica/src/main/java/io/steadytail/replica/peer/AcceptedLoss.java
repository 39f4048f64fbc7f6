package io.steadytail.replica.peer;

import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import java.util.List;

/**
 * The last time that a partition went on without some of its writes (R11). From then on, whole
 * members no longer hold all that an older copy may.
 *
 * @param mark higher with each loss. It starts from the time, since every disk that knew of the
 *     last one may be gone
 * @param used how far each copy that was taken in had got. A node's id would not do, since the node
 *     may get back a disk that it did not have then
 */
public record AcceptedLoss(long mark, List<Position> used) {
  public static final AcceptedLoss NONE = new AcceptedLoss(0, List.of());

  /** It must fit in a partition's state. A node that is left off only keeps its copy longer. */
  private static final int MAX_USED = 16;

  /**
   * @param copies the members' first
   */
  public AcceptedLoss next(long unixMillis, List<Position> copies) {
    return new AcceptedLoss(
        Math.max(mark + 1, unixMillis), copies.stream().limit(MAX_USED).toList());
  }

  /**
   * The era that a partition moves on to. Purges may have been forgotten with the disks, and if one
   * of those returns, the copies that went on must not seem to have missed them. Only the time is
   * left to go by, and a step every 8 s outruns eras.
   */
  public static Eras erasAt(long unixMillis) {
    return new Eras((int) (Math.clamp(unixMillis, 0, 1L << 42) >> 13), 0, 0, 0, 0, 0);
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
