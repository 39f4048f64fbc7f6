package io.steadytail.replica.partition;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The order in which partitions list what they missed.
 *
 * <p>Until its first vote, a partition has two voters. Unless those had sealed, each read that
 * finds them apart waits for a write-back. Nearly all such reads are of a few hot keys, and they
 * ask this replica first. So the partitions that are asked most go ahead.
 */
public final class ListingLine {
  /** A hot key's readers ask so often in a moment, and a usual partition's in some seconds. */
  private static final int ASKS_TO_HURRY = 64;

  private static final class Waiter {
    final Consumer<Runnable> job;
    int asks;

    Waiter(Consumer<Runnable> job) {
      this.job = job;
    }
  }

  private final Turns turns;
  private final Map<Integer, Waiter> waiters = new HashMap<>();

  ListingLine(Turns turns) {
    this.turns = turns;
  }

  /** See {@link Turns#take}, and for one that {@code goesOn}, {@link Turns#takeNext}. */
  public void join(int partition, boolean goesOn, Consumer<Runnable> job) {
    if (goesOn) {
      turns.takeNext(job);
      return;
    }
    var waiter =
        new Waiter(
            release -> {
              waiters.remove(partition);
              job.accept(release);
            });
    waiters.put(partition, waiter);
    turns.take(waiter.job);
  }

  /** Hears of a request that a partition could not vote on. */
  public void onAsked(int partition) {
    Waiter waiter = waiters.get(partition);
    if (waiter != null && ++waiter.asks == ASKS_TO_HURRY) {
      turns.hurry(waiter.job);
    }
  }

  boolean isBusy() {
    return turns.isBusy();
  }
}
