package io.steadytail.scheduler.model;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Debt;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.Scheduler;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.testkit.SimWorld;

/** A node of one shard, whose writes each leave a key to sweep. Its load is set by its fields. */
public final class SweptShard {
  public static final long MOST_KEYS = 100_000;

  private static final long MILLI = 1_000_000;
  private static final int KEYS_PER_SLICE = 32;
  private static final int SLICES_AT_ONCE = 64;

  public int writesPerMilli;
  public long sweepNanosPerKey = 5_000;

  /** Readers that each wait for their answers keep the loop busy for so long at a stretch. */
  public long readersNanos;

  /** The sweep gets nowhere, for a reason that the shard does not know. */
  public boolean isStuck;

  public long keys;
  public long writesRefused;
  public final Scheduler scheduler = new Scheduler(SchedulerSettings.defaults());

  private final Core core;
  private final Pacer pacer;
  private long writtenToNanos;
  private int slices;

  public SweptShard(SimWorld world) {
    core = new Core(world);
    pacer = scheduler.pacer(core);
    writtenToNanos = core.nowNanos();
    core.execute(this::serve);
  }

  private void serve() {
    for (; core.nowNanos() - writtenToNanos >= MILLI; writtenToNanos += MILLI) {
      for (int i = 0; i < writesPerMilli; i++) {
        boolean admitted = pacer.admitWrite() && !pacer.refusesForDebt();
        keys += admitted ? 1 : 0;
        writesRefused += admitted ? 0 : 1;
      }
    }
    pacer.owe(new Debt(Debt.Kind.EXPIRY, keys, 0, (double) keys / MOST_KEYS, 0, 0));
    sweep();
    core.spend(readersNanos);
    core.schedule(readersNanos > 0 ? 0 : MILLI, this::serve);
  }

  private void sweep() {
    while (!isStuck && slices < SLICES_AT_ONCE && keys >= (slices + 1L) * KEYS_PER_SLICE) {
      slices++;
      pacer.submit(
          Work.COMPACTION,
          new Cost(0, 0, 80L * KEYS_PER_SLICE, 0),
          () -> {
            core.spend(KEYS_PER_SLICE * sweepNanosPerKey);
            keys -= KEYS_PER_SLICE;
            slices--;
            sweep();
          });
    }
  }
}
