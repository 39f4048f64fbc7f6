package io.steadytail.scheduler.model;

import io.steadytail.core.Loop;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A loop on which work takes time, so that it lags when it is asked for too much. */
final class Core implements Loop {
  private final SimWorld world;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long spentNanos;
  private long busyNanos;
  private boolean running;

  Core(SimWorld world) {
    this.world = world;
    random = world.newRandom();
  }

  void spend(long nanos) {
    spentNanos += nanos;
    busyNanos += nanos;
  }

  @Override
  public long workedNanos() {
    return busyNanos;
  }

  @Override
  public long nowNanos() {
    return world.nowNanos() + spentNanos;
  }

  @Override
  public long wallMillis() {
    return world.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!running) {
      running = true;
      world.schedule(0, this::runNext);
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    boolean[] cancelled = {false};
    Runnable unlessCancelled =
        () -> {
          if (!cancelled[0]) {
            task.run();
          }
        };
    world.schedule(spentNanos + delayNanos, () -> execute(unlessCancelled));
    return () -> cancelled[0] = true;
  }

  private void runNext() {
    while (spentNanos == 0 && !tasks.isEmpty()) {
      tasks.remove().run();
    }
    running = spentNanos > 0;
    if (running) {
      world.schedule(spentNanos, this::runNext);
      spentNanos = 0;
    }
  }
}
