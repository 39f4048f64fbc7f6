package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimConsumer;
import java.time.Duration;

/** The feed comes to an end, however large the values and however slow the consumer's link. */
class LargeValueFeedScenariosTest extends Scene {
  private static final FeedOptions ONCE = FeedScenariosTest.QUICK.untilCaughtUp();
  private static final String CONSUMER = "consumer1";
  private static final int FITS_A_PAGE_KIB = 200;
  private static final int FITS_NO_PAGE_KIB = 300;
  private static final int KEYS = 6;

  @Scenario
  void aPageThatOutlastsItsCallCrossesTheLinkOnce() {
    assertIsReadAtTheLinksRate(FITS_A_PAGE_KIB);
  }

  @Scenario
  void aValueThatOutlastsItsReadCrossesTheLinkOnce() {
    assertIsReadAtTheLinksRate(FITS_NO_PAGE_KIB);
  }

  @Scenario
  void aLargeValueThatDoesNotBeginToArriveIsSoonAskedForAgain() {
    write(0, FITS_NO_PAGE_KIB);
    Gate reads = stop(Request.Read.class).from(CONSUMER);
    SimConsumer consumer = cluster.newConsumer(ONCE);
    reads.awaitCatch();
    pass(1000);
    reads.lift();
    pass(1000);

    assertThat(consumer.hasEnded()).isTrue();
  }

  @Scenario
  void aKeyThatCannotBeReadHoldsUpOnlyTheCursor() {
    SimConsumer consumer = cluster.newConsumer(FeedScenariosTest.QUICK);
    for (boolean restarts : new boolean[] {false, true}) {
      consumer.catchUp();
      Gate reads = stop(Request.Read.class).from(CONSUMER);
      write(restarts ? 0 : 1, FITS_NO_PAGE_KIB);
      reads.awaitCatch();
      pass(1000);
      int other = restarts ? 2 : 3;
      write(other, 1);
      pass(8000);
      assertThat(consumer.valueOf(KEY + other)).isNotNull();

      if (restarts) {
        consumer.save();
        consumer.crash();
        consumer.start();
      }
      reads.lift();
      consumer.catchUp();
      assertThat(consumer.valueOf(KEY + (restarts ? 0 : 1))).isNotNull();
    }
  }

  @Scenario
  void hotKeysThatOverfillEveryPageAreCaughtUpWith() {
    assertEndsBesideRewrites(FITS_A_PAGE_KIB);
  }

  @Scenario
  void hotKeysThatFitNoPageAreCaughtUpWith() {
    assertEndsBesideRewrites(FITS_NO_PAGE_KIB);
  }

  private void assertIsReadAtTheLinksRate(int kibibytes) {
    Duration perKibibyte = Duration.ofMillis(5);
    writeAll(kibibytes);
    cluster.network().slowDownLargeMessages(CONSUMER, perKibibyte.toNanos());
    SimConsumer consumer = cluster.newConsumer(ONCE);
    cluster.world().runFor(perKibibyte.multipliedBy((KEYS + 1L) * kibibytes));
    cluster.network().slowDownLargeMessages(CONSUMER, 0);

    assertThat(consumer.hasEnded()).isTrue();
    assertThat(cluster.network().slowKibibytesTo(CONSUMER) / kibibytes).isEqualTo(KEYS);
  }

  /** Every key is rewritten whenever the consumer has been given any. */
  private void assertEndsBesideRewrites(int kibibytes) {
    writeAll(kibibytes);
    SimConsumer consumer = cluster.newConsumer(ONCE);
    for (int given = 0; !consumer.hasEnded(); ) {
      assertThat(given).as("values given, with no end").isLessThan(6 * KEYS);
      consumer.events().clear();
      consumer.stallAt(1);
      await(() -> consumer.hasEnded() || !consumer.events().isEmpty());
      writeAll(kibibytes);
      given += consumer.events().size();
    }
  }

  private void writeAll(int kibibytes) {
    for (int key = 0; key < KEYS; key++) {
      write(key, kibibytes);
    }
  }

  private void write(int key, int kibibytes) {
    saved(client.put(KEY + key, kibibytes << 10, Expiry.NEVER, PATIENT, NOTHING));
  }
}
