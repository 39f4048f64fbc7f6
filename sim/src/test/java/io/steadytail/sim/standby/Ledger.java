package io.steadytail.sim.standby;

import io.steadytail.client.Operations.Failure;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.history.Violation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One key's writes, numbered in the order that they were made, one at a time. A failed write can't
 * undo a later one, so the states of the key in either cluster must follow that order.
 */
final class Ledger {
  private final String key;

  /** The writes that may leave the key absent. Number zero is its state before the first. */
  private final BitSet absences = new BitSet();

  private final BitSet refused = new BitSet();
  private final Map<SimCluster, Integer> lastSeen = new HashMap<>();
  private final NavigableMap<Long, Integer> acknowledgedByMillis = new TreeMap<>(Map.of(-1L, 0));
  private int written;
  private int acknowledged;

  Ledger(String key) {
    this.key = key;
    absences.set(0);
  }

  String key() {
    return key;
  }

  int begin(boolean mayLeaveAbsent) {
    absences.set(++written, mayLeaveAbsent);
    return written;
  }

  /** {@code failure} is null if it was acknowledged. */
  void end(int number, Failure failure, long nowMillis) {
    acknowledged = failure == null ? number : acknowledged;
    acknowledgedByMillis.put(nowMillis, acknowledged);
    if (failure == Failure.REFUSED) {
      refused.set(number);
      absences.clear(number);
    }
  }

  int acknowledged() {
    return acknowledged;
  }

  int acknowledgedBefore(long millis) {
    return acknowledgedByMillis.lowerEntry(millis).getValue();
  }

  /** Takes a cluster's reads in order. {@code least} is the oldest write that this one may show. */
  void see(SimCluster cluster, int found, int least) {
    lastSeen.put(cluster, check(found, Math.max(least, lastSeen.getOrDefault(cluster, 0))));
  }

  /** Returns the first write from {@code floor} on that explains what was found. */
  int check(int found, int floor) {
    int number = found == Regions.ABSENT ? absences.nextSetBit(floor) : found;
    if (number < floor || number > written || refused.get(number)) {
      throw new Violation(
          "%s shows %d where %d or a later write is due; refused: %s"
              .formatted(key, found, floor, refused));
    }
    return number;
  }
}
