package io.steadytail.client.quorum;

import io.steadytail.client.tail.Budget;
import io.steadytail.client.tail.Call.Kind;

/**
 * Limits the values that reads ask for only to save a round.
 *
 * <p>Slow disks finish a write far apart, so a third of all reads may then find replicas that
 * disagree. While disks are short, every request after a read's first is charged to one budget,
 * whatever its cause. Spare ones get what the others leave, and only from a cache.
 */
final class SpareValues {
  private final Budget budget;

  SpareValues(long now) {
    budget = Budget.forExtraValues(now);
  }

  void earn(long now) {
    budget.earn(now);
  }

  /** Hears of a request for a value that is not its read's first. */
  void charge(Seats seats, long now) {
    if (seats.route.disksAreShort(now)) {
      budget.trySpend(now);
    }
  }

  boolean areAllowed(Seats seats, long now) {
    return budget.hasSpare() || !seats.route.disksAreShort(now);
  }

  static Kind kind(Seats seats, long now) {
    return seats.route.disksAreShort(now) ? Kind.CACHED_VALUE : Kind.VALUE;
  }
}
