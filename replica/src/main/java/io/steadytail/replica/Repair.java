package io.steadytail.replica;

import io.steadytail.core.pace.Work;
import io.steadytail.replica.peer.Cursor;
import java.util.List;
import java.util.Map;

/** Keeps a whole replica up to date, by pulling from each peer every few seconds. */
final class Repair {
  private static final int ROUNDS_BETWEEN_SAVES = 4;

  private final Partition partition;
  private final ShardContext shard;
  private final Seal seal;
  private long dueNanos;
  private long rescanDueNanos;
  private int life;
  private boolean busy;
  private boolean rescanning;
  private int rounds;
  private Map<Integer, Cursor> savedCursors = Map.of();

  Repair(Partition partition, Seal seal) {
    this.partition = partition;
    this.shard = partition.shard;
    this.seal = seal;
    this.dueNanos = shard.now() + jittered(shard.settings().repairInterval().toNanos());
    this.rescanDueNanos = shard.now() + jittered(shard.settings().rescanInterval().toNanos());
  }

  void tick() {
    if (busy || (shard.now() - dueNanos < 0 && !seal.awaitsPull())) {
      return;
    }
    busy = true;
    rescanning = shard.now() - rescanDueNanos >= 0;
    if (rescanning) {
      // Comparing every version again finds whatever a bug may have hidden behind a cursor.
      rescanDueNanos = shard.now() + jittered(shard.settings().rescanInterval().toNanos());
    }
    int mine = life;
    shard.repairTurns().take(release -> pullFrom(partition.sources(), mine, release));
  }

  void cancel() {
    life++;
  }

  private void pullFrom(List<Integer> sources, int mine, Runnable release) {
    if (sources.isEmpty() && rescanning) {
      rescanning = false;
      pullFrom(partition.sources(), mine, release);
      return;
    }
    if (sources.isEmpty() || mine != life) {
      release.run();
      endRound();
      return;
    }
    int source = sources.getFirst();
    Pull pull =
        new Pull(
            partition,
            source,
            Work.REPAIR,
            null,
            false,
            () -> mine == life,
            last -> {
              if (last != null && mine == life && !rescanning) {
                seal.onPulled(source, last);
              }
              pullFrom(sources.subList(1, sources.size()), mine, release);
            });
    if (rescanning) {
      pull.rescan();
    } else {
      pull.start();
    }
  }

  private void endRound() {
    busy = false;
    dueNanos = shard.now() + jittered(shard.settings().repairInterval().toNanos());
    Map<Integer, Cursor> cursors = partition.state.cursors;
    if (rounds++ % ROUNDS_BETWEEN_SAVES == 0 && !cursors.equals(savedCursors)) {
      savedCursors = Map.copyOf(cursors);
      partition.saveCursors();
    }
  }

  /** Spreads the partitions' rounds evenly over time. */
  private long jittered(long nanos) {
    return nanos / 2 + shard.loop().random().nextLong(nanos);
  }
}
