package io.steadytail.scheduler.model;

import io.steadytail.testkit.SimWorld;

/** The timing of a disk, without its contents. */
public abstract class Device {
  public static final double MIB = 1 << 20;

  final SimWorld world;
  double bytesPerSecond;
  double opsPerSecond;
  private long frozenUntilNanos;

  Device(SimWorld world, double bytesPerSecond, double opsPerSecond) {
    this.world = world;
    setLimits(bytesPerSecond, opsPerSecond);
  }

  public final void setLimits(double bytesPerSecond, double opsPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.opsPerSecond = opsPerSecond;
  }

  /** Noise: nothing completes for a time, whatever the load. */
  public void freeze(long nanos) {
    frozenUntilNanos = world.nowNanos() + nanos;
  }

  abstract void start(boolean write, long bytes, Runnable done);

  /** Completes an operation after its queueing and the medium's own latency. */
  void complete(boolean write, long queuedNanos, Runnable done) {
    long mediumNanos =
        (write ? 250_000 : 100_000) + (long) (50e3 * world.random().nextExponential());
    world.schedule(
        queuedNanos + mediumNanos, () -> world.schedule(frozenUntilNanos - world.nowNanos(), done));
  }
}
