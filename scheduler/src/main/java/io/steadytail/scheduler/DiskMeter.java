package io.steadytail.scheduler;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.util.ArrayDeque;

/** Times and counts one shard's disk operations. */
final class DiskMeter {
  private final Loop loop;
  private final Controller controller;
  private final Tally tally;
  private final Runnable inUse;
  private final InFlight reads = new InFlight();
  private final InFlight writes = new InFlight();

  private final BackgroundReads background;
  private long foregroundWritesDone;

  DiskMeter(Loop loop, Controller controller, Tally tally, Runnable inUse) {
    this.loop = loop;
    this.controller = controller;
    this.tally = tally;
    this.inUse = inUse;
    background = new BackgroundReads(loop, controller);
  }

  int pieceBytes() {
    return controller.orders().pieceBytes();
  }

  /** Wraps the completion of an operation that starts now. */
  <T> Completion<T> timed(Direction direction, Work work, long bytes, Completion<T> done) {
    return start(new Operation<>(direction, work, bytes, 1, done));
  }

  /** The same for a foreground commit, which is two writes in a row. */
  <T> Completion<T> timedCommit(long bytes, Completion<T> done) {
    return start(new Operation<>(Direction.WRITE, Work.FOREGROUND, bytes, 2, done));
  }

  private <T> Completion<T> start(Operation<T> operation) {
    inUse.run();
    if (operation.direction == Direction.READ) {
      controller.readLimit.submitted(operation.work, operation.bytes, operation.startNanos);
    }
    of(operation.direction).started.add(operation);
    of(operation.direction).count++;
    return operation;
  }

  /** See {@link BackgroundReads}. */
  void whenReadFits(Work work, long bytes, Runnable start) {
    background.add(work, bytes, start);
  }

  boolean isBusy() {
    return reads.count + writes.count > 0;
  }

  /** How many are under way. */
  int foregroundReads() {
    return reads.count - background.underWay();
  }

  long foregroundWritesDone() {
    return foregroundWritesDone;
  }

  long oldestNanos(Direction direction) {
    return of(direction).oldestNanos(loop.nowNanos());
  }

  boolean isStalled(Direction direction) {
    return of(direction).count > 0
        && controller.orders().isStall(direction, oldestNanos(direction));
  }

  /** Whether an operation has been under way for longer than is harmless. */
  boolean isSlow(long nowNanos) {
    Orders orders = controller.orders();
    return orders.isSlow(Wait.DISK_READ, reads.oldestNanos(nowNanos))
        || orders.isSlow(Wait.DISK_WRITE, writes.oldestPartNanos(nowNanos));
  }

  void tick(long nowNanos, long lagNanos) {
    for (Direction direction : Direction.values()) {
      // A late loop also collects its completions late, which is not the disk's fault.
      long waitNanos = of(direction).oldestNanos(nowNanos) - 2 * lagNanos;
      if (controller.orders().isStall(direction, waitNanos)) {
        tally.stalled(direction, controller.orders().isBlocked(direction, waitNanos));
      }
    }
  }

  private InFlight of(Direction direction) {
    return direction == Direction.READ ? reads : writes;
  }

  /** Operations in the order of their starts. The first is unfinished; later ones may not be. */
  private static final class InFlight {
    final ArrayDeque<Operation<?>> started = new ArrayDeque<>();
    int count;

    long oldestNanos(long nowNanos) {
      return count == 0 ? 0 : nowNanos - started.element().startNanos;
    }

    long oldestPartNanos(long nowNanos) {
      return count == 0 ? 0 : started.element().nanosEach(nowNanos);
    }

    void finish(Operation<?> operation) {
      count--;
      // Operations finish nearly in order, so this looks at the first few.
      started.removeFirstOccurrence(operation);
    }
  }

  private final class Operation<T> implements Completion<T> {
    private final Direction direction;
    private final Work work;
    private final long bytes;
    private final int parts;
    private final Completion<T> done;
    private final long startNanos = loop.nowNanos();

    Operation(Direction direction, Work work, long bytes, int parts, Completion<T> done) {
      this.parts = parts;
      this.direction = direction;
      this.work = work;
      this.bytes = bytes;
      this.done = done;
    }

    @Override
    public void succeeded(T result) {
      long endNanos = finish();
      done.succeeded(result);
      if (work != Work.FOREGROUND) {
        tally.use(work, Resource.CPU_NANOS, loop.nowNanos() - endNanos);
      }
    }

    @Override
    public void failed(IOException cause) {
      finish();
      done.failed(cause);
    }

    long nanosEach(long nowNanos) {
      return (nowNanos - startNanos) / parts;
    }

    private long finish() {
      long nowNanos = loop.nowNanos();
      of(direction).finish(this);
      tally.use(work, direction.ops, parts);
      tally.use(work, direction.bytes, bytes);
      if (work == Work.FOREGROUND) {
        foregroundWritesDone += direction == Direction.WRITE ? parts : 0;
        long nanos = nanosEach(nowNanos);
        tally.waited(direction.wait, nanos, controller.orders().isSlow(direction.wait, nanos));
      } else if (direction == Direction.READ) {
        background.finished(bytes);
      }
      return nowNanos;
    }
  }
}
