package io.steadytail.testkit;

import io.steadytail.core.Loop;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time and one queue of events, run on the caller's thread. A seed fixes everything.
 *
 * <p>Events that are due at the same time run in the order in which they were added. Whatever an
 * event throws comes out of the method that ran it.
 */
public final class SimWorld {
  /** What every right wall clock shows at the start. */
  public static final long START_WALL_MILLIS = 1_800_000_000_000L;

  private static final int MAX_EVENTS_AT_ONE_INSTANT = 5_000_000;

  private final SplittableRandom random;
  final SplittableRandom entropy;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long added;
  private long eventsRun;
  private int eventsAtThisInstant;
  private long digest;

  public SimWorld(long seed) {
    random = new SplittableRandom(seed);
    entropy = new SplittableRandom(~seed);
  }

  public SimLoop newLoop() {
    return new SimLoop(this, random.split());
  }

  /** All such loops draw the same random numbers, as the clones of a process would. */
  public SimLoop newClonedLoop() {
    return new SimLoop(this, new SplittableRandom(0));
  }

  public RandomGenerator random() {
    return random;
  }

  /** A stream of its own, so that one part's draws don't shift another's. */
  public RandomGenerator newRandom() {
    return random.split();
  }

  public long nowNanos() {
    return nowNanos;
  }

  /** The right Unix time. */
  public long wallMillis() {
    return START_WALL_MILLIS + nowNanos / 1_000_000;
  }

  /** Runs a task that belongs to no loop, so that nothing pauses or kills it. */
  public Loop.Timer schedule(long delayNanos, Runnable task) {
    return add(delayNanos, null, task);
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds, which is asked after every event, and says whether it did. */
  public boolean runUntil(BooleanSupplier done, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!done.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.dueNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      step();
    }
    return true;
  }

  /** Like {@link #runUntil}, but fails if a virtual minute is not enough. */
  public void await(BooleanSupplier done) {
    if (!runUntil(done, Duration.ofMinutes(1))) {
      throw new AssertionError("the condition did not come true within a virtual minute");
    }
  }

  /** Runs the next event, however far off, and says whether there was one. */
  public boolean step() {
    Event event = events.poll();
    if (event == null) {
      return false;
    }
    if (event.task == null) {
      return true;
    }
    eventsAtThisInstant = event.dueNanos == nowNanos ? eventsAtThisInstant + 1 : 0;
    if (eventsAtThisInstant > MAX_EVENTS_AT_ONE_INSTANT) {
      throw new AssertionError("a loop spins without letting time pass");
    }
    nowNanos = event.dueNanos;
    eventsRun++;
    digest = digest * 0x9E3779B97F4A7C15L + nowNanos + event.order;
    if (event.loop == null) {
      event.run();
    } else {
      event.loop.offer(event);
    }
    return true;
  }

  public long eventsRun() {
    return eventsRun;
  }

  /** A hash of when every event so far ran. Two runs of one seed have the same. */
  public long digest() {
    return digest;
  }

  Event add(long delayNanos, @Nullable SimLoop loop, Runnable task) {
    long dueNanos = nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
    Event event = new Event(dueNanos, added++, loop, task);
    events.add(event);
    return event;
  }

  static final class Event implements Loop.Timer, Comparable<Event> {
    private final long dueNanos;
    private final long order;
    private final @Nullable SimLoop loop;
    private @Nullable Runnable task;

    private Event(long dueNanos, long order, @Nullable SimLoop loop, Runnable task) {
      this.dueNanos = dueNanos;
      this.order = order;
      this.loop = loop;
      this.task = task;
    }

    void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(order, other.order);
    }
  }
}
