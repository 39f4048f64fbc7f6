package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps background reads within what clients leave of the disk's learned limits. Thread-safe, and
 * takes no lock, since every read of every shard is counted here as it is submitted.
 *
 * <p>Each limit is a model of a somewhat slower disk, which does all the node's reads in turn. A
 * background read starts only while that model is idle. So a burst of clients holds it back at
 * once, and a slice's size and estimate don't matter. See journal/read-limit.md.
 */
final class ReadLimit {
  /** How fast the model is beside the disk. The rest is for clients' bursts. */
  private static final double FILL = 0.93;

  /** Idle time is saved for this long, so that a late timer loses none. */
  private static final long SAVINGS_NANOS = 2_000_000;

  /** A cap forgets a burst after about this long, and so does the model. */
  private static final long MEMORY_NANOS = 100_000_000;

  private final Shares ops = new Shares();
  private final Shares bytes = new Shares();

  /**
   * @param limit in a second, or {@link Buckets#UNLIMITED}
   * @param urgency compaction's. That of a copy counts for nothing, since it would take the very
   *     reads that clients need while the copy is missing
   */
  void set(Resource resource, double limit, double urgency) {
    Shares shares = resource == Resource.READ_OPS ? ops : bytes;
    double nanosEach = limit < Buckets.UNLIMITED ? 1e9 / limit : 0;
    shares.all.nanosEach = nanosEach / FILL;
    shares.compaction.nanosEach = nanosEach / DeviceModel.owedShare(urgency);
    shares.others.nanosEach = nanosEach / DeviceModel.owedShare(0);
  }

  void submitted(Work work, long length, long nowNanos) {
    ops.take(work, 1, nowNanos);
    bytes.take(work, length, nowNanos);
  }

  /** Zero if a background read may start now. */
  long waitNanos(Work work, long nowNanos) {
    return Math.max(ops.waitNanos(work, nowNanos), bytes.waitNanos(work, nowNanos));
  }

  /** Work gets the greater of what clients leave and the share that it is owed, not their sum. */
  private static final class Shares {
    final Model all = new Model();
    final Model compaction = new Model();
    final Model others = new Model();

    void take(Work work, long amount, long nowNanos) {
      all.take(amount, nowNanos);
      if (work != Work.FOREGROUND) {
        owedTo(work).take(amount, nowNanos);
      }
    }

    long waitNanos(Work work, long nowNanos) {
      return Math.min(all.waitNanos(nowNanos), owedTo(work).waitNanos(nowNanos));
    }

    private Model owedTo(Work work) {
      return work == Work.COMPACTION ? compaction : others;
    }
  }

  private static final class Model {
    private final AtomicLong idleAtNanos = new AtomicLong(Long.MIN_VALUE);

    /** Zero while no limit is known, and then the shards share no write. */
    volatile double nanosEach;

    void take(long amount, long nowNanos) {
      long nanos = (long) (amount * nanosEach);
      if (nanos > 0) {
        idleAtNanos.updateAndGet(
            idleAt ->
                Math.clamp(idleAt, nowNanos - SAVINGS_NANOS, nowNanos + MEMORY_NANOS) + nanos);
      }
    }

    long waitNanos(long nowNanos) {
      return nanosEach == 0 ? 0 : Math.max(idleAtNanos.get(), nowNanos) - nowNanos;
    }
  }
}
