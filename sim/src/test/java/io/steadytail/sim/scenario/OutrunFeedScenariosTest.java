package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A consumer that is to stop does so, with every earlier write, however fast writes come (R15). */
class OutrunFeedScenariosTest extends Scene {
  private static final FeedOptions ONCE = FeedScenariosTest.NAMED.untilCaughtUp();
  private static final int MOST_ROUNDS = 120;

  /** More than one page of a walk. */
  private static final int RIDES = 300;

  /** More than one page of a log. */
  private static final int HOT_KEYS = 12;

  private SimConsumer consumer;
  private int rounds;
  private boolean asked;
  private int listsOfKeys;

  @Scenario
  void itEndsBesideNewKeys() {
    putMany("ride", HOT_KEYS, 100);
    start(ONCE);
    outrunUntil(consumer::hasEnded, () -> putMany(rounds + "/", HOT_KEYS, 100));

    assertThat(IntStream.range(0, HOT_KEYS)).allMatch(i -> consumer.valueOf("ride" + i) != null);
  }

  /** No node knows whether a key that was written after the start is new or was rewritten. */
  @Scenario
  void itsWorkIsBoundedByTheKeysThatThereWereAtItsStart() throws Exception {
    putMany("ride", HOT_KEYS, 100);
    start(ONCE);

    outrunUntil(consumer::hasEnded, () -> putMany(rounds + "/", HOT_KEYS, 100));

    KnownBug.expectFailure(
        "events given",
        () -> assertThat(consumer.events().size()).as("events given").isLessThan(10 * HOT_KEYS));
  }

  @Scenario
  void itEndsWithoutANameThoughEachPageOutlastsAPurge() {
    putMany("ride", HOT_KEYS, 100);
    start(FeedScenariosTest.QUICK.untilCaughtUp());

    outrunUntil(consumer::hasEnded, () -> purge("gone" + rounds));

    assertThat(IntStream.range(0, HOT_KEYS)).allMatch(i -> consumer.valueOf("ride" + i) != null);
    assertThat(consumer.events()).filteredOn(FeedEvent.Relist.class::isInstance).hasSize(1);
  }

  @Scenario
  void theNextRunHearsOfADeleteThatWasPurgedBehindAListing() {
    put(KEY);
    putMany("ride", 4 * HOT_KEYS, 100);
    start(FeedScenariosTest.QUICK.untilCaughtUp());
    outrunUntil(() -> consumer.valueOf(KEY) != null, NOTHING);
    purge(KEY);
    outrunUntil(consumer::hasEnded, NOTHING);
    saveAndCrash();

    consumer.start();
    outrunUntil(consumer::hasEnded, NOTHING);

    assertThat(consumer.valueOf(KEY)).isNull();
  }

  @Scenario
  void aFollowerWithoutANameGetsEveryKeyAndThenHearsOfWhatWasPurged() {
    put(KEY);
    putMany("ride", 2 * HOT_KEYS, 100);
    start(FeedScenariosTest.QUICK);
    outrunUntil(() -> consumer.valueOf(KEY) != null, NOTHING);
    purge(KEY);

    outrunUntil(
        () -> consumer.events().stream().anyMatch(FeedEvent.Listed.class::isInstance),
        () -> purge("gone" + rounds));

    assertThat(IntStream.range(0, 2 * HOT_KEYS))
        .allMatch(i -> consumer.valueOf("ride" + i) != null);
    outrunUntil(() -> consumer.hasCaughtUpTo(0), NOTHING);
    assertThat(consumer.valueOf(KEY)).isNull();
    consumer.crash();
  }

  private void purge(String key) {
    put(key);
    delete(key);
    await(
        () ->
            cluster.members().stream()
                .allMatch(node -> node.storeOf(0).get(0, key.getBytes(UTF_8)) == null));
  }

  @Scenario
  void itGivesTheWritesAndDeletesThatStayAheadOfItInEveryLog() {
    String deleted = KEY + "Gone";
    put(deleted);
    start(ONCE.withPrefix(KEY.getBytes(UTF_8)));
    outrunUntil(consumer::hasEnded, NOTHING);
    saveAndCrash();
    stopRepair();
    Runnable writes =
        () -> {
          writeHotKeys();
          cluster.members().forEach(missed -> putMissing(missed, KEY + missed));
          delete(deleted);
        };
    writes.run();
    consumer.start();
    outrunUntil(consumer::hasEnded, writes);

    assertThat(consumer.events()).noneMatch(FeedEvent.Relist.class::isInstance);
    assertThat(cluster.members()).allMatch(missed -> consumer.valueOf(KEY + missed) != null);
    assertThat(consumer.valueOf(deleted)).isNull();
    consumer.forget();
    pass(200);
  }

  @Scenario
  void itsCursorLeadsToWhatWasWrittenBehindAWalkAndLittleElse() {
    walkTheFirstPage();
    Gate secondPage = stop(Request.Scan.class);
    outrunUntil(() -> listsOfKeys > 2, NOTHING);
    List<String> late = IntStream.range(0, 10).mapToObj(i -> put("ride" + i)).toList();
    secondPage.deliver();
    outrunUntil(consumer::hasEnded, this::writeHotKeys);
    assertHasEveryRide();
    saveAndCrash();
    consumer.start();
    outrunUntil(consumer::hasEnded, NOTHING);

    assertThat(IntStream.range(0, 10).mapToObj(i -> consumer.valueOf("ride" + i))).isEqualTo(late);
    assertThat(consumer.events()).hasSizeLessThan(RIDES / 2);
  }

  @Scenario
  void aWalkGoesOnWithAnotherVoter() {
    walkTheFirstPage();
    // Each is cut off for a while, and two of them began the walk.
    for (SimNode lost : cluster.members()) {
      Gate cut = stop(_ -> true).from(consumer).to(lost);
      int last = rounds + 2;
      outrunUntil(() -> rounds == last || consumer.hasEnded(), this::writeHotKeys);
      cut.lift();
    }
    outrunUntil(consumer::hasEnded, this::writeHotKeys);

    assertHasEveryRide();
  }

  private void walkTheFirstPage() {
    putMany("ride", RIDES, 100);
    start(ONCE);
    outrunUntil(() -> listsOfKeys > 0, this::writeHotKeys);
  }

  private void assertHasEveryRide() {
    assertThat(IntStream.range(0, RIDES)).allMatch(i -> consumer.valueOf("ride" + i) != null);
    assertThat(consumer.events().getLast()).isInstanceOf(FeedEvent.Listed.class);
  }

  /** The consumer stalls whenever it has begun a round. */
  private void start(FeedOptions options) {
    consumer = cluster.newConsumer(options);
    stop(
        message -> {
          listsOfKeys += message instanceof Request.Scan ? 1 : 0;
          if (!asked && (message instanceof FeedMessage.Ask || message instanceof Request.Scan)) {
            asked = true;
            consumer.stall(true);
          }
          return false;
        });
  }

  private void outrunUntil(BooleanSupplier done, Runnable writes) {
    while (!done.getAsBoolean()) {
      assertThat(++rounds).as("rounds, with no end").isLessThan(MOST_ROUNDS);
      asked = false;
      consumer.stall(false);
      await(() -> asked || consumer.hasEnded());
      pass(5);
      writes.run();
    }
  }

  private void writeHotKeys() {
    putMany("hot", HOT_KEYS, 100);
  }

  private void saveAndCrash() {
    consumer.save();
    pass(200);
    consumer.crash();
    consumer.events().clear();
  }
}
