package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;

class SlowDiskScenariosTest extends Scene {
  private static final String PROMISE = "two running replicas answer";

  @Scenario
  void readsGoOnWhileOneDiskHangsAndAnotherNodeStops() throws Exception {
    String value = put(KEY);
    dataOf(a).hang(true);
    put("other");
    awaitSeal(b, c);
    assertThat(objectionsToStopping(b)).isNotEmpty();
    b.stop();
    await(() -> !b.isRunning());

    KnownBug.expectFailure(
        PROMISE, () -> assertThat(tryRead(a, c, KEY).value()).as(PROMISE).isEqualTo(value));

    b.start();
    assertThat(read(b, c, KEY)).isEqualTo(value);
    dataOf(a).hang(false);
  }
}
