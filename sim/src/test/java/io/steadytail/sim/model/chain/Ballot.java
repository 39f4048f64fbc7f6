package io.steadytail.sim.model.chain;

import java.util.Comparator;

/** The fence stands for the epoch too. */
record Ballot(long fence, long number, int home) {
  static final Ballot NONE = new Ballot(0, 0, -1);

  private static final Comparator<Ballot> ORDER =
      Comparator.comparingLong(Ballot::fence)
          .thenComparingLong(Ballot::number)
          .thenComparingInt(Ballot::home);

  boolean exceeds(Ballot other) {
    return ORDER.compare(this, other) > 0;
  }
}
