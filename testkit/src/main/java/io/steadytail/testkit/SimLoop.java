package io.steadytail.testkit;

import io.steadytail.core.Loop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop of a {@link SimWorld}. It can be paused and killed, and its wall clock can be wrong. */
public final class SimLoop implements Loop {
  private final SimWorld world;
  private double busyShare;
  private final RandomGenerator random;
  private final ArrayDeque<SimWorld.Event> backlog = new ArrayDeque<>();
  private @Nullable ArrayDeque<Runnable> heldComputations;
  private long clockErrorMillis;
  private long clockSettings;
  private long leaptNanos;
  private long suspendedNanos;
  private @Nullable Suspension suspension;

  /** How long its timers have stood still in all. */
  private long sleptNanos;

  private boolean keepsUp;
  private boolean paused;
  private boolean alive = true;

  private record Suspension(long sinceNanos, boolean bootClockCounts) {}

  SimLoop(SimWorld world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  @Override
  public long nowNanos() {
    return (suspension == null ? world.nowNanos() : suspension.sinceNanos()) + leaptNanos;
  }

  @Override
  public long bootNanos() {
    return nowNanos() + suspendedNanos;
  }

  /** Tasks take no simulated time, so a test says what share of it the loop has worked. */
  public void seemBusy(double share) {
    busyShare = share;
  }

  @Override
  public long workedNanos() {
    return (long) (busyShare * world.nowNanos());
  }

  @Override
  public long wallMillis() {
    return world.wallMillis() + clockErrorMillis;
  }

  @Override
  public long clockSettings() {
    return clockSettings;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long entropy() {
    return world.entropy.nextLong();
  }

  @Override
  public void execute(Runnable task) {
    world.add(0, this, task);
  }

  @Override
  public void compute(Runnable task) {
    if (heldComputations == null) {
      task.run();
    } else {
      heldComputations.add(task);
    }
  }

  /** Long computations wait, as behind a flood of others, until the result is run. */
  public Runnable holdComputations() {
    var held = new ArrayDeque<Runnable>();
    heldComputations = held;
    return () -> {
      heldComputations = null;
      held.forEach(this::execute);
    };
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return new Alarm(delayNanos, task);
  }

  @Override
  public boolean keepsUp() {
    return keepsUp && backlog.isEmpty();
  }

  /** It can't tell otherwise, since a test may keep its queue in a filter of the network. */
  public void assumeNoQueue() {
    keepsUp = true;
  }

  /** Makes the wall clock jump to this far from the right time. */
  public void setClockErrorMillis(long errorMillis) {
    clockSettings += errorMillis == clockErrorMillis ? 0 : 1;
    clockErrorMillis = errorMillis;
  }

  /** Moves the monotonic clock ahead. Its timers stay as they are. */
  public void leap(long nanos) {
    leaptNanos += nanos;
  }

  /** Takes time out of the monotonic clock, but not out of the boot clock. */
  public void noteSuspended(long nanos) {
    leaptNanos -= nanos;
    suspendedNanos += nanos;
  }

  /** Holds back its tasks, timers and messages, as a stopped process would. Time goes on. */
  public void pause() {
    paused = true;
  }

  /** A pause in which the monotonic clock and the timers stand still, as when a machine sleeps. */
  public void suspend(boolean bootClockCounts) {
    pause();
    if (suspension == null) {
      suspension = new Suspension(world.nowNanos(), bootClockCounts);
    }
  }

  public void resume() {
    if (suspension != null) {
      long nanos = world.nowNanos() - suspension.sinceNanos();
      sleptNanos += nanos;
      leaptNanos -= nanos;
      suspendedNanos += suspension.bootClockCounts() ? nanos : 0;
      suspension = null;
    }
    paused = false;
    world.schedule(0, this::runBacklog);
  }

  /** Nothing runs on it again. Its peers find out when they next send, or by a reset. */
  public void kill() {
    alive = false;
    backlog.clear();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  void offer(SimWorld.Event event) {
    if (!alive) {
      return;
    }
    if (paused || !backlog.isEmpty()) {
      backlog.add(event);
    } else {
      event.run();
    }
  }

  private void runBacklog() {
    while (!paused && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  /** A timer that each suspension puts off. */
  private final class Alarm implements Timer {
    private final Runnable task;
    private long sleptBeforeNanos = sleptNanos;
    private long dueNanos;
    private Timer event;

    Alarm(long delayNanos, Runnable task) {
      this.task = task;
      dueNanos = world.nowNanos() + delayNanos;
      event = world.add(delayNanos, SimLoop.this, this::ring);
    }

    @Override
    public void cancel() {
      event.cancel();
    }

    private void ring() {
      if (sleptNanos == sleptBeforeNanos) {
        task.run();
      } else {
        dueNanos += sleptNanos - sleptBeforeNanos;
        sleptBeforeNanos = sleptNanos;
        event = world.add(Math.max(0, dueNanos - world.nowNanos()), SimLoop.this, this::ring);
      }
    }
  }
}
