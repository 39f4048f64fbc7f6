package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class GivingWayTest {
  private static final long MILLI = 1_000_000;

  private final GivingWay givingWay = new GivingWay();
  private long nowNanos = -7;

  @Test
  void slicesWaitOutAShortBacklog() {
    assertThat(turnsHeld(100, _ -> false)).isZero();
    assertThat(turnsHeld(15, _ -> true)).isEqualTo(15);
    assertThat(turnsHeld(1, _ -> false)).isZero();
  }

  @Test
  void aLoopThatStaysBehindRunsThemAgain() {
    turnsHeld(10_000, _ -> false);
    assertThat(turnsHeld(10_000, _ -> true)).isEqualTo(20);
  }

  @Test
  void aLoopThatSeldomKeepsUpHoldsThemAsSeldom() {
    assertThat(turnsHeld(10_000, turn -> turn % 10 != 0)).isBetween(1_000, 1_020);
  }

  private int turnsHeld(int turns, IntPredicate isLate) {
    int held = 0;
    for (int turn = 0; turn < turns; turn++) {
      nowNanos += MILLI;
      held += givingWay.holds(isLate.test(turn) ? 3 * MILLI : MILLI / 2, nowNanos) ? 1 : 0;
    }
    return held;
  }
}
