package io.steadytail.replica.chain;

import io.steadytail.core.Loop;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has rival homes of a slot take turns. The last winner knows the next position first, so it would
 * win for ever. A loser therefore tells its peers how long it has waited, and they hold their
 * offers for whoever has waited longest. It affects speed, and never an answer.
 */
final class Turns {
  private static final long LEAST_TURN_NANOS = 4_000_000;
  private static final int MOST_TURNS_PER_RETRY_INTERVAL = 4;

  private record Rival(long sinceNanos, Loop.Timer end) {}

  private final Partition partition;
  private final int slot;
  private final Runnable onFree;
  private final Map<Integer, Rival> rivals = new HashMap<>(2);
  private @Nullable Long sinceNanos;

  /** {@code onFree} runs whenever a rival's turn ends. */
  Turns(Partition partition, int slot, Runnable onFree) {
    this.partition = partition;
    this.slot = slot;
    this.onFree = onFree;
  }

  /** A rival has spoilt this home's draft or offer, which would take about so long again. */
  void onLost(long tryNanos) {
    long now = partition.shard.now();
    sinceNanos = sinceNanos == null ? now : sinceNanos;
    var ask = new ChainMessage.AskTurn(slot, now - sinceNanos, tryNanos);
    partition.sources().forEach(node -> Calls.call(partition, node, ask, _ -> {}));
  }

  void onWon() {
    sinceNanos = null;
  }

  void hear(int node, ChainMessage.AskTurn ask) {
    long mostNanos =
        partition.shard.settings().retryInterval().toNanos() / MOST_TURNS_PER_RETRY_INTERVAL;
    // It may have to wait for the third home's turn first.
    long nanos = Math.min(mostNanos, Math.max(LEAST_TURN_NANOS, 3 * ask.tryNanos()));
    Loop.Timer end = partition.shard.loop().schedule(nanos, () -> endTurnOf(node));
    Rival earlier = rivals.put(node, new Rival(partition.shard.now() - ask.waitedNanos(), end));
    if (earlier != null) {
      earlier.end.cancel();
    }
  }

  /** It has decided an entry, or has had its time. */
  void endTurnOf(int node) {
    Rival rival = rivals.remove(node);
    if (rival != null) {
      rival.end.cancel();
      onFree.run();
    }
  }

  boolean hasRivals() {
    return !rivals.isEmpty();
  }

  boolean mustYield() {
    return rivals.values().stream()
        .anyMatch(rival -> sinceNanos == null || rival.sinceNanos - sinceNanos < 0);
  }
}
