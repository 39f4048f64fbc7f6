package io.steadytail.sim.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.standby.Checkpoint;
import io.steadytail.standby.Roles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The runbook for a lost region, while nobody else writes. A promoted cluster must have every write
 * up to the time that it names, and the file of the rejoin must have the rest.
 */
record Promotions(
    Regions regions,
    RandomGenerator random,
    List<Ledger> ledgers,
    Map<SimCluster, Regions.App> apps) {
  /** What a drill writes. No ledger gets this far. */
  static final int DRILL = 1_000_000;

  private static final int MOST_TRIES = 500;

  void drill(SimCluster primary, SimCluster standby) {
    promote(standby);
    for (Ledger ledger : ledgers) {
      if (random.nextBoolean()) {
        insist(() -> apps.get(standby).put(ledger.key(), DRILL));
      }
    }
    rejoin(primary, standby);
  }

  /** It ends by writing each key anew, so that the ledgers' order holds in both clusters. */
  void failOver(SimCluster old, SimCluster next) {
    promote(next);
    List<FeedEvent> saved = rejoin(next, old);
    for (Ledger ledger : ledgers) {
      byte[] key = ledger.key().getBytes(UTF_8);
      int state = insist(() -> apps.get(next).get(ledger.key()));
      for (FeedEvent event : saved) {
        state =
            switch (event) {
              case FeedEvent.Put put when Arrays.equals(put.key(), key) ->
                  Regions.numberIn(put.value());
              case FeedEvent.Delete delete when Arrays.equals(delete.key(), key) -> Regions.ABSENT;
              case FeedEvent.Relist relist when relist.partition() == old.map().partitionOf(key) ->
                  Regions.ABSENT;
              default -> state;
            };
      }
      ledger.check(state, ledger.acknowledged());
      int number = ledger.begin(false);
      insist(() -> apps.get(next).put(ledger.key(), number));
      ledger.end(number, null, regions.world.wallMillis());
    }
  }

  private void promote(SimCluster standby) {
    Regions.Job job = promote(standby, false);
    if (job.result.isCompletedExceptionally()) {
      assertThat(job.refusal()).contains("--force");
      job = promote(standby, true);
    }
    long asOfMillis = ((Checkpoint) job.await()).asOfMillis();
    for (Ledger ledger : ledgers) {
      int due = ledger.acknowledgedBefore(asOfMillis);
      if (due > 0) {
        ledger.check(insist(() -> apps.get(standby).get(ledger.key())), due);
      }
    }
  }

  /** The command may be killed at any point, and is then run again. */
  private Regions.Job promote(SimCluster standby, boolean force) {
    Supplier<Regions.Job> command =
        () -> regions.start(standby, site -> Roles.promote(site, force));
    if (random.nextBoolean()) {
      Regions.Job killed = command.get();
      regions.world.runFor(Duration.ofMillis(random.nextInt(60)));
      killed.kill();
    }
    return regions.finish(command);
  }

  private List<FeedEvent> rejoin(SimCluster source, SimCluster old) {
    List<FeedEvent> saved = new ArrayList<>();
    regions.finish(() -> regions.start(old, Roles::close)).await();
    regions.start(source, old, (from, to) -> Roles.rejoin(from, to, saved::add, () -> {})).await();
    return saved;
  }

  private <T> T insist(Supplier<CompletableFuture<T>> call) {
    for (int tries = 1; ; tries++) {
      CompletableFuture<T> attempt = call.get();
      regions.world.await(attempt::isDone);
      if (!attempt.isCompletedExceptionally() || tries == MOST_TRIES) {
        return attempt.join();
      }
      regions.world.runFor(Duration.ofMillis(50));
    }
  }
}
