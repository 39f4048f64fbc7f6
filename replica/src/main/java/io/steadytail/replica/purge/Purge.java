package io.steadytail.replica.purge;

import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Removes a whole replica's tombstones and spent records, on {@link Proof} and never on age (R7,
 * C10). Eras advance only while a proof waits for them.
 *
 * <p>A sealed pair needs no word from the third, whose votes count for nothing until it has caught
 * up, and which then finds that it missed a purge (R8). That makes its disk known bad for a while.
 * So a pair readies a proof as the index fills, and uses it only when room is short.
 */
public final class Purge {
  private static final int ENTRIES_PER_SLICE = 256;
  private static final long ROOM_WAIT_NANOS = 100_000_000;
  private static final int HURRIED_ERAS_PER_INTERVAL = 10;

  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private final Map<Integer, Standing> lastPulled;
  private @Nullable Proof proof;

  /** The newest proof that is complete. */
  private @Nullable Proof ripe;

  private boolean purging;
  private int era;
  private long eraSinceNanos;

  /**
   * @param lastPulled what each peer showed when its log was last pulled to the head
   */
  public Purge(
      Partition partition, Map<Integer, Standing> lastShown, Map<Integer, Standing> lastPulled) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.lastShown = lastShown;
    this.lastPulled = lastPulled;
    this.eraSinceNanos = shard.now();
  }

  public void cancel() {
    proof = null;
    ripe = null;
  }

  public void tick() {
    if (era != state.eras().admission()) {
      era = state.eras().admission();
      eraSinceNanos = shard.now();
    }
    proof = proof != null && proof.stillHolds() ? proof : null;
    ripe = ripe != null && ripe.stillHolds() ? ripe : null;
    if (purging || partition.isSaving() || !partition.awaitsPurge()) {
      return;
    }
    List<Standing> peers = confirmations(lastShown);
    double pairPurgesAt = shard.settings().pairPurgesAt();
    if (state.isSealed()
        ? peers.size() == 1 && needsRoom(pairPurgesAt / 2)
        : peers.size() == 2 && ripe == null) {
      ripen(peers);
    }
    if (ripe != null && ripe.isRipe() && (!ripe.ofPair || needsRoom(pairPurgesAt))) {
      settle(ripe);
    } else if (ripe != null && !ripe.ofPair && peers.size() == 2 && !partition.isSaving()) {
      ripe.advance(peers, this::pulledInThisEpoch);
    }
    if (ripe != null && ripe.isKnownToAll()) {
      begin(ripe);
    }
  }

  private void ripen(List<Standing> peers) {
    if (proof == null) {
      proof = new Proof(partition, peers);
    }
    if (proof.floor > state.eras().floor()) {
      state.raiseFloor(proof.floor);
      partition.save();
      return;
    }
    proof.advance(peers, this::pulledInThisEpoch);
    if (proof.isRipe()) {
      ripe = proof;
      proof = null;
    } else if (proof.waitsForEra() && mayEndEra(peers)) {
      state.beginEra();
      partition.save();
    }
  }

  private boolean mayEndEra(List<Standing> peers) {
    return state.eras().clean() == era
        && peers.stream().allMatch(peer -> peer.eras().clean() == era)
        && shard.now() - eraSinceNanos >= leastEraNanos();
  }

  /** A short era is as safe as a long one, but a store that outlasts it may be refused (R7). */
  private long leastEraNanos() {
    if (!state.eras().hasSettledItsPurges()) {
      // After an upgrade, conditional writes of new keys wait for this purge.
      return 0;
    }
    long usual = shard.settings().eraInterval().toNanos();
    // A pair began its proof late, and what room is left may not last for two usual eras.
    boolean hurries =
        state.isSealed() && shard.store().indexShare() >= shard.settings().pairPurgesAt();
    return hurries ? usual / HURRIED_ERAS_PER_INTERVAL : usual;
  }

  /** For a pair. Nothing is gained by waiting for a third that is removed. */
  private boolean needsRoom(double indexShare) {
    return shard.peers().isRemoved(state.fence().out()) || shard.store().indexShare() >= indexShare;
  }

  private List<Standing> pulledInThisEpoch() {
    return confirmations(lastPulled).stream()
        .filter(peer -> peer.placement().equals(state.placement()))
        .toList();
  }

  /** What whole peers have shown under our own fence (R5), outside any move. */
  private List<Standing> confirmations(Map<Integer, Standing> standings) {
    List<Standing> peers = new ArrayList<>();
    for (int node : partition.sources()) {
      Standing shown = standings.get(node);
      if (state.placement().phase() == Placement.Phase.STABLE
          && shown != null
          && shown.whole()
          && shown.sealed() == state.isSealed()
          && shown.fence().equals(state.fence())
          && shard.store().replication().hasReached(shown.cursor().position())) {
        peers.add(shown);
      }
    }
    return peers;
  }

  private void settle(Proof made) {
    state.settlePurge(made.purgeEra(), made.floor);
    partition.save();
    made.onSettled();
  }

  /** The floor and the purge's era are saved before anything is forgotten (R8). */
  private void begin(Proof made) {
    purging = true;
    state.forgetUpTo(made.floor);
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
              boolean holds = made.equals(ripe) && made.stillHolds();
              int room = shard.store().replication().roomToPurge(ENTRIES_PER_SLICE);
              if (holds && room == 0) {
                // A new proof would take eras, and find the disk as full.
                shard.loop().schedule(ROOM_WAIT_NANOS, () -> purgeSlice(made));
              } else if (holds && (purgeRecords(made, room) || purgeTombstones(made, room))) {
                purgeSlice(made);
              } else {
                purging = false;
                ripe = null;
              }
            });
  }

  private boolean purgeRecords(Proof made, int limit) {
    Replication replication = shard.store().replication();
    int purged =
        replication.purge(
            partition.records.id, made.sequence, limit, record -> !HeldRecords.isOpen(record));
    shard.counters().add(Event.RECORDS_PURGED, purged);
    return purged > 0;
  }

  /** Without its tombstone, a record would look like a proposal that is yet to be committed. */
  private boolean purgeTombstones(Proof made, int limit) {
    Replication replication = shard.store().replication();
    int purged =
        replication.purgeTombstones(
            partition.id,
            made.sequence,
            limit,
            tombstone -> partition.records.newestRank(tombstone.key()).equals(Version.ABSENT));
    shard.counters().add(Event.TOMBSTONES_PURGED, purged);
    return purged > 0;
  }
}
