package io.steadytail.scheduler;

import static io.steadytail.scheduler.model.SweptShard.MOST_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Debt;
import io.steadytail.scheduler.model.SweptShard;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write that is accepted has paid for its upkeep. */
class DebtTest {
  private final SimWorld world = new SimWorld(1);
  private final SweptShard shard = new SweptShard(world);

  @BeforeEach
  void keepTheLoopBusy() {
    shard.readersNanos = 8_000_000;
    shard.writesPerMilli = 15;
  }

  @Test
  void aBusyLoopKeepsADebtWithinItsBoundAndRefusesNothing() {
    run(60);

    assertThat(shard.keys).isLessThan(MOST_KEYS);
    assertThat(shard.writesRefused).isZero();
    assertThat(debt().share()).isBetween(0.25, 1.0);
  }

  @Test
  void writesThatOutrunAFullShareAreRefusedUntilTheDebtLevelsOff() {
    shard.sweepNanosPerKey = 30_000;
    run(60);
    long keys = shard.keys;
    long refused = shard.writesRefused;

    run(60);

    assertThat(shard.keys).isLessThan(keys + keys / 20).isLessThan(3 * MOST_KEYS);
    assertThat((shard.writesRefused - refused) / (60 * 15_000.0)).isBetween(0.2, 0.7);
    assertThat(shard.scheduler.stats().explanation()).contains("outrun their upkeep");
    shard.writesPerMilli = 1;
    run(60);
    assertThat(shard.keys).isLessThan(MOST_KEYS);
    assertThat(shard.scheduler.stats().shedding()).isLessThan(Shedding.WRITES);
  }

  @Test
  void aHugeDebtThatIsShrinkingRefusesNothing() {
    shard.keys = 10 * MOST_KEYS;

    run(120);

    assertThat(shard.keys).isLessThan(MOST_KEYS);
    assertThat(shard.writesRefused).isZero();
  }

  @Test
  void aDebtThatGrowsBesideAnIdleLoopRefusesNothing() {
    shard.readersNanos = 0;
    shard.isStuck = true;

    run(60);

    assertThat(debt().share()).isGreaterThan(5);
    assertThat(shard.writesRefused).isZero();
  }

  @Test
  void aDebtThatTheOperatorHoldsBackRefusesNothingThenOrAfterwards() {
    shard.scheduler.holdCompaction(Duration.ofSeconds(50));
    run(45);
    assertThat(debt().held()).isGreaterThan(5 * MOST_KEYS);
    assertThat(debt().share()).isZero();

    run(90);

    assertThat(shard.keys).isLessThan(MOST_KEYS);
    assertThat(shard.writesRefused).isZero();
  }

  private Debt debt() {
    return shard.scheduler.stats().debts().get(Debt.Kind.EXPIRY);
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
