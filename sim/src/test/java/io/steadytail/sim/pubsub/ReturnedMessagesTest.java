package io.steadytail.sim.pubsub;

import static io.steadytail.sim.pubsub.Rig.channel;
import static io.steadytail.sim.pubsub.Rig.pattern;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.pubsub.Inbox;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.sim.pubsub.Rig.Party;
import io.steadytail.testkit.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message that a broker has not taken is sent again, in its order, and arrives once. */
class ReturnedMessagesTest {
  /** Its one partition is on n1, n2 and n3, and publishers use n1. */
  private final Rig rig = new Rig(1, 4, 1);

  private final Party publisher = rig.new Party("publisher");
  private final Party listener = rig.new Party("listener");
  private Inbox inbox;

  @BeforeEach
  void connect() {
    inbox = listener.subscribe(channel("c"));
    publisher.count(channel("c"));
    rig.run(6000);
  }

  @Test
  void aNodesDeathLosesNoMessageThatWasNotYetSentToIt() {
    Runnable _ = rig.holdBack("n1", "publisher");
    List<CompletableFuture<String>> all = sendFromScripts(5000);
    rig.run(5000);
    rig.kill(1);

    assertThat(rig.await(all.getLast())).isEqualTo("1");
    rig.run(10);
    assertThat(rig.read(inbox)).isEqualTo(numbers(5000));
  }

  @Test
  void scriptsMessagesWaitWhileTheNextNodeIsDialled() {
    for (int i = 0; i < 7; i++) {
      publisher.count(channel("c")); // Its other links close meanwhile.
      rig.run(10_000);
    }
    publisher.linksAreFull = true;
    var patient = publisher.send("c", "m", true);
    rig.run(5000);
    Runnable release = rig.holdBack("n2", "publisher");
    rig.kill(3);
    rig.kill(1);
    rig.run(2500);
    publisher.linksAreFull = false;
    release.run();

    assertThat(rig.await(patient)).isEqualTo("1");
  }

  @Test
  void scriptsMessagesWaitOneTimeoutAfterTheLastNodeWasLost() {
    rig.kill(2);
    rig.kill(3);
    publisher.linksAreFull = true;
    var patient = publisher.send("c", "m", true);
    rig.run(5000);
    rig.kill(1);
    rig.run(1000);
    assertThat(patient).isNotDone();

    rig.run(1000);
    assertThat(patient.getNow("")).startsWith("REFUSED none of the channel's");
  }

  @Test
  void closingRefusesTheMessagesThatWait() {
    publisher.linksAreFull = true;
    var patient = publisher.send("c", "m", true);
    rig.run(10);
    publisher.loop.execute(publisher.messenger::close);
    rig.run(10);
    assertThat(patient.getNow("")).startsWith("REFUSED");
  }

  @Test
  void anOrderlyStopLosesNoMessageThatWasOnItsWayToTheNode() {
    Runnable release = rig.holdBack("publisher", "n1");
    List<CompletableFuture<String>> all = sendFromScripts(5000);
    rig.run(2000);
    var plain = publisher.send("c", "5000");
    CompletableFuture<String> stopped = rig.stop(1);
    rig.run(10);
    release.run();
    rig.await(stopped);

    assertThat(List.of(rig.await(all.getLast()), rig.await(plain))).containsOnly("1");
    rig.run(10);
    assertThat(rig.read(inbox)).isEqualTo(numbers(5001));
  }

  @Test
  void anOrderlyStopLosesNothingThoughTheSubscriberIsBehind() {
    Runnable catchUp = rig.holdBack("n1", "listener");
    assertThat(publisher.publish("c", "old")).isEqualTo("1");
    CompletableFuture<String> stopped = rig.stop(1);
    rig.run(10);
    assertThat(publisher.publish("c", "new")).isEqualTo("1");
    rig.run(1000);
    assertThat(stopped).isNotDone();

    catchUp.run();
    rig.await(stopped);
    assertThat(rig.read(inbox)).containsExactly("old", "new");
  }

  @Test
  void aMessageWhoseAnswerFindsTheLinkFullIsNotRepeatedAtAStop() {
    boolean[] full = {false};
    rig.restartWith(1, link -> new Rig.Filling(link, body -> full[0] && body.hasResult()));
    rig.run(6000);
    full[0] = true;
    var answer = publisher.send("c", "m");
    rig.run(10);
    var _ = rig.stop(1);
    rig.run(10);
    full[0] = false;

    assertThat(rig.await(answer)).isEqualTo("1");
    rig.run(2000);
    assertThat(rig.read(inbox)).containsExactly("m");
  }

  @Test
  void orderlyRestartsAtRandomTimesLoseAndRepeatNothing() {
    for (int seed = 1; seed <= 10; seed++) {
      playRestarts(new Rig(seed, 3, 4));
    }
  }

  private static void playRestarts(Rig rig) {
    Party from = rig.new Party("from");
    Party to = rig.new Party("to");
    List<Inbox> inboxes = List.of(to.subscribe(channel("c")), to.subscribe(pattern("*")));
    rig.run(6000);
    rig.network.setWeather(Weather.CALM.withDelay(50_000, 30_000_000));
    RandomGenerator random = rig.world.random();
    int sent = 0;
    for (int round = 0; round < 6; round++) {
      int node = 1 + round % 3;
      int stopAt = random.nextInt(50);
      CompletableFuture<String> stopped = new CompletableFuture<>();
      for (int step = 0; step < 100; step++) {
        for (int i = random.nextInt(50) == 0 ? 2500 : 1; i > 0; i--) {
          var _ = from.send("c", "" + sent++, true);
        }
        stopped = step == stopAt ? rig.stop(node) : stopped;
        rig.run(2);
      }
      rig.await(stopped);
      rig.start(node, Long.MAX_VALUE);
      rig.run(3000);
    }
    for (Inbox inbox : inboxes) {
      assertThat(rig.read(inbox)).isEqualTo(numbers(sent));
    }
  }

  @Test
  void aBrokerWithNoRoomHoldsScriptsBackAndDropsNothing() {
    rig.kill(2);
    rig.kill(3);
    rig.new Party("wide")
        .subscribe(IntStream.range(0, 1000).mapToObj(i -> pattern("x:" + i)).toArray(Topic[]::new));
    String name = "c".repeat(1000); // So each message takes a whole slice.
    List<String> heard = new ArrayList<>();
    Inbox[] reader = new Inbox[1];
    Runnable read =
        () -> {
          while (reader[0].poll() instanceof Inbox.Delivery delivery) {
            heard.add(new String(delivery.parcel().payload(), UTF_8).strip());
          }
        };
    reader[0] = listener.messenger.newInbox(read);
    listener.subscribe(reader[0], channel(name));
    List<Party> crowd = IntStream.range(0, 50).mapToObj(i -> rig.new Party("p" + i)).toList();
    crowd.forEach(party -> party.count(channel(name)));
    int[] returns = {0};
    rig.network.addFilter(
        (_, _, message, _) -> {
          returns[0] += ((Envelope) message).body().hasReturned() ? 1 : 0;
          return true;
        });
    rig.brokers.get(1).pause(); // So that one read brings them all: 150 MB.
    String padding = " ".repeat(1_000_000);
    for (int i = 0; i < crowd.size(); i++) {
      var _ = crowd.get(i).send(name, i + ":a" + padding, true);
      var _ = crowd.get(i).send(name, i + ":b" + padding + padding, true);
    }
    rig.run(10);
    // These are on their way meanwhile, and find room.
    List<Runnable> releases = new ArrayList<>();
    for (int i = 0; i < crowd.size(); i++) {
      releases.add(rig.holdBack("p" + i, "n1"));
      var _ = crowd.get(i).send(name, i + ":c");
    }
    rig.run(10);
    rig.brokers.get(1).resume();
    rig.run(10);
    releases.forEach(Runnable::run);
    rig.run(2000);

    for (int i = 0; i < crowd.size(); i++) {
      String sender = i + ":";
      assertThat(heard)
          .filteredOn(text -> text.startsWith(sender))
          .containsExactly(sender + "a", sender + "b", sender + "c");
    }
    assertThat(returns[0]).as("the broker did run out of room").isPositive();
  }

  private List<CompletableFuture<String>> sendFromScripts(int count) {
    return numbers(count).stream().map(text -> publisher.send("c", text, true)).toList();
  }

  private static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(i -> "" + i).toList();
  }
}
