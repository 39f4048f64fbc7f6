package io.steadytail.replica;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Removes a whole replica's tombstones, on proof and never on age (R7).
 *
 * <p>The proof costs no message: a peer's cursor into our history says that it holds everything of
 * ours up to there. Two eras later, no store that began without seeing those tombstones is admitted
 * anywhere. Eras advance only while some tombstone waits for them.
 */
final class Purge {
  private static final int TOMBSTONES_PER_SLICE = 256;

  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private @Nullable Proof proof;
  private boolean purging;
  private int era;
  private long eraSinceNanos;

  /** All three held our tombstones up to a sequence number, under one epoch and fence. */
  private record Proof(long sequence, int purgeEra, Stamp stamp) {}

  Purge(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.lastShown = lastShown;
    this.eraSinceNanos = shard.now();
  }

  void cancel() {
    proof = null;
  }

  void tick() {
    if (era != state.eras.admission()) {
      era = state.eras.admission();
      eraSinceNanos = shard.now();
    }
    if (proof != null && !stillHolds(proof)) {
      proof = null;
    }
    if (purging || partition.isSaving() || shard.store().size(partition.id).tombstones() == 0) {
      return;
    }
    List<Standing> peers = confirmations();
    if (peers.size() < 2) {
      return;
    }
    int confirmedEra =
        Math.min(era, Math.min(peers.get(0).eras().clean(), peers.get(1).eras().clean()));
    if (proof == null) {
      proof = prove(peers.get(0), peers.get(1));
    } else if (confirmedEra >= proof.purgeEra()) {
      begin(proof);
    } else if (confirmedEra == era
        && shard.now() - eraSinceNanos >= shard.settings().eraInterval().toNanos()) {
      state.eras = state.eras.next();
      partition.save();
    }
  }

  /** What whole peers have shown under our own fence (R5), outside any move. */
  private List<Standing> confirmations() {
    List<Standing> peers = new ArrayList<>();
    for (int node : partition.sources()) {
      Standing shown = lastShown.get(node);
      if (state.placement.phase() == Placement.Phase.STABLE
          && shown != null
          && shown.whole()
          && shown.fence().equals(state.fence)
          && shard.store().hasReached(shown.cursor().position())) {
        peers.add(shown);
      }
    }
    return peers;
  }

  private Proof prove(Standing first, Standing second) {
    long sequence =
        Math.min(first.cursor().position().sequence(), second.cursor().position().sequence());
    int tag = Math.max(era, Math.max(first.eras().admission(), second.eras().admission()));
    return new Proof(sequence, tag + 2, partition.stamp());
  }

  private boolean stillHolds(Proof made) {
    Stamp now = partition.stamp();
    return partition.whole
        && now.epoch() == made.stamp().epoch()
        && now.fence() == made.stamp().fence();
  }

  /** The floor and the purge's era are saved before anything is forgotten (R8). */
  private void begin(Proof made) {
    purging = true;
    state.eras =
        state.eras.purging(
            made.purgeEra(), shard.store().size(partition.id).highestTombstoneCounter());
    partition.save();
    partition.whenSaved(() -> purgeSlice(made));
  }

  private void purgeSlice(Proof made) {
    shard
        .pacer()
        .submit(
            Work.COMPACTION,
            Cost.CPU_ONLY,
            () -> {
              Store store = shard.store();
              int purged =
                  made.equals(proof) && stillHolds(made)
                      ? store.purgeTombstones(partition.id, made.sequence(), TOMBSTONES_PER_SLICE)
                      : 0;
              shard.counters().add(Event.TOMBSTONES_PURGED, purged);
              if (purged > 0) {
                purgeSlice(made);
              } else {
                purging = false;
                proof = null;
              }
            });
  }
}
