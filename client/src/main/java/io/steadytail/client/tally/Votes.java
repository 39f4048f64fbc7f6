package io.steadytail.client.tally;

import io.steadytail.core.Invariant;
import io.steadytail.protocol.quorum.Stamped;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest vote of each of three voters. A set of voters is a bit mask of their indexes. */
public final class Votes<V extends Stamped> {
  public static final int ALL_THREE = 0b111;

  private @Nullable V first;
  private @Nullable V second;
  private @Nullable V third;
  private int voted;
  private int quorum;

  public void put(int voter, V vote) {
    switch (voter) {
      case 0 -> first = vote;
      case 1 -> second = vote;
      case 2 -> third = vote;
      default -> Invariant.check(false, "a partition has three voters");
    }
    voted |= 1 << voter;
    quorum = largestThatCombines();
  }

  public void clear() {
    first = null;
    second = null;
    third = null;
    voted = 0;
    quorum = 0;
  }

  public @Nullable V of(int voter) {
    return voter == 0 ? first : voter == 1 ? second : third;
  }

  public int voted() {
    return voted;
  }

  /** The largest set of two or three voters whose votes all combine (R5 to R7), or zero. */
  public int quorum() {
    return quorum;
  }

  /** One vote of the quorum. */
  public V one() {
    Invariant.check(quorum != 0, "only a quorum's votes are used");
    return firstOf(quorum);
  }

  /** Another voter's. */
  public V other() {
    Invariant.check(quorum != 0, "only a quorum's votes are used");
    return lastOf(quorum);
  }

  /** The lowest era among the quorum's votes (R7). */
  public int lowestEra() {
    int era = Math.min(one().stamp().era(), other().stamp().era());
    return quorum == ALL_THREE ? Math.min(era, firstOf(0b010).stamp().era()) : era;
  }

  /** What two of the quorum's votes show of the last loss (R11). */
  public List<Long> losses() {
    return List.of(one().stamp().loss(), other().stamp().loss());
  }

  private V firstOf(int set) {
    return Objects.requireNonNull(of(Integer.numberOfTrailingZeros(set)));
  }

  private V lastOf(int set) {
    return Objects.requireNonNull(of(31 - Integer.numberOfLeadingZeros(set)));
  }

  private int largestThatCombines() {
    if (voted != ALL_THREE) {
      return Integer.bitCount(voted) == 2 && combine(voted) ? voted : 0;
    }
    if (combine(0b011)) {
      return combine(0b101) && combine(0b110) ? ALL_THREE : 0b011;
    }
    return combine(0b101) ? 0b101 : combine(0b110) ? 0b110 : 0;
  }

  private boolean combine(int pair) {
    return firstOf(pair).stamp().combinesWith(lastOf(pair).stamp());
  }
}
