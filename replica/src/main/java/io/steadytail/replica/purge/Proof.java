package io.steadytail.replica.purge;

import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.function.Supplier;

/**
 * The case for one purge, made step by step from what peers show under one epoch and fence. It
 * costs no message: a peer's cursor into our history says that it holds all of ours up to there.
 *
 * <p>Once it is ripe its floor is <i>settled</i> (C9): no write at or below the floor is in flight,
 * and every replica has those that any has. So a conditional write that finds a key absent can rank
 * just above the floor.
 *
 * <p>The tombstones go only once all know that, and hold what was written before they did. So
 * whatever a member lacks later on is above the floor, and is never taken for a purged key (R11).
 */
final class Proof {
  private enum Stage {
    /** All raise their floor, so that later writes outrank it. */
    FLOOR,
    /** All enter the era that refuses stores from before that (R7). */
    ERA,
    /** This replica pulls what the others had stored by then. */
    PULL,
    /** They pull from it in turn. */
    SPREAD,
    RIPE,
    /**
     * This replica pulls what the others had stored when they learned that the floor is settled.
     */
    PULL_AGAIN,
    SPREAD_AGAIN,
    KNOWN_TO_ALL
  }

  /** All who vote held our tombstones and records up to here. */
  final long sequence;

  /** At or above the counter of each of those tombstones. */
  final long floor;

  final boolean ofPair;

  private final Partition partition;
  private final Stamp stamp;
  private Stage stage = Stage.FLOOR;
  private int purgeEra;
  private long head;

  Proof(Partition partition, List<Standing> peers) {
    this.partition = partition;
    this.sequence = leastCursor(peers);
    long highest = partition.shard.store().size(partition.id).highestTombstoneCounter();
    // Zero would mean that nothing is settled.
    this.floor = Math.max(1, Math.max(highest, partition.floor()));
    this.ofPair = partition.state.isSealed();
    this.stamp = partition.stamp();
  }

  /** A pair's proof ends with its seal, as soon as the third reserves a term. */
  boolean stillHolds() {
    Stamp now = partition.stamp();
    return partition.isWhole()
        && partition.state.isSealed() == ofPair
        && now.epoch() == stamp.epoch()
        && now.fence() == stamp.fence();
  }

  int purgeEra() {
    return purgeEra;
  }

  boolean waitsForEra() {
    return stage == Stage.ERA;
  }

  boolean isRipe() {
    return stage == Stage.RIPE;
  }

  /** Call it once the floor is saved as settled. Each of a pair holds every write as it is. */
  void onSettled() {
    stage = ofPair ? Stage.KNOWN_TO_ALL : Stage.PULL_AGAIN;
  }

  boolean isKnownToAll() {
    return stage == Stage.KNOWN_TO_ALL;
  }

  /**
   * Takes every step that is due. This replica's state must be saved.
   *
   * @param peers what all the others who vote last showed
   * @param pulled what they showed at the head of their logs, as far as it has pulled them
   */
  void advance(List<Standing> peers, Supplier<List<Standing>> pulled) {
    Eras own = partition.state.eras();
    if (stage == Stage.FLOOR && peers.stream().allMatch(peer -> peer.eras().floor() >= floor)) {
      // Peers' eras are inherited on first contact, so ours is the highest.
      purgeEra = own.admission() + 2;
      stage = Stage.ERA;
    }
    if (stage == Stage.ERA && own.clean() >= purgeEra && peers.stream().allMatch(this::isInEra)) {
      stage = Stage.PULL;
    }
    if (stage == Stage.PULL
        && pulled.get().stream().filter(this::isInEra).count() == peers.size()) {
      head = partition.shard.store().replication().head().sequence();
      stage = Stage.SPREAD;
    }
    if (stage == Stage.SPREAD && leastCursor(peers) >= head) {
      stage = Stage.RIPE;
    }
    if (stage == Stage.PULL_AGAIN
        && pulled.get().stream().filter(peer -> peer.eras().settled() >= floor).count()
            == peers.size()) {
      head = partition.shard.store().replication().head().sequence();
      stage = Stage.SPREAD_AGAIN;
    }
    if (stage == Stage.SPREAD_AGAIN && leastCursor(peers) >= head) {
      stage = Stage.KNOWN_TO_ALL;
    }
  }

  private boolean isInEra(Standing peer) {
    return peer.eras().clean() >= purgeEra;
  }

  private static long leastCursor(List<Standing> peers) {
    return peers.stream().mapToLong(peer -> peer.cursor().position().sequence()).min().orElse(0);
  }
}
