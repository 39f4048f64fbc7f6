package io.steadytail.sim.pubsub;

import static io.steadytail.sim.pubsub.Rig.channel;
import static io.steadytail.sim.pubsub.Rig.pattern;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.pubsub.Inbox;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.ForwardingLink;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.sim.pubsub.Rig.Party;
import io.steadytail.testkit.Weather;
import io.steadytail.transport.Credentials;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While nothing fails, a subscriber gets every message or is closed, however busy all are. */
class BusyPubSubTest {
  private static final String LARGEST = "x".repeat(4 << 20);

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
  void aFullLinkDelaysMessagesAndRefusesOnlyThoseWhoseSendersWillHear() {
    publisher.linksAreFull = true;
    var plain = publisher.send("c", "plain");
    var patient = publisher.send("c", "of a script", true);
    rig.run(5000);
    var brief = publisher.send("c", "later");
    rig.run(500);
    publisher.linksAreFull = false;

    assertThat(rig.await(plain)).startsWith("REFUSED");
    assertThat(List.of(rig.await(patient), rig.await(brief))).containsOnly("1");
    assertThat(rig.read(inbox)).containsExactly("of a script", "later");
  }

  @Test
  void messagesThatTimedOutKeepTheirRoomAndAScriptsNeedsNone() {
    Runnable release = rig.holdBack("publisher", "n1");
    List<CompletableFuture<String>> late =
        IntStream.range(0, 15).mapToObj(_ -> publisher.send("unheard", LARGEST)).toList();
    assertThat(late).allMatch(each -> rig.await(each).startsWith("UNCERTAIN"));
    assertThat(publisher.publish("c", LARGEST)).startsWith("REFUSED 64 MiB");
    var patient = publisher.send("c", LARGEST, true);
    rig.run(1);
    release.run();

    assertThat(rig.await(patient)).isEqualTo("1");
    assertThat(publisher.publish("c", LARGEST)).isEqualTo("1");
  }

  @Test
  void aBrokerIsSentFewOfScriptsMessagesUntilItAnswersThoughTheyTimeOut() {
    Runnable release = rig.holdBack("n1", "publisher");
    List<CompletableFuture<String>> all = sendFromScripts(5000);
    rig.run(5000);
    int sent = rig.read(inbox).size();
    assertThat(sent).isBetween(1000, 2048);
    assertThat(all.subList(sent, 5000)).noneMatch(CompletableFuture::isDone);

    release.run();
    assertThat(rig.await(all.getLast())).isEqualTo("1");
    rig.run(10);
    assertThat(rig.read(inbox))
        .isEqualTo(IntStream.range(sent, 5000).mapToObj(i -> "" + i).toList());
  }

  @Test
  void aLinkThatComesBackHasRoomForScriptsMessagesAgain() {
    rig.kill(2);
    rig.kill(3);
    Runnable release = rig.holdBack("n1", "publisher");
    var _ = sendFromScripts(3000);
    rig.run(100);
    rig.network.reset("publisher");
    release.run();
    rig.run(1000);
    assertThat(rig.await(publisher.send("c", "m", true))).isEqualTo("1");
  }

  private List<CompletableFuture<String>> sendFromScripts(int count) {
    return IntStream.range(0, count).mapToObj(i -> publisher.send("c", "" + i, true)).toList();
  }

  @Test
  void aProcessThatIsCatchingUpIsNotTakenForSilent() {
    record CatchingUp(Link link) implements ForwardingLink {
      @Override
      public boolean isPeerCatchingUp() {
        return true;
      }
    }
    rig.restartWith(1, CatchingUp::new);
    rig.run(1000);
    Runnable _ = rig.holdBack("listener", "n1");
    rig.kill(2);
    rig.kill(3);
    rig.run(20_000);
    assertThat(publisher.publish("c", "m")).isEqualTo("1");
  }

  @Test
  void anAnswerThatFindsItsLinkFullWaits() {
    boolean[] full = {false};
    rig.restartWith(1, link -> new Rig.Filling(link, body -> full[0] && body.hasResult()));
    rig.kill(2);
    rig.kill(3);
    rig.run(1000);
    full[0] = true;
    var answer = publisher.send("c", "m");
    rig.run(100);
    full[0] = false;
    assertThat(rig.await(answer)).isEqualTo("1");
  }

  @Test
  void aMoveLosesNothingThoughTheSubscriberIsBehind() {
    Runnable catchUp = fallBehindAndMove();
    assertThat(publisher.publish("c", "new")).isEqualTo("1");
    rig.run(5000);
    catchUp.run();
    rig.run(10);
    assertThat(rig.read(inbox)).containsExactly("old", "new");
  }

  @Test
  void aRouteStaysUntilItsOldBrokerHasAnswered() {
    Runnable release = rig.holdBack("publisher", "n1");
    var _ = publisher.send("c", "old");
    move();
    var patient = publisher.send("c", "new", true);
    rig.run(3000);
    release.run();
    assertThat(rig.await(patient)).isEqualTo("1");
    rig.run(10);
    assertThat(rig.read(inbox)).containsExactly("old", "new");
  }

  @Test
  void theDeathOfAFormerBrokerEndsTheWaitForIt() {
    Runnable _ = fallBehindAndMove();
    publisher.publish("c", "new");
    rig.kill(1);
    rig.run(10);
    assertThat(rig.read(inbox)).containsExactly("new");
  }

  @Test
  void aSubscriberIsCutOffIfTooMuchWaitsForAFormerBroker() {
    Runnable _ = fallBehindAndMove();
    for (int i = 0; i < 4; i++) {
      assertThat(inbox.ending()).isNull();
      publisher.publish("c", LARGEST);
      rig.run(10);
    }
    assertThat(inbox.ending()).contains("behind a node");
  }

  private Runnable fallBehindAndMove() {
    Runnable catchUp = rig.holdBack("n1", "listener");
    assertThat(publisher.publish("c", "old")).isEqualTo("1");
    move();
    return catchUp;
  }

  private void move() {
    Placement moved = rig.map.placements().getFirst().copying(1, 4).swapped().promoted();
    ClusterMap next = rig.map.withVersion(4).withPlacements(List.of(moved));
    publisher.messenger.offer(next);
    listener.messenger.offer(next);
    rig.run(1000);
  }

  @Test
  void aSubscriptionWaitsForANodeThatIsUpHoweverSlowItsLink() {
    Runnable release = rig.holdBack("listener", "n1");
    var confirmed =
        listener.<Boolean>call(
            told -> listener.messenger.subscribe(inbox, List.of(channel("d")), told));
    rig.run(5000);
    assertThat(confirmed).isNotDone();
    release.run();
    assertThat(rig.await(confirmed)).isEqualTo("true");
    assertThat(publisher.publish("d", "m")).isEqualTo("1");
  }

  @Test
  void aSubscriptionIsConfirmedWithoutNodesThatCannotBeReached() {
    Party late = rig.new Party("late");
    rig.network.cut("late", "n2");
    rig.kill(3);
    assertThat(late.subscribe(late.messenger.newInbox(() -> {}), channel("c"))).isEqualTo("true");
  }

  @Test
  void aSubscriberIsClosedIfItsPasswordIsRefusedAndNotForOtherRefusals() {
    listener.refusal = Optional.of("too many sign-ins are waiting");
    rig.kill(1);
    rig.run(1000);
    assertThat(inbox.ending()).isNull();

    listener.refusal = Optional.of(Credentials.WRONG);
    rig.run(1000);
    assertThat(inbox.ending()).contains("password is wrong");
  }

  @Test
  void aSubscriberIsClosedIfItsLinkComesBackWithFewerRights() {
    rig.network.reset("listener");
    rig.run(1000);
    assertThat(inbox.ending()).isNull();

    rig.network.setRights("listener", Rights.READ);
    rig.network.reset("listener");
    rig.run(1000);
    assertThat(inbox.ending()).contains("rights have changed");
  }

  @Test
  void aBrokerThatIsSlowToMatchPatternsAnswersOthersAndRefusesWhatWaitsTooLong() {
    rig.new Party("wide")
        .subscribe(IntStream.range(0, 1000).mapToObj(i -> pattern("*:" + i)).toArray(Topic[]::new));
    // A simulated link whose sender's clock leaps keeps its order only if all delays are equal.
    rig.network.setWeather(Weather.CALM.withDelay(50_000, 50_000));
    rig.run(10);
    rig.network.addFilter(
        (_, _, message, _) -> {
          if (((Envelope) message).body().hasDelivery()) {
            rig.brokers.get(1).leap(1_000_000); // What the matching took.
          }
          return true;
        });
    rig.brokers.get(1).pause(); // So that one read brings them all.
    List<CompletableFuture<String>> burst =
        IntStream.range(0, 1000).mapToObj(i -> publisher.send("c", "" + i, i == 999)).toList();
    var endedBeforeCount =
        publisher
            .<Long>call(told -> publisher.messenger.count(channel("c"), told))
            .thenApply(_ -> "" + burst.stream().filter(CompletableFuture::isDone).count());
    rig.run(10);
    rig.brokers.get(1).resume();

    assertThat(Integer.parseInt(rig.await(endedBeforeCount))).isLessThan(100);
    List<String> outcomes = burst.stream().map(rig::await).toList();
    assertThat(outcomes.get(998)).startsWith("REFUSED");
    assertThat(outcomes).allMatch(each -> each.equals("1") || each.startsWith("REFUSED"));
    List<String> counted =
        IntStream.range(0, 1000)
            .filter(i -> outcomes.get(i).equals("1"))
            .mapToObj(i -> "" + i)
            .toList();
    assertThat(rig.read(inbox)).isEqualTo(counted).hasSizeGreaterThan(400).endsWith("999");
  }
}
