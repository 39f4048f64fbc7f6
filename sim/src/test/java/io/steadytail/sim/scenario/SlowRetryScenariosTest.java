package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.Blueprint;

/** A replica without room tries again so rarely that its links to its peers look idle. */
class SlowRetryScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return retryingEverySecond();
  }

  @Scenario
  void aCatchUpThatFoundTheDiskFullGoesOnOnceThereIsRoom() {
    c.crash();
    String value = put(KEY);
    dataOf(c).capacity(dataOf(c).usedBytes() + (48 << 10));
    c.start();
    pass(8000);
    assertThat(valueOn(c, KEY)).isNull();

    dataOf(c).heal();
    awaitWhole(c);
    assertThat(valueOn(c, KEY)).isEqualTo(value);
  }
}
