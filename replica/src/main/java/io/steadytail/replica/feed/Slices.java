package io.steadytail.replica.feed;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.replica.partition.ShardContext;

/** The feed is background work. Someone waits for it, so it gets a move's floor. */
final class Slices {
  static final Work WORK = Work.REBALANCE;

  private Slices() {}

  static void submit(ShardContext shard, Cost cost, Runnable slice) {
    shard.debt().note(WORK, false, true);
    shard.pacer().submit(WORK, cost, slice);
  }
}
