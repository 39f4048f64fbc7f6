package io.steadytail.replica;

import io.steadytail.core.pace.Debt.Kind;
import io.steadytail.engine.Store;
import io.steadytail.replica.catchup.Repair;
import io.steadytail.replica.partition.DebtBook;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.purge.ExpirySweep;
import io.steadytail.replica.purge.Purge;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Enters in the shard's {@link DebtBook} how far one whole replica's upkeep has fallen behind.
 *
 * <p>Work that waits for an absent member is held. It does not age meanwhile, so it is not overdue
 * at the moment when that member returns.
 */
final class Dues {
  private final Partition partition;
  private final Store store;
  private final DebtBook book;
  private final Map<Integer, Standing> lastShown;
  private final Repair repair;
  private final ExpirySweep expiry;
  private final Purge purge;
  private final Due round = new Due(Kind.REPAIR, this::keysSinceRound);
  private final Due sweep;
  private final Due step = new Due(Kind.PURGE, this::tombstones);
  private int rounds = -1;
  private long putsAtRound;
  private long roundEndedNanos;

  Dues(
      Partition partition,
      Map<Integer, Standing> lastShown,
      Repair repair,
      ExpirySweep expiry,
      Purge purge) {
    this.partition = partition;
    this.store = partition.shard.store();
    this.book = partition.shard.debtBook();
    this.lastShown = lastShown;
    this.repair = repair;
    this.expiry = expiry;
    this.purge = purge;
    this.sweep = new Due(Kind.EXPIRY, expiry::estimateKeysLeft);
  }

  void tick() {
    if (rounds != repair.rounds()) {
      rounds = repair.rounds();
      roundEndedNanos = partition.shard.now();
      putsAtRound = store.replication().puts(partition.id);
    }
    boolean allTakePart = takePart(partition.sources());
    if (allTakePart) {
      round.note(repair.isUnderWay(), roundEndedNanos);
    } else {
      round.hold(keysSinceRound());
    }
    if (!partition.shard.pacer().isCompactionHeld()) {
      sweep.note(expiry.hasKeysLeft(), expiry.dueSinceNanos());
    } else {
      sweep.hold(expiry.hasKeysLeft() ? expiry.estimateKeysLeft() : 0);
    }
    boolean awaitsWork = purge.awaitsWork() && !partition.shard.pacer().isCompactionHeld();
    if (allTakePart || (awaitsWork && takePart(partition.barrier.others()))) {
      step.note(awaitsWork, purge.steppedNanos());
    } else {
      step.hold(tombstones());
    }
  }

  /** A replica that is not whole catches up by other deadlines. */
  void clear() {
    rounds = -1;
    round.hold(0);
    sweep.hold(0);
    step.hold(0);
  }

  private boolean takePart(List<Integer> members) {
    for (int node : members) {
      Standing shown = lastShown.get(node);
      if (shown == null || !shown.whole() || !partition.reaches(node)) {
        return false;
      }
    }
    return !partition.isStarved();
  }

  /** A key that is written often is listed once. */
  private long keysSinceRound() {
    Store.PartitionSize size = store.size(partition.id);
    long puts = store.replication().puts(partition.id) - putsAtRound;
    return Math.clamp(puts, 0, size.values() + size.tombstones());
  }

  private long tombstones() {
    return store.size(partition.id).tombstones();
  }

  /** For how long one kind of work has been due, while it could be done. */
  private final class Due {
    private final Kind kind;
    private final LongSupplier size;
    private boolean wasUnderWay;
    private long sinceNanos;

    Due(Kind kind, LongSupplier size) {
      this.kind = kind;
      this.size = size;
    }

    /**
     * @param doneToNanos all that was due before then is done
     */
    void note(boolean isUnderWay, long doneToNanos) {
      long now = partition.shard.now();
      sinceNanos = isUnderWay && wasUnderWay ? sinceNanos : now;
      wasUnderWay = isUnderWay;
      long ageNanos = Math.clamp(now - doneToNanos, 0, now - sinceNanos);
      long overdue = book.isOverdue(kind, ageNanos) ? size.getAsLong() : 0;
      book.enter(kind, partition.id, overdue, ageNanos, 0);
    }

    void hold(long held) {
      wasUnderWay = false;
      book.enter(kind, partition.id, 0, 0, held);
    }
  }
}
