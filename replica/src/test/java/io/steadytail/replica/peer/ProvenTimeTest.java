package io.steadytail.replica.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProvenTimeTest {
  private static final long MILLI = 1_000_000;
  private static final long START = 1_000_000;

  private WatchedClock own;
  private WatchedClock peer;
  private ProvenTime time;

  @BeforeEach
  void forgetEverything() {
    own = new WatchedClock(Long.MAX_VALUE);
    peer = new WatchedClock(Long.MAX_VALUE);
    time = new ProvenTime(own, peer);
    peer.record(START - 1, -MILLI, -MILLI);
  }

  /** Each bit says whose turn it is to be fast at one of the three readings. */
  @Test
  void noTimeIsProvenEarly() {
    for (long errorMillis : new long[] {1, 8, 500, 86_400_000}) {
      for (int ownIsFast = 0; ownIsFast < 8; ownIsFast++) {
        forgetEverything();
        ask(START + ((ownIsFast & 1) != 0 ? errorMillis : 0), 0);
        own.noteSettings(ownIsFast == 0b101 ? 2 : 0); // The readings suffice for the rest.
        hear(
            0,
            START + ((ownIsFast & 2) != 0 ? 0 : errorMillis),
            START + ((ownIsFast & 4) != 0 ? errorMillis : 0),
            MILLI / 2);
        assertThat(time.millis()).isLessThanOrEqualTo(START);
      }
    }
  }

  @Test
  void aJumpThatWasSeenDuringThePingProvesNothing() {
    peer.record(START + 5000, 0, 0);
    ask(START + 5000, 0);
    own.record(START + 1, MILLI, MILLI);
    hear(0, START + 5001, START + 5002, 2 * MILLI);

    assertThat(time.millis()).isLessThan(START);
  }

  @Test
  void norDoesAJumpOfTheOtherClock() {
    ask(START + 5000, 0);
    hear(0, START + 5001, START + 5002, 2 * MILLI);

    assertThat(time.millis()).isLessThan(START);
  }

  @Test
  void theAnswerToAnEarlierPingProvesNothing() {
    ask(START, 10 * MILLI);
    hear(0, START, START + 1, 11 * MILLI);

    assertThat(time.millis()).isLessThan(START);
    assertThat(time.isUnderWay()).isTrue();
  }

  @Test
  void aLostPingIsMadeUpForByTheNext() {
    ask(START, 0);
    ask(START + 200, 200 * MILLI);
    hear(200 * MILLI, START + 200, START + 201, 201 * MILLI);

    assertThat(time.millis()).isEqualTo(START);
    assertThat(time.isUnderWay()).isFalse();
  }

  /** As when both clocks are peers', and are asked at once. */
  @Test
  void readingsThatOverlapAreNotInTurn() {
    ask(START, 0);
    peer.record(START + 200, 200 * MILLI, 201 * MILLI);
    own.record(START + 200, 200 * MILLI, 202 * MILLI);
    time.advance();

    assertThat(time.millis()).isLessThan(START);
  }

  private void ask(long ownMillis, long nanos) {
    own.record(ownMillis, nanos, nanos);
    time.begin();
  }

  private void hear(long pingNanos, long peerMillis, long ownMillis, long nanos) {
    peer.record(peerMillis, pingNanos, nanos);
    own.record(ownMillis, nanos, nanos);
    time.advance();
  }
}
