package io.steadytail.scheduler.model;

import io.steadytail.testkit.SimWorld;
import java.util.ArrayDeque;

/**
 * A fast disk behind a block-I/O cgroup. Each direction gets an allowance every 100 ms, and may
 * save one more. Once it is spent, everything in that direction waits in order for the next.
 */
public final class KernelCap extends Device {
  private static final long SLICE_NANOS = 100_000_000;
  private static final double MEDIUM_BYTES_PER_NANO = 1.5;

  private record Waiting(long bytes, Runnable done) {}

  private final Gate reads = new Gate(false);
  private final Gate writes = new Gate(true);

  public KernelCap(SimWorld world, double bytesPerSecond, double opsPerSecond) {
    super(world, bytesPerSecond, opsPerSecond);
    nextSlice();
  }

  @Override
  void start(boolean write, long bytes, Runnable done) {
    Gate gate = write ? writes : reads;
    gate.queue.add(new Waiting(bytes, done));
    gate.drain();
  }

  private void nextSlice() {
    reads.refill();
    writes.refill();
    world.schedule(SLICE_NANOS, this::nextSlice);
  }

  private final class Gate {
    private final boolean write;
    private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
    private double bytesLeft;
    private double opsLeft;

    Gate(boolean write) {
      this.write = write;
    }

    void refill() {
      bytesLeft = Math.min(bytesLeft, bytesPerSecond / 10) + bytesPerSecond / 10;
      opsLeft = Math.min(opsLeft, opsPerSecond / 10) + opsPerSecond / 10;
      drain();
    }

    void drain() {
      while (!queue.isEmpty() && bytesLeft > 0 && opsLeft > 0) {
        Waiting next = queue.remove();
        bytesLeft -= next.bytes;
        opsLeft--;
        complete(write, (long) (next.bytes / MEDIUM_BYTES_PER_NANO), next.done);
      }
    }
  }
}
