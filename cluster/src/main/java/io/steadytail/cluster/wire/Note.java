package io.steadytail.cluster.wire;

import java.util.NavigableSet;
import java.util.SortedMap;

/**
 * What a node tells the leader beyond being alive. Most nodes have nothing to tell.
 *
 * @param unfit it is starting, or about to stop, so no move should rely on it
 * @param behind partitions that are not whole there
 * @param done by partition, the epoch whose part it has done as the newcomer
 */
public record Note(
    int node, boolean unfit, NavigableSet<Integer> behind, SortedMap<Integer, Integer> done) {
  public boolean saysNothing() {
    return !unfit && behind.isEmpty() && done.isEmpty();
  }
}
