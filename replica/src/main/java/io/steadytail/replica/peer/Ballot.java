package io.steadytail.replica.peer;

import io.steadytail.core.Version;
import java.util.Comparator;

/**
 * Names and ranks one round of a conditional write (C5).
 *
 * <p>The fence ranks before the epoch, since a forked map can make an epoch fall.
 *
 * @param number its remainder by three is the proposer's place among the members
 */
public record Ballot(long fenceRank, int epoch, long number) implements Comparable<Ballot> {
  private static final int STAGE_BITS = 2;
  private static final Comparator<Ballot> ORDER =
      Comparator.comparingLong(Ballot::fenceRank)
          .thenComparingInt(Ballot::epoch)
          .thenComparingLong(Ballot::number);

  /** The records of one ballot, in their order. A spent one's item has been reached (C7). */
  public enum Stage {
    PIN,
    SPENT_PIN,
    PROPOSAL,
    SPENT_PROPOSAL;

    private static final Stage[] ALL = values();

    public static Stage of(Version rank) {
      return ALL[(int) (rank.step() & ((1 << STAGE_BITS) - 1))];
    }

    public boolean isSpent() {
      return this == SPENT_PIN || this == SPENT_PROPOSAL;
    }

    public Stage spent() {
      return this == PIN || this == SPENT_PIN ? SPENT_PIN : SPENT_PROPOSAL;
    }
  }

  /** The ballot of a stored record. With no record, it is below all others. */
  public static Ballot of(Version rank) {
    return new Ballot(rank.counter(), (int) rank.writer(), rank.step() >>> STAGE_BITS);
  }

  /** The version that a record is stored under, so that the store keeps the higher of two. */
  public Version rank(Stage stage) {
    return new Version(fenceRank, epoch, number << STAGE_BITS | stage.ordinal());
  }

  public Ballot withNumber(long other) {
    return new Ballot(fenceRank, epoch, other);
  }

  public boolean isAtLeast(Ballot other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(Ballot other) {
    return ORDER.compare(this, other);
  }
}
