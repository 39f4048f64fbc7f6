package io.steadytail.replica.serve;

import io.steadytail.core.Version;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;

/** Reserves the versions of coordinators' writes (R1). */
final class Reserving {
  /** A replica that has been away may be behind by any number of these, which the index packs. */
  private static final long LAST_SMALL_COUNTER = (1L << 48) - 1;

  /** Past those, no honest write jumps further. It takes 2^31 such jumps to run out. */
  private static final long MAX_COUNTER_JUMP = 1L << 32;

  /** A write that still has time keeps all later ones from lapsing. */
  private static final long MOST_PATIENCE_NANOS = 120_000_000_000L;

  private final ShardContext shard;
  private final Holdups holdups;

  Reserving(ShardContext shard, Holdups holdups) {
    this.shard = shard;
    this.holdups = holdups;
  }

  void reserve(Link link, Partition partition, Request.Reserve reserve) {
    if (!link.rights().include(Rights.WRITE)) {
      Holdups.decline(link, reserve.id(), Reason.FORBIDDEN);
    } else if (Holdups.mayVote(link, partition, reserve.id())) {
      vote(link, partition, reserve);
    }
  }

  private void vote(Link link, Partition partition, Request.Reserve reserve) {
    byte[] key = reserve.key();
    Version version = reserve.version();
    if (!isPlausible(partition, key, version)) {
      Holdups.decline(link, reserve.id(), Reason.BAD_VERSION);
      return;
    }
    if (partition.reservations.hasLapsed(version) && !hasAccepted(partition, key, version)) {
      Holdups.decline(link, reserve.id(), Reason.OLD_ERA);
      return;
    }
    long patienceNanos = Math.min(reserve.budgetMicros() * 1000L, MOST_PATIENCE_NANOS);
    if (!partition.reservations.reserve(key, version, shard.now() + patienceNanos)) {
      shard.counters().add(Event.WRITES_REFUSED, 1);
      Holdups.decline(link, reserve.id(), Reason.BUSY);
      return;
    }
    // The vote is cast now. The disk only delays it, as the network might.
    Reply vote = new Reply.Reserved(reserve.id(), partition.stamp());
    if (partition.isSaving()) {
      sendWhenSaved(link, partition, vote);
    } else {
      link.send(vote);
    }
  }

  private void sendWhenSaved(Link link, Partition partition, Reply vote) {
    shard.store().hurry();
    holdups.await(link, vote.id(), partition::whenSaved, () -> link.send(vote));
  }

  private boolean hasAccepted(Partition partition, byte[] key, Version version) {
    return shard.store().newestAccepted(partition.id, key).isAtLeast(version);
  }

  boolean isPlausible(Partition partition, byte[] key, Version version) {
    long counter = version.counter();
    return counter > 0
        && version.step() == 0
        && (counter <= LAST_SMALL_COUNTER
            || counter - MAX_COUNTER_JUMP
                <= Math.max(
                    Math.max(partition.floor(), partition.state.watermarks().ceiling()),
                    shard.store().newestAccepted(partition.id, key).counter()));
  }
}
