package io.steadytail.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProvenTimeTest {
  private static final long MILLI = 1_000_000;
  private static final long START = 1_000_000;

  private final WatchedClock own = new WatchedClock(Long.MAX_VALUE);
  private final ProvenTime time = new ProvenTime(own);

  /** Each bit says whose turn it is to be fast at one of the three readings. */
  @Test
  void noTimeIsProvenEarlyUnlessTheOwnClockIsRightOnlyBetweenItsReadings() {
    for (long errorMillis : new long[] {1, 8, 500, 86_400_000}) {
      for (int ownIsFast = 0; ownIsFast < 8; ownIsFast++) {
        var fresh = new ProvenTime(new WatchedClock(Long.MAX_VALUE));
        fresh.asked(START + ((ownIsFast & 1) != 0 ? errorMillis : 0), 0);
        fresh.answered(
            0,
            START + ((ownIsFast & 2) != 0 ? 0 : errorMillis),
            START + ((ownIsFast & 4) != 0 ? errorMillis : 0),
            MILLI / 2);
        assertThat(fresh.millis() > START).isEqualTo(ownIsFast == 0b101);
      }
    }
  }

  @Test
  void aJumpThatWasSeenDuringThePingProvesNothing() {
    time.asked(START + 5000, 0);
    own.record(START + 1, MILLI, MILLI);
    time.answered(0, START + 5001, START + 5002, 2 * MILLI);

    assertThat(time.millis()).isLessThan(START);
  }

  @Test
  void theAnswerToAnEarlierPingProvesNothing() {
    time.asked(START, 10 * MILLI);
    time.answered(0, START, START + 1, 11 * MILLI);

    assertThat(time.millis()).isLessThan(START);
    assertThat(time.awaitsAnswer()).isTrue();
  }

  @Test
  void aLostPingIsMadeUpForByTheNext() {
    time.asked(START, 0);
    time.asked(START + 200, 200 * MILLI);
    time.answered(200 * MILLI, START + 200, START + 201, 201 * MILLI);

    assertThat(time.millis()).isEqualTo(START);
    assertThat(time.awaitsAnswer()).isFalse();
  }
}
