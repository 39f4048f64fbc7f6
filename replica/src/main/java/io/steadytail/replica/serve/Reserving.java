package io.steadytail.replica.serve;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import org.jspecify.annotations.Nullable;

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
  private final Voice voice;

  Reserving(ShardContext shard, Holdups holdups, Voice voice) {
    this.shard = shard;
    this.holdups = holdups;
    this.voice = voice;
  }

  /** Answers a write's first step, once that has been admitted. */
  void propose(
      Link link,
      Partition partition,
      Request.Read read,
      @Nullable Entry entry,
      Time time,
      long arrivedNanos) {
    long dueNanos = arrivedNanos + patienceNanos(read.budgetMicros());
    if (read.writer() == Request.Read.NO_WRITER) {
      Version held = entry == null ? Version.ABSENT : entry.version();
      partition.slots.of(Slots.of(read.key())).noteRead(read.key(), held);
    } else if (partition.reservations.wasReleased(read.key(), read.writer())
        || partition.reservations.hasChosen(read.key(), read.writer())) {
      // Nothing more would come to end its reservation.
      Holdups.decline(link, read.id(), Reason.ABSTAINS);
      return;
    }
    Version proposed =
        read.writer() == Request.Read.NO_WRITER
            ? Version.ABSENT
            : partition.reservations.propose(
                read.key(), entry, read.writer(), voice.nowNanos(), dueNanos);
    cast(link, partition, voice.heldToWrite(read, partition, entry, proposed, time));
  }

  void release(Link link, Partition partition, Request.Release release) {
    if (link.rights().include(Rights.WRITE)) {
      partition.reservations.release(release.key(), release.writer());
    }
  }

  void reserve(Link link, Partition partition, Request.Reserve reserve) {
    if (!link.rights().include(Rights.WRITE)) {
      Holdups.decline(link, reserve.id(), Reason.FORBIDDEN);
    } else if (!partition.isOpenTo(link)) {
      Holdups.decline(link, reserve.id(), Reason.READ_ONLY);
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
    if (partition.reservations.wasReleased(key, version.writer())
        && !hasAccepted(partition, key, version)) {
      Holdups.decline(link, reserve.id(), Reason.ABSTAINS);
      return;
    }
    long patienceNanos = patienceNanos(reserve.budgetMicros());
    if (!partition.reservations.reserve(key, version, shard.now() + patienceNanos)) {
      shard.counters().add(Event.WRITES_REFUSED, 1);
      Holdups.decline(link, reserve.id(), Reason.BUSY);
      return;
    }
    cast(link, partition, new Reply.Reserved(reserve.id(), partition.stamp()));
  }

  private static long patienceNanos(int budgetMicros) {
    return Math.min(budgetMicros * 1000L, MOST_PATIENCE_NANOS);
  }

  /** A higher ceiling must be saved first. That only delays the vote, as the network might. */
  private void cast(Link link, Partition partition, Reply vote) {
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
