package io.steadytail.sim.pubsub;

import static io.steadytail.sim.pubsub.Rig.channel;
import static io.steadytail.sim.pubsub.Rig.pattern;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.pubsub.Inbox;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.sim.pubsub.Rig.Party;
import io.steadytail.testkit.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PubSubTest {
  /** Its one partition is on n1, n2 and n3, and publishers try them in that order. */
  private final Rig rig = new Rig(1, 4, 1);

  private final Party publisher = rig.new Party("publisher");
  private final Party listener = rig.new Party("listener");

  @Test
  void aMessageAmongAThousandNodesTakesThreeSendsAndIsCountedEverywhere() {
    var fleet = new Rig(1, 1000, 2048);
    Party from = fleet.new Party("from");
    Party to = fleet.new Party("to");
    Inbox exact = to.subscribe(channel("ride:7"));
    assertThat(fleet.network.connections("to")).isEqualTo(3);
    Inbox wide = to.subscribe(pattern("ride:*"));
    fleet.new Party("other").subscribe(channel("ride:8"), pattern("fare:*"));
    assertThat(from.count(channel("ride:7"))).isEqualTo("1");
    assertThat(from.count(pattern(""))).isEqualTo("2");

    long before = fleet.network.messagesSent();
    assertThat(from.publish("ride:7", "arrived")).isEqualTo("2");
    assertThat(fleet.read(exact)).containsExactly("arrived");
    assertThat(fleet.read(wide)).containsExactly("arrived");
    assertThat(fleet.network.messagesSent() - before).isEqualTo(3);
  }

  @Test
  void deliveryGoesOnThroughTheLastOfThreeNodes() {
    Inbox inbox = listener.subscribe(channel("c"));
    for (int node = 1; node <= 3; node++) {
      assertThat(publisher.publish("c", "by " + node)).isEqualTo("1");
      rig.run(1);
      rig.kill(node);
      rig.run(10);
    }
    assertThat(rig.read(inbox)).containsExactly("by 1", "by 2", "by 3");
    assertThat(publisher.publish("c", "by none")).startsWith("REFUSED none of the channel's");

    rig.start(2, Long.MAX_VALUE);
    rig.run(1000);
    assertThat(publisher.publish("c", "again")).isEqualTo("1");
    assertThat(rig.read(inbox)).containsExactly("again");
  }

  @Test
  void aMessageThatALaterOneHasOvertakenIsDropped() {
    Inbox inbox = listener.subscribe(channel("c"));
    List<Runnable> late = new ArrayList<>();
    rig.network.addFilter(
        (from, _, message, release) ->
            !(from.host().equals("n1")
                && ((Envelope) message).body().hasDelivery()
                && late.add(release)));
    publisher.publish("c", "first");
    rig.network.cut("publisher", "n1");
    rig.network.reset("publisher", "n1");
    rig.run(10);
    publisher.publish("c", "second");

    assertThat(late).hasSize(1).first().satisfies(Runnable::run);
    assertThat(rig.read(inbox)).containsExactly("second");
  }

  @Test
  void aNewPublisherAvoidsANodeThatHasJustStarted() {
    Inbox inbox = listener.subscribe(channel("c"));
    rig.run(6000);
    rig.kill(1);
    rig.network.cut("listener", "n1");
    rig.start(1, Long.MAX_VALUE);

    for (int i = 0; i < 5; i++) {
      assertThat(rig.new Party("new" + i).publish("c", "m")).isEqualTo("1");
    }
    assertThat(rig.read(inbox)).hasSize(5);
  }

  @Test
  void aMoveLosesNothingThoughThePublisherHearsOfItLate() {
    assertAMoveLosesNothing(listener, publisher);
  }

  @Test
  void aMoveLosesNothingThoughTheSubscriberHearsOfItLate() {
    assertAMoveLosesNothing(publisher, listener);
  }

  private void assertAMoveLosesNothing(Party early, Party late) {
    Inbox inbox = listener.subscribe(channel("c"));
    publisher.subscribe(pattern("x")); // So its link to the newcomer is up and settled.
    publisher.publish("c", "0");
    rig.run(6000);
    rig.network.setWeather(Weather.CALM.withDelay(50_000, 20_000_000));
    Placement moved = rig.map.placements().getFirst().copying(1, 4).swapped().promoted();
    ClusterMap next = rig.map.withVersion(4).withPlacements(List.of(moved));
    for (int i = 1; i < 12_000; i++) {
      var _ = publisher.send("c", "" + i);
      rig.run(1);
      if (i == 100 || i == 2100) {
        (i == 100 ? early : late).messenger.offer(next);
      }
    }
    rig.run(1000);
    assertThat(rig.read(inbox))
        .isEqualTo(IntStream.range(0, 12_000).mapToObj(i -> "" + i).toList());
    rig.run(70_000);
    assertThat(rig.network.connections("n1")).as("only that pattern's").isOne();
  }

  @Test
  void aSubscriberThatNeverReadsIsCutOffAndOthersGoOn() {
    Inbox deaf = listener.subscribe(channel("c"));
    Inbox reading = listener.subscribe(channel("c"));
    String large = "x".repeat(1 << 20);
    for (int i = 0; i < 33; i++) {
      assertThat(publisher.publish("c", large)).isEqualTo(i < 32 ? "2" : "1");
      assertThat(rig.read(reading)).hasSize(1);
    }
    assertThat(deaf.ending()).contains("32 MiB");
    assertThat(deaf.bytes()).isZero();
  }

  @Test
  void manyThatNeverReadAreCutOffBeforeTheyFillTheProcess() {
    List<Inbox> deaf =
        IntStream.range(0, 5).mapToObj(i -> listener.subscribe(channel("c" + i))).toList();
    String large = "x".repeat(4 << 20);
    for (int i = 0; i < 35; i++) {
      publisher.publish("c" + i % 5, large);
    }
    rig.run(1);
    assertThat(deaf).filteredOn(inbox -> inbox.ending() != null).hasSize(1);
  }

  @Test
  void aProcessThatFallsSilentStopsCountingAndAnIdleOneDoesNot() {
    listener.subscribe(channel("c"));
    rig.new Party("idle").subscribe(channel("c"));
    rig.network.isolate("listener");
    assertThat(publisher.count(channel("c"))).isEqualTo("2");
    rig.run(10_000);
    for (int i = 0; i < 100; i++) {
      assertThat(publisher.count(channel("c"))).isEqualTo("1");
      rig.run(100);
    }
  }

  @Test
  void aSubscriptionThatANodeHasNoRoomForIsRefusedWholeOrEnded() {
    rig.kill(3);
    rig.start(3, 2L * channel("a").heldBytes());
    Inbox inbox = listener.subscribe(channel("a"));
    assertThat(listener.subscribe(inbox, channel("b"), channel("c"))).contains("limit of subscr");
    rig.run(1);
    assertThat(publisher.publish("b", "m")).isEqualTo("0");
    assertThat(publisher.publish("a", "m")).isEqualTo("1");

    rig.kill(3);
    rig.start(3, 0);
    rig.run(1000);
    assertThat(inbox.ending()).contains("limit of subscriptions");
  }

  @Test
  void aSubscriberIsCutOffRatherThanMissAMessageThatFindsItsLinkFull() {
    boolean[] full = {false};
    rig.restartWith(1, link -> new Rig.Filling(link, body -> full[0] && body.hasDelivery()));
    Inbox missing = listener.subscribe(channel("c"));
    Inbox other = listener.subscribe(channel("d"));
    full[0] = true;
    assertThat(publisher.publish("c", "lost")).isEqualTo("0");
    full[0] = false;
    publisher.publish("c", "after the gap");
    publisher.publish("d", "kept");
    assertThat(rig.read(missing)).isEmpty();

    rig.run(1100);
    assertThat(missing.ending()).contains("behind a node");
    assertThat(rig.read(other)).containsExactly("kept");
  }

  @Test
  void aReaderMaySubscribeAndNotPublish() {
    rig.network.setRights("listener", Rights.READ);
    Inbox inbox = listener.subscribe(channel("c"));
    assertThat(listener.publish("c", "forbidden")).startsWith("FORBIDDEN");
    publisher.publish("c", "allowed");
    assertThat(rig.read(inbox)).containsExactly("allowed");
  }

  @Test
  void nothingIsSentUntilTheClusterIsUpgraded() {
    ClusterMap upgraded = rig.map.withVersion(2);
    rig.map = rig.map.withHeader(rig.map.header().withClusterVersion(ClusterVersion.REVISED_RULES));
    Party early = rig.new Party("early");
    assertThat(early.publish("c", "m")).contains("upgrade finish");
    assertThat(early.subscribe(early.messenger.newInbox(() -> {}), channel("c")))
        .contains("upgrade finish");
    assertThat(rig.network.connections("early")).isZero();

    early.messenger.offer(upgraded);
    assertThat(early.publish("c", "m")).isEqualTo("0");
  }

  @Test
  void aListOfChannelsIsWholeOrRefused() {
    listener.subscribe(channel("a"), channel("b"), pattern("c*"));
    rig.kill(1);
    rig.kill(2);
    assertThat(listed()).matches("\\[[^,]+, [^,]+]");
    rig.kill(3);
    rig.run(10);
    assertThat(listed()).startsWith("REFUSED");
  }

  private String listed() {
    return rig.await(
        publisher.<List<Topic>>call(
            told -> publisher.messenger.search(Topic.Kind.CHANNEL, null, told)));
  }

  @Test
  void throughRandomFaultsMessagesArriveInOrderAtMostOnceAndNeverIfRefused() {
    for (int seed = 1; seed <= 30; seed++) {
      playFaults(new Rig(seed, 4, 4));
    }
  }

  private static void playFaults(Rig rig) {
    rig.network.setWeather(Weather.CALM.withDelay(50_000, 30_000_000));
    RandomGenerator random = rig.world.random();
    Party from = rig.new Party("from");
    Party to = rig.new Party("to");
    List<Inbox> inboxes = List.of(to.subscribe(channel("c")), to.subscribe(pattern("*")));
    List<Integer> refused = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      int number = i;
      var _ =
          from.send("c", "" + i).thenApply(it -> it.startsWith("REFUSED") && refused.add(number));
      int node = 1 + random.nextInt(4);
      switch (i < 2000 ? random.nextInt(100) : -1) {
        case 0 -> rig.network.reset("from", "n" + node);
        case 1 -> rig.network.reset("to", "n" + node);
        case 2 -> {
          rig.kill(node);
          rig.start(node, Long.MAX_VALUE);
        }
        default -> {}
      }
      rig.run(2);
    }
    rig.run(1000);
    for (Inbox inbox : inboxes) {
      List<Integer> heard = rig.read(inbox).stream().map(Integer::valueOf).toList();
      assertThat(heard).isSorted().doesNotHaveDuplicates().noneMatch(refused::contains);
      assertThat(heard).filteredOn(number -> number >= 2500).hasSize(500);
    }
  }
}
