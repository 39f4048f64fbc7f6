package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import org.junit.jupiter.api.RepeatedTest;

/** A node that keeps fencing and dying ends each seal, and confirms no tombstone. */
class CrashLoopScenariosTest extends Scene {
  private static final String PROMISE = "a tombstone after seven minutes of a crash loop";

  @Override
  Blueprint blueprint() {
    return RestartedErasScenariosTest.atTheDefaultIntervals().withEagerPairs();
  }

  @RepeatedTest(2)
  void aPairPurgesThoughTheThirdDiesJustAfterEveryStart() {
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

    assertThat(entryOn(a, KEY)).as(PROMISE).isNull();
    c.start();
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, null);
  }

  @RepeatedTest(2)
  void onceItHasCaughtUpItStartsWithoutDelay() {
    for (int round = 0; round < 3; round++) {
      c.crash();
      awaitSeal(a, b);
      c.start();
      awaitWhole(c);
      pass(100);
    }
    c.crash();
    awaitSeal(a, b);

    c.start();
    pass(5000);

    assertThat(c.isWhole()).isTrue();
  }
}
