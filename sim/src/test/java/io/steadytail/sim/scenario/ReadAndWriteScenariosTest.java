package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Ordering, settling and expiry (R1 to R3). */
class ReadAndWriteScenariosTest extends Scene {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  @Scenario("model: max_read")
  void aValueSeenOnOneReplicaIsWrittenBackBeforeItIsReturned() {
    stopRepair();
    String lonely = putOnlyOn(c, KEY);
    Gate writeBacks = stop(Request.Settle.class);
    assertRefused(tryRead(c, a, KEY));
    writeBacks.lift();

    assertThat(read(c, a, KEY)).isEqualTo(lonely);
    assertThat(read(a, b, KEY)).isEqualTo(lonely);
  }

  @Scenario
  void aLargeValueThatWasLostWithItsLinksIsSentAgain() {
    put(KEY);
    Gate copies = stop(Request.Write.class);
    Operation large = client.put(KEY, 70_000, Expiry.NEVER, PATIENT, NOTHING);
    copies.awaitCatch();
    pass(10);
    copies.lift();
    cluster.network().reset(client.name());

    assertEveryPairReads(KEY, saved(large).value());
  }

  /** Its client would otherwise take a link that wavers for a queue, and refuse calls (O3). */
  @Scenario
  void onlyANodeWithoutAQueueSaysThatItKeepsUp() {
    a.assumeNoQueue();
    Set<String> saidSo = new TreeSet<>();
    cluster
        .network()
        .addFilter(
            (from, _, message, _) -> {
              if (message instanceof Reply.Held held && held.load().keepsUp()) {
                saidSo.add(from.host());
              }
              return true;
            });

    assertEveryPairReads(KEY, null);

    assertThat(saidSo).containsExactly(a.name());
  }

  /** A crowd's places would otherwise fill its queue by themselves (O2). */
  @Scenario
  void aShardSharesItsPlacesAmongItsClients() {
    List<SimClient> crowd = Stream.generate(this::newClient).limit(8).toList();
    crowd.forEach(each -> saved(startPut(each, KEY)));
    List<Integer> places = new ArrayList<>();
    cluster
        .network()
        .addFilter(
            (_, _, message, _) -> {
              if (message instanceof Reply.Held held) {
                places.add(held.load().places());
              }
              return true;
            });

    put(KEY);

    assertThat(places).isNotEmpty().allMatch(each -> each <= 256 / crowd.size());
  }

  @Scenario("model: fetch_any")
  void aValueThatOvertakesTheChosenVersionIsSettledLikeAnyOther() {
    stopRepair();
    putMissing(a, KEY);
    SimClient reader = newClient();
    Gate values =
        stop(m -> m instanceof Request.Read read && read.want() == Request.Want.VALUE)
            .from(reader)
            .to(b);
    stop(m -> m instanceof Reply.Held held && held.value() != null).from(a, c).to(reader);
    Operation slowRead = reader.get(KEY, true, PATIENT, NOTHING);
    values.awaitCatch();
    String newer = putOnlyOn(b, KEY);
    values.deliver();

    assertThat(saved(slowRead).value()).isEqualTo(newer);
    assertThat(read(a, c, KEY)).isEqualTo(newer);
  }

  @Scenario
  void aWriteIsNotVisibleUntilItIsDurable() {
    stopRepair();
    String old = put(KEY);
    List.of(a, b, c).forEach(node -> dataOf(node).latency(500_000_000, 500_000_000));
    Operation slow = startPut(client, KEY);
    pass(20);

    assertThat(tryRead(a, b, KEY).value()).isEqualTo(old);
    assertThat(slow.hasEnded()).isFalse();
    List.of(a, b, c).forEach(node -> dataOf(node).latency(20_000, 400_000));
    List.of(a, b, c).forEach(this::restart);
  }

  @Scenario("model: ttl,expiry_same_ver")
  void anExpiredValueStaysGoneWhenTheClocksGoBack() {
    stopRepair();
    saved(client.put(KEY, 20, new Expiry.After(HOUR_MILLIS), PATIENT, NOTHING));
    Gate unaware = stop(PeerMessage.Pong.class).from(c).to(a, b);
    a.setClockErrorMillis(2 * HOUR_MILLIS);
    c.setClockErrorMillis(2 * HOUR_MILLIS);
    await(() -> valueOn(c, KEY) == null);
    assertThat(valueOn(b, KEY)).isNotNull();
    assertThat(read(c, b, KEY)).isNull();
    a.setClockErrorMillis(0);
    c.setClockErrorMillis(0);
    unaware.lift();

    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void anExpiryThatAReadSawOutlastsAMomentaryJumpOfTheClocks() {
    // The jump is shorter than a lease, or C would abstain.
    saved(client.put(KEY, 20, new Expiry.After(2000), PATIENT, NOTHING));
    stop(Request.class).from(client).to(a);

    // Only C learns that two clocks are ahead, and only between two of its sweeps.
    Gate unaware = stop(PeerMessage.Pong.class).from(c);
    a.setClockErrorMillis(4000);
    pass(50);
    Gate atC = stop(Request.Read.class).from(client).to(c);
    Operation read = client.get(KEY, false, PATIENT, NOTHING);
    atC.awaitCatch();
    c.setClockErrorMillis(4000);
    stop(PeerMessage.Ping.class).from(c).to(a).awaitCatch().deliver();
    pass(2);
    atC.deliver();
    pass(1);
    c.setClockErrorMillis(0);
    unaware.lift();

    assertThat(saved(read).value()).isNull();
    assertThat(read(a, b, KEY)).isNull();
  }

  @Scenario
  void aValueThatWasRenewedInTimeIsNeverReadAsExpired() {
    stopRepair();
    saved(client.put(KEY, 20, new Expiry.After(300), PATIENT, NOTHING));
    SimClient reader = newClient();
    stop(Request.class).from(reader).to(b);
    Gate lateAtC = stop(Request.class).from(reader).to(c);
    Operation slow = reader.get(KEY, true, PATIENT, NOTHING);
    pass(20);
    String renewed = putMissing(c, KEY);
    await(() -> valueOn(c, KEY) == null);
    lateAtC.deliver();

    assertThat(saved(slow).value()).isEqualTo(renewed);
  }

  @Scenario
  void aSlowClockDoesNotShortenALifeWhileTheThirdClockIsUnknown() {
    b.setClockErrorMillis(-100 * HOUR_MILLIS);
    c.crash();
    for (SimNode node : List.of(a, b)) {
      await(() -> a.isSealed() && b.isSealed());
      restart(node);
      awaitWhole(node);
    }
    var life = new Expiry.After(HOUR_MILLIS);
    assertRefused(finish(client.put(KEY, 20, life, PATIENT, NOTHING)));
    c.start();
    awaitWhole(c);
    String value = saved(client.put(KEY, 20, life, PATIENT, NOTHING)).value();
    pass(500);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void oneClockThatIsDaysAheadExpiresNothing() {
    String value =
        saved(client.put(KEY, 20, new Expiry.After(HOUR_MILLIS), PATIENT, NOTHING)).value();
    a.setClockErrorMillis(100 * HOUR_MILLIS);
    pass(500);

    assertEveryPairReads(KEY, value);
  }

  @Scenario("pitfall 1: a lagging clock loses updates")
  void writesWinInTheirOrderWhateverTheClocksSay() {
    SimClient lagging = newClient();
    lagging.loop().setClockErrorMillis(-HOUR_MILLIS);
    a.setClockErrorMillis(-HOUR_MILLIS);
    b.setClockErrorMillis(HOUR_MILLIS);
    for (int round = 0; round < 3; round++) {
      put(KEY);
      saved(lagging.delete(KEY, PATIENT, NOTHING));
      assertEveryPairReads(KEY, null);
      put(KEY);
      assertEveryPairReads(KEY, saved(startPut(lagging, KEY)).value());
    }
  }

  @Scenario("pitfall 2: equal timestamps let an expired value win")
  void simultaneousWritesWithDifferentLivesHaveOneWinnerEverywhere() {
    SimClient rival = newClient();
    Gate stores = stop(Request.Write.class);
    Operation brief = client.put(KEY, 20, new Expiry.After(100), PATIENT, NOTHING);
    Operation lasting = rival.put(KEY, 20, new Expiry.After(HOUR_MILLIS), PATIENT, NOTHING);
    pass(20);
    stores.deliver();
    saved(brief);
    saved(lasting);
    String winner = read(a, b, KEY);
    pass(300);

    assertEveryPairReads(KEY, winner.equals(lasting.value()) ? winner : null);
  }

  @Scenario("pitfall 3: safety that assumes short pauses")
  void aWriterPausedForMinutesDoesNotUndoLaterWrites() {
    SimClient sleeper = newClient();
    Gate stores = stop(Request.Write.class).from(sleeper);
    Operation late = sleeper.put(KEY, 20, Expiry.NEVER, Duration.ofHours(1), NOTHING);
    stores.awaitCatch();
    sleeper.loop().pause();
    put(KEY);
    String newest = put(KEY);
    pass(120_000);
    stores.deliver();
    sleeper.loop().resume();
    saved(late);

    assertEveryPairReads(KEY, newest);
  }

  @Scenario("pitfall 4: a failed write takes effect")
  void aWriteIsCalledRefusedOnlyIfItCanNeverLand() {
    Duration brief = Duration.ofMillis(200);
    Gate acknowledgements = stop(Reply.Stored.class);
    Operation unheard = finish(client.put(KEY, 20, Expiry.NEVER, brief, NOTHING));
    acknowledgements.lift();
    Gate versions = stop(Reply.Held.class);
    Operation unsent = finish(client.put(KEY, 20, Expiry.NEVER, brief, NOTHING));
    versions.deliver();
    pass(200);

    assertThat(unheard.result()).isEqualTo(Result.UNCERTAIN);
    assertRefused(unsent);
    assertEveryPairReads(KEY, unheard.value());
  }
}
