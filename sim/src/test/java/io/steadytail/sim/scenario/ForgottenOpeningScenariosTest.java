package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.peer.Body;
import io.steadytail.testkit.KnownBug;
import org.junit.jupiter.api.RepeatedTest;

/** An open bug: a store remembers only so many of the lives in which it was listed. */
class ForgottenOpeningScenariosTest extends Scene {
  private static final String BAD = "a sound disk that counts as bad";

  @RepeatedTest(1)
  void aSealedDiskStaysGoodThroughAnyNumberOfFailedStarts() throws Exception {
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
    KnownBug.expectFailure(BAD, () -> assertThat(bad).as(BAD).isFalse());
  }
}
