package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyPaceTest {
  private static final long TURN_NANOS = 100_000;
  private static final int TURNS_A_SECOND = 10_000;

  private long now = -5;
  private long cpu;
  private final BusyPace pace = new BusyPace(() -> cpu, now);

  @Test
  void aLoopWithTimeToSpareFlushesInEveryTurn() {
    flushesInASecondAt(0.4);
    assertThat(flushesInASecondAt(0.4)).isEqualTo(TURNS_A_SECOND);
  }

  @Test
  void theBusierALoopIsTheFewerPacketsItSends() {
    flushesInASecondAt(0.575);
    assertThat(flushesInASecondAt(0.575)).isEqualTo(2500);
    flushesInASecondAt(1);
    assertThat(flushesInASecondAt(1)).isEqualTo(1250);
  }

  @Test
  void theFirstRequestsAfterAQuietSpellDoNotWait() {
    flushesInASecondAt(1);
    now += 1_000_000_000;
    assertThat(pace.gapNanos(now)).isZero();
    assertThat(flushesInASecondAt(0.1)).isEqualTo(TURNS_A_SECOND);
  }

  private int flushesInASecondAt(double share) {
    int flushes = 0;
    for (int turn = 0; turn < TURNS_A_SECOND; turn++) {
      now += TURN_NANOS;
      cpu += (long) (share * TURN_NANOS);
      long wait = pace.waitNanos(now);
      assertThat(wait).isBetween(0L, BusyPace.MAX_GAP_NANOS);
      flushes += wait == 0 ? 1 : 0;
    }
    return flushes;
  }
}
