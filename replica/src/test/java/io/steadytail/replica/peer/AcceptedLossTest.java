package io.steadytail.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.Position;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Which losses belong to one history. The numbers after a mark are the openings that it used. */
class AcceptedLossTest {
  private static final AcceptedLoss FIRST = after(AcceptedLoss.NONE, 10, 1, 2, 3);

  @Test
  void aLossIncludesThoseBeforeItThoughEveryStoreHasRestarted() {
    AcceptedLoss third = after(after(FIRST, 20, 4, 5, 6), 30, 7, 8, 9);

    assertThat(third.hasPartedFrom(FIRST)).isFalse();
    assertThat(FIRST.hasPartedFrom(third)).isFalse();
    assertThat(third.hasPartedFrom(AcceptedLoss.NONE)).isFalse();
  }

  @Test
  void twoLossesAfterOneHavePartedWhateverTheirMarks() {
    for (long mark : new long[] {15, 20, 25}) {
      // Store 3 ran on into the history that was given up.
      AcceptedLoss givenUp = after(FIRST, 20, 3, 4, 5);
      AcceptedLoss restored = after(FIRST, mark, 6, 7, 8);

      assertThat(givenUp.hasPartedFrom(restored)).isTrue();
      assertThat(restored.hasPartedFrom(givenUp)).isTrue();
      assertThat(restored.namedAt(0, true).nameOrMark())
          .isNotEqualTo(givenUp.namedAt(0, true).nameOrMark());
    }
  }

  @Test
  void membersThatRecordOneLossAtOnceSettleOnOneName() {
    AcceptedLoss one = after(FIRST, 20, 4, 5, 6).namedAt(1L << 40, true);
    AcceptedLoss other = after(FIRST, 20, 6, 7, 8).namedAt(1L << 41, true);

    assertThat(one.hasPartedFrom(other)).isFalse();
    assertThat(one.orLater(other)).isEqualTo(other.orLater(one));
    assertThat(after(one, 30, 9).hasPartedFrom(other)).isFalse();
  }

  @Test
  void aLossWithoutANameIsKnownByItsMarkAsInOlderCursors() {
    assertThat(FIRST.nameOrMark()).isEqualTo(FIRST.mark());
    assertThat(FIRST.namedAt(1L << 40, false).nameOrMark()).isEqualTo(FIRST.mark());
  }

  @Test
  void aLossThatTheMapCountsLaterLeapsFurtherWhateverTheTokens() {
    long first = AcceptedLoss.markOf(1, -1);
    long second = AcceptedLoss.markOf(2, 0);

    assertThat(second).isGreaterThan(first);
    assertThat(AcceptedLoss.leastBidAfter(second)).isGreaterThan(AcceptedLoss.leastBidAfter(first));
  }

  @Test
  void aWatchTellsTwoLossesWithOneMarkApart() {
    assertThat(after(FIRST, 20, 4, 5).digest()).isNotEqualTo(after(FIRST, 20, 6, 7).digest());
  }

  private static AcceptedLoss after(AcceptedLoss known, long mark, long... openings) {
    return known.next(mark, Arrays.stream(openings).mapToObj(id -> new Position(id, 1)).toList());
  }
}
