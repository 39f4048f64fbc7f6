package io.steadytail.core;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * One thread, with its clocks and randomness. State that belongs to a loop is touched only there.
 *
 * <p>Nothing that runs on a loop blocks. Only {@link #execute} may be called from elsewhere.
 */
public interface Loop {
  /** See {@link #keepsUp}. */
  long KEEPS_UP_NANOS = 30_000_000;

  /** Monotonic time. Only differences mean anything. */
  long nowNanos();

  /** The same, but it also counts the time for which the machine was suspended. */
  default long bootNanos() {
    return nowNanos();
  }

  /** Unix time, which may be wrong or jump. Only expiry, leases and displays read it. */
  long wallMillis();

  /** Changes whenever the wall clock is set. It may cost a system call. */
  default long clockSettings() {
    return 0;
  }

  RandomGenerator random();

  /**
   * A random number from outside the process. Clones of a process get different ones, though their
   * {@link #random} is the same. It may cost a system call.
   */
  default long entropy() {
    // Its other methods may draw on a buffer or a generator in the heap.
    return ByteBuffer.wrap(SecureRandom.getSeed(Long.BYTES)).getLong();
  }

  /**
   * Runs a task later, in order. On the loop itself, that is after the input that is already at
   * hand, so one deferred task can serve a whole batch.
   */
  void execute(Runnable task);

  /**
   * Like {@link #execute}, for a task that answers the input at hand. It may overtake other tasks
   * and timers, so that its answers leave first. Call it on the loop.
   */
  default void afterInput(Runnable task) {
    execute(task);
  }

  /**
   * Runs a task that may compute for long: within this call, unless such tasks have had their share
   * of the turn. They then run later, in order, between other work. Call it on the loop.
   */
  default void compute(Runnable task) {
    task.run();
  }

  Timer schedule(long delayNanos, Runnable task);

  /**
   * Whether the input at hand has surely waited less than {@link #KEEPS_UP_NANOS} for this loop.
   * False if it can't tell.
   */
  default boolean keepsUp() {
    return false;
  }

  /** When it last looked for input. What has come since is still unseen. */
  default long inputReadNanos() {
    return nowNanos();
  }

  /** The CPU time that its thread has used, which costs a system call. Zero if it can't tell. */
  default long workedNanos() {
    return 0;
  }

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
