package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.peer.Body;
import org.junit.jupiter.api.RepeatedTest;

/** Until it has caught up, a store remembers every life in which it was listed (R4). */
class ForgottenOpeningScenariosTest extends Scene {

  @RepeatedTest(1)
  void aSealedDiskStaysGoodThroughAnyNumberOfFailedStarts() {
    String value = put(KEY);
    pass(1000);
    c.crash();
    awaitSeal(a, b);
    Gate listings = stop(Gate.body(Body.Listing.class)).to(a);
    for (int life = 0; life < 70; life++) {
      restart(a);
      pass(1000);
    }

    c.start();
    pass(1000);
    boolean bad = a.behind().stream().anyMatch(Behind::knownBad);
    listings.lift();

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
    assertThat(bad).as("a sound disk that counts as bad").isFalse();
  }
}
