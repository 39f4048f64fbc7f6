package io.steadytail.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RepairDebtTest {
  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private final UnlimitedPacer pacer = new UnlimitedPacer(loop);
  private final RepairDebt debt = new RepairDebt(loop, pacer);

  @Test
  void aWholeReplicaThatKeepsFetchingIsAsUrgentAsOneThatWasAway() {
    debt.noteFetch(Work.REPAIR, false);
    double away = pacer.debt(Work.REPAIR);

    fetchEvery(1000, 10);
    assertThat(pacer.debt(Work.REPAIR)).isLessThan(away);
    fetchEvery(100, 30);
    assertThat(pacer.debt(Work.REPAIR)).isEqualTo(away);
  }

  @Test
  void aBacklogOfListingsIsDebtOnlyWhileItLasts() {
    debt.noteBacklog();
    assertThat(pacer.debt(Work.REPAIR)).isZero();
    for (int i = 0; i < 30; i++) {
      world.runFor(Duration.ofMillis(100));
      debt.noteBacklog();
    }
    assertThat(pacer.debt(Work.REPAIR)).isEqualTo(0.5);
    world.runFor(Duration.ofSeconds(3));
    debt.tick();
    assertThat(pacer.debt(Work.REPAIR)).isZero();
  }

  @Test
  void aCopyAtRiskGrowsMoreUrgentUntilItsDeadline() {
    fetchEvery(100, 100);
    assertThat(pacer.debt(Work.REPAIR)).isEqualTo(0.7);

    fetchEvery(100, 1800);
    assertThat(pacer.debt(Work.REPAIR)).isEqualTo(1);
  }

  private void fetchEvery(int millis, int times) {
    for (int i = 0; i < times; i++) {
      world.runFor(Duration.ofMillis(millis));
      debt.tick();
      debt.noteFetch(Work.REPAIR, true);
    }
  }
}
