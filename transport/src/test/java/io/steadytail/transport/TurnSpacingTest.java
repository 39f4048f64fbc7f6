package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Plays a loop and its clients in virtual time. */
final class TurnSpacingTest {
  private static final long SECOND = 1_000_000_000;
  private static final long NANOS_PER_TURN = 10_000;
  private static final long ROUND_TRIP_NANOS = 50_000;

  private final TurnSpacing spacing = new TurnSpacing();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private int turns;
  private int waits;

  @Test
  void aCrowdIsServedInFewTurns() {
    crowd(25_000, 2);
    crowd(25_000, 10);
    assertThat(turns / 10).isBetween(2_000, 3_000);
  }

  @Test
  void turnsFallOnTicksOfTheWallClockAgainAfterALateOne() {
    crowd(25_000, 2);
    nowNanos += TurnSpacing.TURN_NANOS / 3;
    turn(10, NANOS_PER_TURN);
    assertThat(nowNanos % TurnSpacing.TURN_NANOS).isZero();
  }

  @Test
  void aQuietLoopNeverWaits() {
    crowd(4_000, 10);
    assertThat(waits).isZero();
  }

  @Test
  void callersThatWaitForEachAnswerKeepTheirPace() {
    for (int callers : new int[] {1, 8, 50}) {
      callersInStep(callers, 2);
      callersInStep(callers, 10);
      assertThat(waits).isLessThan(turns / 200);
      assertThat(turns * ROUND_TRIP_NANOS).isGreaterThan(10 * SECOND * 95 / 100);
    }
  }

  @Test
  void theyGetItBackWithinASecondOfACrowd() {
    crowd(25_000, 5);
    callersInStep(50, 1);
    callersInStep(50, 1);
    assertThat(waits).isLessThan(turns / 200);
  }

  @Test
  void aLoopThatStoodStillCatchesUpWithoutWaiting() {
    crowd(25_000, 5);
    nowNanos += SECOND / 10;
    waits = 0;
    turn(1_000, NANOS_PER_TURN);
    assertThat(waits).isZero();
  }

  private void crowd(int perSecond, int seconds) {
    turns = 0;
    waits = 0;
    long arrivalNanos = nowNanos;
    for (long end = nowNanos + seconds * SECOND; nowNanos < end; ) {
      nowNanos = Math.max(nowNanos, arrivalNanos);
      int messages = 0;
      for (; arrivalNanos <= nowNanos; messages++) {
        arrivalNanos += (long) (random.nextExponential() * SECOND / perSecond);
      }
      turn(messages, NANOS_PER_TURN);
    }
  }

  private void callersInStep(int callers, int seconds) {
    turns = 0;
    waits = 0;
    for (long end = nowNanos + seconds * SECOND; nowNanos < end; ) {
      turn(callers, ROUND_TRIP_NANOS);
    }
  }

  private void turn(int messages, long nanosUntilMore) {
    for (int i = 0; i < messages; i++) {
      spacing.onMessage();
    }
    long waitNanos = spacing.waitNanos(NANOS_PER_TURN, nowNanos + NANOS_PER_TURN);
    nowNanos += Math.max(nanosUntilMore, NANOS_PER_TURN + waitNanos);
    turns++;
    waits += waitNanos > 0 ? 1 : 0;
  }
}
