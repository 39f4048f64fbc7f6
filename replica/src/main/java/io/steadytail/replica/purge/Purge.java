package io.steadytail.replica.purge;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Replication;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Barrier;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PurgeMark;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.Standing;
import java.util.Map;

/**
 * Removes a replica's tombstones and spent records, on {@link Proof} and never on age (R7, C10).
 */
public final class Purge {
  private static final int ENTRIES_PER_SLICE = 256;
  private static final long ROOM_WAIT_NANOS = 100_000_000;

  private final Partition partition;
  private final ShardContext shard;
  private final Barrier barrier;
  private final Proof proof;
  private boolean purging;
  private long changesSeen;
  private Level levelSeen = Level.ZERO;
  private Level stableSeen = Level.ZERO;

  public Purge(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.shard = partition.shard;
    this.barrier = partition.barrier;
    this.proof = new Proof(partition, lastShown);
  }

  public void cancel() {
    proof.cancel();
  }

  /** Returns whether a pull from the members should begin now, and not wait for its round. */
  public boolean tick() {
    PurgeMark proven = purging || partition.isClosed() ? null : proof.advance();
    if (proven != null) {
      purging = true;
      purgeSlice(proven, partition.attempt());
    }
    return isUrgent() && passOnProgress();
  }

  /** Routine pulls do, unless room is short or the next start may come before them. */
  public boolean isUrgent() {
    return partition.awaitsPurge()
        && (barrier.ageNanos() < shard.settings().eraInterval().toNanos() || shard.isShortOfRoom());
  }

  private boolean passOnProgress() {
    Level level = Level.of(partition.state.eras());
    boolean hasProgress = changesSeen != barrier.changes() || !stableSeen.equals(barrier.stable());
    if (!hasProgress && level.equals(levelSeen)) {
      return false;
    }
    changesSeen = barrier.changes();
    stableSeen = barrier.stable();
    levelSeen = level;
    if (hasProgress && barrier.isOpen()) {
      partition.spreadNews();
    }
    return barrier.awaitsPull();
  }

  private void purgeSlice(PurgeMark mark, int attempt) {
    shard
        .pacer()
        .submit(
            Work.COMPACTION,
            Cost.CPU_ONLY,
            () -> {
              int room = shard.store().replication().roomToPurge(ENTRIES_PER_SLICE);
              if (attempt != partition.attempt()) {
                purging = false;
              } else if (room == 0) {
                shard.loop().schedule(ROOM_WAIT_NANOS, () -> purgeSlice(mark, attempt));
              } else if (purgeRecords(mark, room)
                  || (proof.takesTombstones(mark) && purgeTombstones(mark, room))) {
                purgeSlice(mark, attempt);
              } else {
                purging = false;
                proof.onPurged(mark);
              }
            });
  }

  private boolean purgeRecords(PurgeMark mark, int limit) {
    Replication replication = shard.store().replication();
    int purged =
        replication.purge(
            partition.records.id, mark.sequence(), limit, record -> !HeldRecords.isOpen(record));
    shard.counters().add(Event.RECORDS_PURGED, purged);
    return purged > 0;
  }

  private boolean purgeTombstones(PurgeMark mark, int limit) {
    Replication replication = shard.store().replication();
    int purged = replication.purgeTombstones(partition.id, mark.sequence(), limit, proof::mayGo);
    shard.counters().add(Event.TOMBSTONES_PURGED, purged);
    return purged > 0;
  }
}
