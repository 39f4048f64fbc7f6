package io.steadytail.replica.partition;

import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Counts one shard's catch-ups and copies at each source. They pile up at a source that is held to
 * its floor, so sending new ones elsewhere evens out the time that sources need.
 */
public final class SourceLoad {

  private final Int2IntCounterMap pulls = new Int2IntCounterMap(0);

  /** The least busy of some nodes. Of equals, the first from {@code turn} on. */
  public int leastBusy(List<Integer> nodes, int turn) {
    int best = nodes.get(turn % nodes.size());
    for (int node : nodes) {
      best = pulls.get(node) < pulls.get(best) ? node : best;
    }
    return best;
  }

  public void began(int node) {
    pulls.incrementAndGet(node);
  }

  public void ended(int node) {
    pulls.decrementAndGet(node);
  }
}
