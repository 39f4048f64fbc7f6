package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedEvent.Cause;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The feed gives every acknowledged state, and none that a read could not return (R15). */
class FeedScenariosTest extends Scene {
  static final FeedOptions QUICK = FeedOptions.all().withInterval(Duration.ofMillis(5));
  static final FeedOptions NAMED = QUICK.named("search", Duration.ofDays(1));

  @Scenario
  void aWriteThatAnyOneReplicaMissedIsGiven() {
    SimConsumer consumer = follow(QUICK);
    stopRepair();
    for (SimNode missed : List.of(a, b, c)) {
      consumer.stall(true);
      pass(50);
      // More than one page of them.
      var values = IntStream.range(0, 20).mapToObj(i -> putMissing(missed, KEY + i)).toList();
      consumer.stall(false);
      consumer.catchUp();

      assertThat(IntStream.range(0, 20).mapToObj(i -> consumer.valueOf(KEY + i))).isEqualTo(values);
    }
  }

  @Scenario
  void aFailedWriteIsGivenWhenItTakesEffectAndNotBefore() {
    SimConsumer consumer = follow(QUICK);
    for (SimNode holder : List.of(a, b, c)) {
      String old = put(KEY);
      consumer.catchUp();
      List<Gate> spreading = List.of(stopRepair(), stop(Request.Settle.class));
      String failed = putOnlyOn(holder, KEY);
      pass(100);
      assertThat(consumer.valueOf(KEY)).isEqualTo(old);

      spreading.forEach(Gate::lift);
      await(() -> cluster.members().stream().allMatch(node -> failed.equals(valueOn(node, KEY))));
      consumer.catchUp();
      assertThat(consumer.valueOf(KEY)).isEqualTo(failed);
    }
  }

  @Scenario
  void aReplicaThatIsBeingRebuiltDoesNotCount() {
    SimConsumer consumer = follow(QUICK);
    consumer.crash();
    stopRepair();
    String value = putMissing(a, KEY);
    Gate copying = stop(Gate.body(Body.Fetch.class).or(Gate.body(Body.Ship.class)));
    wipe(b);
    copying.awaitCatch();
    stop(FeedMessage.class).to(c);
    long startNanos = cluster.world().nowNanos();
    consumer.start();
    pass(300);
    assertThat(consumer.hasCaughtUpTo(startNanos)).isFalse();

    copying.lift();
    consumer.catchUp();
    assertThat(consumer.valueOf(KEY)).isEqualTo(value);
  }

  @Scenario
  void aCursorIntoALogThatWasPutBackSkipsNothing() {
    List<SimDisk.Snapshot> old = cluster.members().stream().map(n -> dataOf(n).snapshot()).toList();
    IntStream.range(0, 20).forEach(_ -> put(KEY));
    SimConsumer consumer = follow(QUICK);
    consumer.crash();
    for (int i = 0; i < 3; i++) {
      rollBack(cluster.members().get(i), old.get(i));
      awaitWhole(a, b, c);
    }
    String value = put(KEY);
    consumer.start();
    consumer.catchUp();

    assertThat(consumer.valueOf(KEY)).isEqualTo(value);
  }

  @Scenario
  void keysComeInPagesAndRestartsRebuildsAndMovesRepeatNone() {
    putMany("ride", 60, 100);
    pass(300);
    Gate reads = stop(Request.Read.class);
    SimConsumer consumer = follow(QUICK);
    reads.lift();
    for (SimNode node : List.of(a, b, c)) {
      restart(node);
      awaitWhole(node);
      pass(500);
      wipe(node);
      awaitWhole(node);
      pass(500);
    }
    for (SimNode node : List.of(a, b, c)) {
      SimNode newcomer = cluster.addNode();
      await(newcomer::hasStarted);
      cluster.operator().remove(node);
      await(() -> cluster.hasReplaced(node));
      pass(500);
    }
    String value = put(KEY);
    consumer.catchUp();

    assertThat(consumer.valueOf(KEY)).isEqualTo(value);
    assertThat(consumer.events())
        .allMatch(event -> event instanceof FeedEvent.Put put && put.value().length < 100);
  }

  @Scenario
  void aConsumerThatAPurgeOvertookIsToldToListAgain() {
    put(KEY);
    String kept = put("kept");
    SimConsumer consumer = follow(QUICK);
    consumer.crash();
    delete(KEY);
    awaitPurge(KEY);
    consumer.start();
    consumer.catchUp();

    assertThat(consumer.events())
        .startsWith(new FeedEvent.Relist(0, Cause.PURGED))
        .endsWith(new FeedEvent.Listed(0));
    assertThat(consumer.valueOf(KEY)).isNull();
    assertThat(consumer.valueOf("kept")).isEqualTo(kept);
  }

  @Scenario
  void aNamedConsumersDeletesOutlastEveryDiskAndGoOnceAcknowledged() {
    put(KEY);
    saved(client.put("brief", 20, new Expiry.After(1500), PATIENT, NOTHING));
    SimConsumer consumer = follow(NAMED);
    consumer.crash();
    delete(KEY);
    cluster.members().forEach(this::restart);
    for (SimNode node : List.of(a, b, c)) {
      awaitWhole(a, b, c);
      wipe(node);
      awaitWhole(node);
      pass(2000);
    }
    consumer.start();
    consumer.catchUp();

    assertThat(consumer.events())
        .map(event -> ((FeedEvent.Delete) event).expired())
        .containsExactlyInAnyOrder(true, false);
    pass(2000);
    assertThat(entryOn(a, KEY)).as("not yet acknowledged").isNotNull();
    // The purge that this lets go may have begun before the delete.
    consumer.save();
    pass(3000);
    consumer.save();
    awaitPurge(KEY);
    consumer.forget();
  }

  @Scenario
  void aDeadConsumerHoldsBackPurgingOnlyForItsTime() {
    put(KEY);
    follow(QUICK.named("search", Duration.ofSeconds(4))).crash();
    delete(KEY);
    pass(2500);
    assertThat(entryOn(a, KEY)).isNotNull();

    awaitPurge(KEY);
  }

  @InRounds
  @Scenario
  void aNamedConsumerHoldsBackNoRecordsOfConditionalWrites() {
    BooleanSupplier hasRecord = () -> a.storeOf(0).get(Records.of(0), KEY.getBytes(UTF_8)) != null;
    follow(QUICK.named("search", Duration.ofSeconds(8))).crash();
    saved(
        client.change(
            KEY, List.of(new Command.Append(client.newValue(KEY, 20))), PATIENT, NOTHING));
    await(hasRecord);
    pass(6000);

    assertThat(hasRecord.getAsBoolean()).as("spent record").isFalse();
  }

  @InRounds
  @Scenario
  void recordsThatGoTakeNoDeleteFromANamedConsumer() {
    put(KEY);
    SimConsumer consumer = follow(QUICK.named("search", Duration.ofHours(1)));
    consumer.crash();
    saved(client.change(KEY, List.of(new Command.Delete(null, false)), PATIENT, NOTHING));
    pass(100);
    for (SimNode node : List.of(a, b, c)) {
      await(() -> node.storeOf(0).get(Records.of(0), KEY.getBytes(UTF_8)) == null);
    }
    List.of(a, b, c).forEach(SimNode::crash);
    List.of(a, b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);
    pass(3000);

    assertThat(List.of(a, b, c)).allMatch(node -> entryOn(node, KEY) != null);
    consumer.start();
    consumer.catchUp();
    assertThat(consumer.events()).noneMatch(FeedEvent.Relist.class::isInstance);
    assertThat(consumer.valueOf(KEY)).isNull();
    consumer.forget();
  }

  @Scenario
  void aConsumerLearnsOfAnAcceptedLoss() {
    put(KEY);
    SimConsumer consumer = follow(QUICK);
    wipeShards(a);
    wipeShards(b);
    awaitVoteOrDemand(a);
    awaitVoteOrDemand(b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    consumer.catchUp();

    assertThat(consumer.events()).startsWith(new FeedEvent.Relist(0, Cause.LOSS));
  }

  @Scenario
  void aConsumerMaySkipTheKeysThatExist() {
    put("earlier");
    pass(300);
    SimConsumer consumer = cluster.newConsumer(QUICK.skippingExisting());
    consumer.catchUp();
    assertThat(consumer.events()).isEmpty();

    String value = put("earlier");
    consumer.catchUp();
    assertThat(consumer.valueOf("earlier")).isEqualTo(value);
  }

  @Scenario
  void aPartitionThatCouldNotBeSkippedInTimeIsListed() {
    Gate silence = stop(FeedMessage.class);
    SimConsumer waiting = cluster.newConsumer(QUICK.skippingExisting());
    pass(10_500);
    SimConsumer resumed = cluster.newConsumer(QUICK.skippingExisting());
    pass(500);
    resumed.save();
    resumed.crash();
    String value = put(KEY);
    silence.lift();
    resumed.start();

    for (SimConsumer consumer : List.of(waiting, resumed)) {
      consumer.catchUp();
      assertThat(consumer.valueOf(KEY)).isEqualTo(value);
    }
  }

  @Scenario
  void aNameNeedsTheRightToWriteAndOneOfEightPlaces() {
    cluster.network().setRights("consumer1", Rights.READ);
    assertThat(follow(NAMED).refusal()).isEqualTo(Reason.FORBIDDEN);
    List<SimConsumer> eight = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      eight.add(follow(QUICK.named("c" + i, Duration.ofDays(1))));
    }
    assertThat(eight).allMatch(consumer -> consumer.refusal() == null);
    assertThat(follow(NAMED).refusal()).isEqualTo(Reason.TOO_MANY_CONSUMERS);

    eight.getFirst().forget();
    pass(300);
    assertThat(follow(NAMED).refusal()).isNull();
  }

  /** A consumer that has caught up, and saved and reported its cursor. */
  private SimConsumer follow(FeedOptions options) {
    SimConsumer consumer = cluster.newConsumer(options);
    consumer.catchUp();
    pass(200);
    consumer.save();
    pass(200);
    consumer.events().clear();
    return consumer;
  }
}
