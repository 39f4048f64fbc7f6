package io.steadytail.replica.chain;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a failed change from creating a key after a flush has passed it (S15). A flush lists two
 * replicas, so it meets each entry's home or second. That one lists the key if it has a claim, and
 * otherwise takes no draft that was begun before it listed.
 *
 * <p>A listing is named by a random number, since a count would start again with the process.
 */
final class Flushes {
  private Map<Integer, Long> ofPeers = Map.of();
  private long own;
  private int count;

  long own() {
    return own;
  }

  /** It never changes. */
  Map<Integer, Long> ofPeers() {
    return ofPeers;
  }

  /** Rises whenever this replica's drafts become void. */
  int count() {
    return count;
  }

  void noteOwn(long name) {
    own = name;
    count++;
  }

  void hear(int node, long name) {
    if (ofPeers.getOrDefault(node, 0L) != name) {
      ofPeers = new HashMap<>(ofPeers);
      ofPeers.put(node, name);
      count++;
    }
  }
}
