package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimConsumer;
import java.time.Duration;
import java.util.stream.IntStream;

/** The feed on nodes whose indexes are short of room, and so wait for no consumer (R15). */
class CrowdedFeedScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return Blueprint.onePartition()
        .withEagerPairs()
        .withCluster(ClusterSettings.defaults().withPartitions(8));
  }

  @Scenario
  void aNamedConsumerCannotFillTheIndex() {
    put(KEY);
    SimConsumer consumer = cluster.newConsumer(FeedScenariosTest.NAMED);
    consumer.catchUp();
    consumer.save();
    pass(200);
    consumer.crash();
    delete(KEY);
    await(() -> IntStream.range(0, 8).allMatch(p -> a.storeOf(p).size(p).tombstones() == 0));
    pass(1000);
    consumer.start();
    consumer.catchUp();

    assertThat(consumer.events()).anyMatch(CrowdedFeedScenariosTest::isOvertaking);
    assertThat(consumer.valueOf(KEY)).isNull();
  }

  @Scenario
  void aListingThatPurgesKeepOvertakingTakesFewerPartitionsAtOnce() {
    for (int i = 0; i < 320; i++) {
      client.put("ride" + i, 200, Expiry.NEVER, PATIENT, NOTHING);
    }
    await(client::isIdle);
    SimConsumer consumer =
        cluster.newConsumer(FeedScenariosTest.QUICK.withInterval(Duration.ofMillis(30)));
    // Its link carries one key in 4 ms.
    for (int turn = 0, taken = 0; !consumer.hasCaughtUpTo(0); turn++) {
      assertThat(turn).as("the listing never ends").isLessThan(4000);
      taken = Math.min(taken + 1, consumer.events().size());
      consumer.stallAt(taken + 1);
      if (turn % 4 == 0) {
        client.delete("gone" + turn, PATIENT, NOTHING);
      }
      pass(4);
    }

    assertThat(consumer.events()).anyMatch(CrowdedFeedScenariosTest::isOvertaking);
  }

  private static boolean isOvertaking(FeedEvent event) {
    return event instanceof FeedEvent.Relist relist && relist.cause() == FeedEvent.Cause.PURGED;
  }
}
