package io.steadytail.scheduler.model;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimWorld;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** Half of a {@link ModelNode}: open-loop requests, group commit, cleaning and catch-up. */
final class ModelShard {
  private static final int VALUE_BYTES = 1_060;
  private static final int READ_BYTES = 4_096;
  private static final int CLEANED_BYTES = 128 << 10;
  private static final int SLICES_AT_ONCE = 2;
  private static final long REFUSAL_CPU_NANOS = 2_000;
  private static final long DEADLINE_NANOS = 1_000_000_000;
  private static final long COMMIT_INTERVAL_NANOS = 500_000;
  private static final MemorySegment BYTES = MemorySegment.ofArray(new byte[8 << 20]);

  private final ModelNode node;
  private final SimWorld world;
  private final Core core;
  private final Pacer pacer;
  private DiskFile file;
  private int uncommitted;
  private boolean committing;
  private int cleaning;
  private int repairing;

  ModelShard(ModelNode node, SimWorld world, Device device) {
    this.node = node;
    this.world = world;
    core = new Core(world);
    pacer = node.scheduler.pacer(core);
    node.scheduler.metered(core, new ModelDisk(core, device)).open("log", then(f -> file = f));
  }

  void start() {
    arrive(() -> node.readsPerSecond, this::read);
    arrive(() -> node.writesPerSecond, this::write);
    lookForWork();
  }

  void loseCore(long nanos) {
    core.execute(() -> core.spend(nanos));
  }

  private void arrive(DoubleSupplier perSecond, Consumer<Long> request) {
    double rate = perSecond.getAsDouble() / 2;
    world.schedule(
        (long) (1e9 * world.random().nextExponential() / Math.max(1, rate)),
        () -> {
          long sentNanos = world.nowNanos();
          if (rate > 0) {
            core.execute(() -> request.accept(sentNanos));
          }
          arrive(perSecond, request);
        });
  }

  private void read(long sentNanos) {
    boolean hedge = core.random().nextDouble() < node.hedgeShareOfReads;
    boolean fromDisk = core.random().nextDouble() < node.diskShareOfReads;
    core.spend(REFUSAL_CPU_NANOS);
    if (!pacer.admitRead(hedge, fromDisk)) {
      node.readsRefused += hedge ? 0 : 1;
      if (!hedge) {
        node.readMicros.recordValue(DEADLINE_NANOS / 1000);
      }
      return;
    }
    core.spend(node.readCpuNanos);
    node.hedgesServed += hedge ? 1 : 0;
    Runnable answer =
        () -> {
          long nanos = core.nowNanos() - sentNanos;
          node.readMicros.recordValue(nanos / 1000);
          node.readsServed += !hedge && nanos < DEADLINE_NANOS ? 1 : 0;
        };
    if (fromDisk) {
      file.read(0, BYTES.asSlice(0, READ_BYTES), Work.FOREGROUND, then(n -> answer.run()));
    } else {
      answer.run();
    }
  }

  private void write(long sentNanos) {
    core.spend(REFUSAL_CPU_NANOS);
    if (!pacer.admitWrite()) {
      node.writesRefused++;
      return;
    }
    core.spend(node.writeCpuNanos);
    node.writesServed += core.nowNanos() - sentNanos < DEADLINE_NANOS ? 1 : 0;
    node.debtBytes += VALUE_BYTES;
    uncommitted++;
    commit();
  }

  private void commit() {
    if (committing || uncommitted == 0) {
      return;
    }
    committing = true;
    int values = Math.min(uncommitted, 256);
    uncommitted -= values;
    long bytes = Math.ceilDiv(values * VALUE_BYTES, READ_BYTES) * (long) READ_BYTES;
    long nextNanos = core.nowNanos() + COMMIT_INTERVAL_NANOS;
    Runnable next =
        () -> {
          committing = false;
          commit();
        };
    file.write(
        0,
        BYTES.asSlice(0, bytes),
        true,
        Work.FOREGROUND,
        then(ok -> core.schedule(Math.max(0, nextNanos - core.nowNanos()), next)));
  }

  private void lookForWork() {
    pacer.reportDebt(Work.COMPACTION, node.debtBytes / node.debtLimitBytes);
    boolean behind = node.valuesToServe > 0 || node.valuesToStore > 0;
    pacer.reportDebt(Work.REPAIR, behind ? node.repairUrgency : 0);
    clean();
    repair();
    core.schedule(10_000_000, this::lookForWork);
  }

  private void clean() {
    while (cleaning < SLICES_AT_ONCE && node.debtBytes >= CLEANED_BYTES) {
      cleaning++;
      node.debtBytes -= CLEANED_BYTES;
      Completion<Boolean> written =
          then(
              ok -> {
                cleaning--;
                clean();
              });
      Completion<Integer> read =
          then(
              n -> {
                core.spend(100_000);
                file.write(0, BYTES.asSlice(0, CLEANED_BYTES), false, Work.COMPACTION, written);
              });
      pacer.submit(
          Work.COMPACTION,
          new Cost(1, 2L * CLEANED_BYTES, CLEANED_BYTES, 0),
          () -> file.read(0, BYTES.asSlice(0, 2L * CLEANED_BYTES), Work.COMPACTION, read));
    }
  }

  private void repair() {
    long bytes = (long) node.valuesPerSlice * VALUE_BYTES;
    Runnable next =
        () -> {
          repairing--;
          repair();
        };
    while (repairing < SLICES_AT_ONCE && node.valuesToServe + node.valuesToStore > 0) {
      repairing++;
      if (node.valuesToServe > 0) {
        node.valuesToServe = Math.max(0, node.valuesToServe - node.valuesPerSlice);
        int reads = (int) (node.declaredShareOfReads * node.valuesPerSlice);
        Cost cost = new Cost(reads, (long) reads * READ_BYTES, 0, bytes);
        pacer.submit(Work.REPAIR, cost, () -> serveValues(next));
      } else {
        node.valuesToStore = Math.max(0, node.valuesToStore - node.valuesPerSlice);
        pacer.submit(
            Work.REPAIR,
            new Cost(0, 0, bytes, bytes),
            () -> {
              core.spend(node.valuesPerSlice * node.storeCpuNanos);
              file.write(0, BYTES.asSlice(0, bytes), true, Work.REPAIR, then(ok -> next.run()));
            });
      }
    }
  }

  private void serveValues(Runnable done) {
    int[] left = {node.valuesPerSlice};
    Completion<Integer> read =
        then(
            n -> {
              if (--left[0] == 0) {
                done.run();
              }
            });
    for (int i = 0; i < node.valuesPerSlice; i++) {
      file.read(0, BYTES.asSlice(0, READ_BYTES), Work.REPAIR, read);
    }
  }

  private static <T> Completion<T> then(Consumer<T> next) {
    return new Completion<>() {
      @Override
      public void succeeded(T result) {
        next.accept(result);
      }

      @Override
      public void failed(IOException cause) {
        throw new AssertionError(cause);
      }
    };
  }
}
