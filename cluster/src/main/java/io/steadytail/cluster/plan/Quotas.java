package io.steadytail.cluster.plan;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;

/** How many partitions each node should hold: as evenly as the zones allow. */
final class Quotas {
  private Quotas() {}

  /** Frozen nodes keep what they have. Odd copies go to those that hold most, to spare moves. */
  static int[] of(Layout layout, IntPredicate frozen) {
    int[] quota = new int[layout.nodes.size()];
    int[] zoneTotal = new int[layout.zoneCount];
    int left = layout.partitions * Layout.COPIES;
    PriorityQueue<Integer> next =
        new PriorityQueue<>(
            Comparator.<Integer>comparingInt(node -> quota[node])
                .thenComparingInt(node -> -layout.load[node])
                .thenComparingInt(node -> node));
    for (int node = 0; node < quota.length; node++) {
      if (frozen.test(node)) {
        quota[node] = layout.load[node];
        zoneTotal[layout.zoneOf[node]] += quota[node];
        left -= quota[node];
      } else {
        next.add(node);
      }
    }
    while (left > 0 && !next.isEmpty()) {
      int node = next.remove();
      if (quota[node] < layout.partitions
          && zoneTotal[layout.zoneOf[node]] < layout.partitions * layout.copiesPerZone) {
        quota[node]++;
        zoneTotal[layout.zoneOf[node]]++;
        left--;
        next.add(node);
      }
    }
    return quota;
  }
}
