package io.steadytail.replica.peer;

import java.util.List;

/**
 * The last time that a partition went on without some of its writes (R11). From then on, whole
 * members no longer hold all that an older copy may.
 *
 * @param mark higher with each loss. It starts from the time, since every disk that knew of the
 *     last one may be gone
 * @param used the nodes whose copies were taken in
 */
public record AcceptedLoss(long mark, List<Integer> used) {
  public static final AcceptedLoss NONE = new AcceptedLoss(0, List.of());

  /** It must fit in a partition's state. A node that is left off only keeps its copy longer. */
  private static final int MAX_USED = 16;

  public AcceptedLoss next(long unixMillis, List<Integer> nodes) {
    return new AcceptedLoss(
        Math.max(mark + 1, unixMillis), nodes.stream().distinct().limit(MAX_USED).toList());
  }

  /** Whether this loss went on without the copy of a node that last knew of {@code known}. */
  public boolean leftOut(int node, AcceptedLoss known) {
    return mark > known.mark && !used.contains(node);
  }

  AcceptedLoss orLater(AcceptedLoss other) {
    return other.mark > mark ? other : this;
  }
}
