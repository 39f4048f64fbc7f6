package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.testkit.KnownBug;
import org.junit.jupiter.api.RepeatedTest;

/** An open bug: a node that keeps fencing and dying ends each seal, and confirms no tombstone. */
class CrashLoopScenariosTest extends Scene {
  private static final String PROMISE = "a tombstone after seven minutes of a crash loop";

  @Override
  Blueprint blueprint() {
    return RestartedErasScenariosTest.atTheDefaultIntervals().withEagerPairs();
  }

  @RepeatedTest(2)
  void aPairPurgesThoughTheThirdDiesJustAfterEveryStart() throws Exception {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    delete(KEY);

    for (int round = 0; round < 60; round++) {
      c.start();
      Gate pulls = stop(Gate.body(Body.PageRequest.class)).from(c).awaitCatch();
      c.crash();
      pulls.lift();
      pass(7000);
    }

    KnownBug.expectFailure(PROMISE, () -> assertThat(entryOn(a, KEY)).as(PROMISE).isNull());
    pass(300_000);
    assertThat(entryOn(a, KEY)).as("the tombstone once the node stays dead").isNull();
  }
}
