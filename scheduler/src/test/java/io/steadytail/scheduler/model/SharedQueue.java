package io.steadytail.scheduler.model;

import io.steadytail.testkit.SimWorld;

/** A disk that serves reads and writes from one queue, so either delays the other. */
public final class SharedQueue extends Device {
  private long freeAtNanos;

  public SharedQueue(SimWorld world, double bytesPerSecond, double opsPerSecond) {
    super(world, bytesPerSecond, opsPerSecond);
  }

  @Override
  void start(boolean write, long bytes, Runnable done) {
    long serviceNanos = (long) (1e9 * Math.max(bytes / bytesPerSecond, 1 / opsPerSecond));
    freeAtNanos = Math.max(freeAtNanos, world.nowNanos()) + serviceNanos;
    complete(write, freeAtNanos - world.nowNanos(), done);
  }
}
