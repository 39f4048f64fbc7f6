package io.steadytail.sim.run;

import io.steadytail.client.feed.FeedOptions;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimConsumer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Consumers of the feed that crash, stall, lose nodes from sight and resume from old cursors. */
final class FeedWork {
  private final Chaos chaos;
  private final SimCluster cluster;
  private final Dice dice;
  private final SimConsumer consumer;

  private FeedWork(Chaos chaos, FeedOptions options) {
    this.chaos = chaos;
    cluster = chaos.cluster;
    dice = chaos.dice;
    consumer = cluster.newConsumer(options);
  }

  /** A consumer's reads repair what they touch, which could hide a bug. So most seeds have none. */
  static void offer(Chaos chaos, long seed) {
    if (seed % 3 != 0) {
      return;
    }
    Dice dice = chaos.dice;
    FeedOptions options = FeedOptions.all().withInterval(dice.millis(4, 100));
    if (dice.oneIn(2)) {
      options = options.named("copy", dice.millis(100, 10_000));
    }
    if (dice.oneIn(8)) {
      options = options.withPrefix("cold".getBytes(StandardCharsets.US_ASCII));
    }
    int shares = chaos.cluster.map().placements().size() > 1 && dice.oneIn(3) ? 2 : 1;
    for (int share = 0; share < shares; share++) {
      var work = new FeedWork(chaos, options.withShare(share, shares));
      work.saveEvery(dice.millis(10, 500));
      chaos.repeat(2000, work::disturb);
    }
  }

  private void saveEvery(Duration gap) {
    consumer.save();
    cluster.world().schedule(gap.toNanos(), () -> saveEvery(gap));
  }

  private void disturb() {
    Duration lasting = dice.millis(5, 1500);
    if (dice.oneIn(3)) {
      chaos.note("consumer crash", consumer);
      consumer.crash();
      chaos.undoAfter(lasting, consumer::start);
    } else if (dice.oneIn(3)) {
      chaos.note("consumer stall", consumer);
      consumer.stall(true);
      chaos.undoAfter(lasting, () -> consumer.stall(false));
    } else {
      String node = chaos.anyNode().name();
      chaos.note("consumer cut off", consumer + " from " + node);
      cluster.network().cut(consumer.toString(), node);
      chaos.undoAfter(lasting, () -> cluster.network().mend(consumer.toString(), node));
    }
  }
}
