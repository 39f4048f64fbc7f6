package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Network;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Nodes save only some of a named consumer's reports, and that must not show. */
class HoldScenariosTest extends Scene {
  private static final int LATER_ERA = 1_000_000;

  @Scenario
  void deletesAreKeptForTheWholeTimeAfterTheLastReport() {
    followAndStop(Duration.ofSeconds(16), 1500);
    delete(KEY);
    pass(15_500);
    assertThat(entryOn(a, KEY)).isNotNull();

    awaitPurge(KEY);
  }

  @Scenario
  void aRestartedNodeCountsTheLagFromTheLastReport() {
    followAndStop(Duration.ofSeconds(80), 8000);
    restart(a);
    awaitWhole(a);
    pass(1000);

    assertThat(lags().get("search")).as("shown lag").isLessThan(7000);
  }

  @Scenario
  void aHoldOutlastsASlowClockThatWasOneOfTwo() {
    put(KEY);
    b.setClockErrorMillis(-7_200_000);
    c.crash();
    pass(5000);
    followAndStop(Duration.ofHours(1), 500);
    c.start();
    awaitWhole(c);

    delete(KEY);
    pass(5000);

    assertThat(entryOn(a, KEY)).isNotNull();
    SimConsumer next =
        cluster.newConsumer(FeedScenariosTest.QUICK.named("search", Duration.ofHours(1)));
    next.catchUp();
    next.forget();
  }

  /** An open bug. See journal/checks-of-0.6.0.md. */
  @Scenario
  void aWrongClockKeepsNoDeleteThatALaggingConsumerHasSeen() throws Exception {
    put(KEY);
    b.setClockErrorMillis(7_200_000);
    c.crash();
    pass(5000);
    followAndStop(Duration.ofMillis(500), 100);
    b.setClockErrorMillis(0);
    c.start();
    awaitWhole(c);
    delete(KEY);
    Link link = linkToA();
    for (int report = 0; report < 8; report++) {
      pass(1000);
      var late = new FeedMessage.Reached(0, LATER_ERA, cluster.world().wallMillis() - 600);
      link.send(new FeedMessage.Hold(report, "search", 500, List.of(late)));
    }

    KnownBug.expectFailure("tombstone", () -> assertThat(entryOn(a, KEY)).as("tombstone").isNull());
    link.send(new FeedMessage.Hold(8, "search", 0, List.of(new FeedMessage.Reached(0, 0, 0))));
  }

  @Scenario
  void aNewNameWithAnOldCursorIsHeldThoughEveryPlaceIsTaken() {
    Link link = linkToA();
    var old = List.of(new FeedMessage.Reached(0, 0, cluster.world().wallMillis() - 1000));
    for (int i = 0; i < 12; i++) {
      link.send(new FeedMessage.Hold(1, "feed" + (i - 8), 0, old));
      pass(50);
      link.send(new FeedMessage.Hold(2, "feed" + i, 5000, old));
      pass(50);
    }

    assertThat(lags()).hasSize(8).containsKey("feed11");
  }

  private Link linkToA() {
    Network network = cluster.network().attach(cluster.world().newLoop(), "reporter");
    Link link = network.connect(cluster.map().named(a.name()).endpointOf(0), (_, _) -> {});
    await(link::isUp);
    return link;
  }

  private Map<String, Long> lags() {
    Map<String, Long> lags = new HashMap<>();
    a.tellReplicas(replicas -> lags.putAll(replicas.status().feedLagMillis()));
    await(() -> !lags.isEmpty());
    return lags;
  }

  private void followAndStop(Duration keep, int millis) {
    SimConsumer consumer = cluster.newConsumer(FeedScenariosTest.QUICK.named("search", keep));
    consumer.catchUp();
    consumer.save();
    pass(millis);
    consumer.save();
    pass(200);
    consumer.crash();
  }
}
