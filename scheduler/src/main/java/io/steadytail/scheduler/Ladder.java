package io.steadytail.scheduler;

/**
 * The node's place in the overload order.
 *
 * <p>Invariant: but for a full queue, it moves one step a window at most. So by the time it refuses
 * a request, background work has been at its floor for two windows and hedges have been dropped for
 * one, on every shard.
 */
final class Ladder {
  private static final int CALM_WINDOWS_PER_STEP = 3;

  private Shedding step = Shedding.NOTHING;
  private int calmWindows;

  Shedding step() {
    return step;
  }

  /** A full queue can't wait for the steps, so it takes the first two together. */
  void jumpToHedges() {
    calmWindows = 0;
    step = step.includes(Shedding.HEDGES) ? step : Shedding.HEDGES;
  }

  void moveToward(Shedding needed) {
    if (needed.includes(step)) {
      calmWindows = 0;
      step = needed == step ? step : Shedding.values()[step.ordinal() + 1];
    } else if (++calmWindows >= CALM_WINDOWS_PER_STEP) {
      calmWindows = 0;
      step = Shedding.values()[step.ordinal() - 1];
    }
  }
}
