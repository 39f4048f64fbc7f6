package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;

/** An open bug: a node that is only half there keeps tombstones for as long as that lasts (R7). */
class StalledPurgeScenariosTest extends Scene {
  private static final int STEPS = 40;

  @Scenario
  void aTombstoneGoesInThatTimeWithNoFault() {
    delete(KEY);
    assertPurgedDespite(() -> {});
  }

  @Scenario
  void itGoesThoughOneLinkIsBroken() throws Exception {
    separate(a, b);
    delete(KEY);

    KnownBug.expectFailure("the tombstone", () -> assertPurgedDespite(() -> {}));
  }

  @Scenario
  void itGoesThoughOneNodeRestartsInEveryEra() throws Exception {
    delete(KEY);

    KnownBug.expectFailure("the tombstone", () -> assertPurgedDespite(() -> restart(c)));
  }

  private void assertPurgedDespite(Runnable faultInEachEra) {
    for (int step = 0; step < STEPS; step++) {
      faultInEachEra.run();
      awaitWhole(c);
      pass((int) blueprint().replica().eraInterval().toMillis());
    }
    assertThat(entryOn(a, KEY)).as("the tombstone").isNull();
  }
}
