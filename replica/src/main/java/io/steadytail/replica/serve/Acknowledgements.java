package io.steadytail.replica.serve;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.Store;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.MirrorLink;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.slot.Claim;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Stores coordinators' writes, and acknowledges each once it is durable (R1). */
final class Acknowledgements {
  private final Voice voice;
  private final Store store;
  private final Pacer pacer;
  private final ReplicaCounters counters;
  private final Holdups holdups;
  private final Reserving reserving;
  private final Pins pins;
  private final Parts parts;

  /** Oldest first, which is the order in which the store reports them durable. */
  private final Queue<Unsynced> unsynced = new ArrayDeque<>();

  private final Runnable onOldestDurable = this::onOldestDurable;
  private long lastTimedNanos;

  /** How many writes after the oldest have been prefetched. */
  private int prefetched;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private record Unsynced(
      Link link,
      Partition partition,
      long id,
      byte[] key,
      Version version,
      int attempt,
      long beganNanos) {}

  Acknowledgements(
      ShardContext shard,
      Holdups holdups,
      Voice voice,
      Reserving reserving,
      Pins pins,
      Parts parts) {
    this.pins = pins;
    this.parts = parts;
    this.reserving = reserving;
    this.voice = voice;
    this.store = shard.store();
    this.pacer = shard.pacer();
    this.counters = shard.counters();
    this.holdups = holdups;
  }

  void write(Link link, Partition partition, Request.Write write) {
    if (!Partition.isWorthWritingAhead(write.item()) || !link.rights().include(Rights.WRITE)) {
      writeNow(link, partition, write);
    } else if (!store.writeAhead(
        List.of(write.item()), Work.FOREGROUND, () -> writeLater(link, partition, write))) {
      pacer.reportFull();
      dropWrite(link, write, Reason.BUSY);
    }
  }

  private void dropWrite(Link link, Request.Write write, Reason reason) {
    counters.add(Event.WRITES_DROPPED, 1);
    Holdups.decline(link, write.id(), reason);
  }

  /** A value that was written ahead is judged only now, as if the network had been slow. */
  private void writeLater(Link link, Partition partition, Request.Write write) {
    voice.readClock();
    writeNow(link, partition, write);
  }

  private void writeNow(Link link, Partition partition, Request.Write write) {
    Reason refusal = store(link, partition, write);
    if (refusal != null) {
      if (refusal != Reason.FORBIDDEN && refusal != Reason.BAD_VERSION) {
        partition.reservations.onDeclined(write.item().key(), write.item().version());
      }
      dropWrite(link, write, refusal);
      return;
    }
    counters.add(Event.WRITES, 1);
    partition.reservations.onStored(write.item().key(), write.item().version());
    if (write.prompt()) {
      store.commitSoon();
    }
    if (Holdups.mayVote(link, partition, write.id()) && holdups.beginWait(link, write.id())) {
      unsynced.add(
          new Unsynced(
              link,
              partition,
              write.id(),
              write.item().key(),
              write.item().version(),
              partition.attempt(),
              voice.nowNanos()));
      store.whenDurable(onOldestDurable);
    }
  }

  private void onOldestDurable() {
    if (--prefetched < 0) {
      prefetch();
    }
    Unsynced write = unsynced.remove();
    holdups.endWait();
    write.partition().reservations.onDurable(write.key(), write.version());
    if (write.beganNanos() != lastTimedNanos) {
      // The first write of a batch stands for it.
      lastTimedNanos = write.beganNanos();
      voice.readClock();
      voice.meter.synced(write.beganNanos(), voice.nowNanos());
    }
    acknowledgeUnlessClaimed(write);
  }

  private void acknowledgeUnlessClaimed(Unsynced write) {
    Claim claim = write.partition().slots.holdingUpWrite(write.key(), write.version());
    if (claim == null) {
      acknowledge(write.link(), write.partition(), write.id(), write.attempt());
    } else {
      awaitClaim(write, claim);
    }
  }

  private void awaitClaim(Unsynced write, Claim claim) {
    if (pins.isWorthWaiting(write.partition(), write.key(), claim, write.beganNanos())) {
      holdups.await(
          write.link(), write.id(), pins.endOf(claim), () -> acknowledgeUnlessClaimed(write));
    } else {
      Holdups.decline(write.link(), write.id(), Reason.ABSTAINS);
    }
  }

  /** A commit's writes end together, and have left the processor's caches while they waited. */
  private void prefetch() {
    int count = Math.min(unsynced.size(), Lookups.MAX);
    long sum = 0;
    Iterator<Unsynced> writes = unsynced.iterator();
    for (int i = 0; i < count; i++) {
      Unsynced write = writes.next();
      sum += write.partition.stamp().epoch() + write.key.length + write.version.writer();
    }
    writes = unsynced.iterator();
    for (int i = 0; i < count; i++) {
      sum += writes.next().partition.reservations.touch();
    }
    writes = unsynced.iterator();
    for (int i = 0; i < count; i++) {
      Unsynced write = writes.next();
      sum += write.partition.reservations.touch(write.key);
    }
    touched = sum;
    prefetched = count - 1;
  }

  /** Stores a live write, even while catching up, or says why not. */
  private @Nullable Reason store(Link link, Partition partition, Request.Write write) {
    Item item = write.item();
    if (!link.rights().include(Rights.WRITE) || !mayStorePlainly(link, item)) {
      return Reason.FORBIDDEN;
    }
    if (!partition.takesStoresOf(link)) {
      return ifVoting(partition, Reason.READ_ONLY);
    }
    if (!reserving.isPlausible(partition, item.key(), item.version())) {
      return Reason.BAD_VERSION;
    }
    Item stored = item.value() == null ? Item.tombstone(item.key(), item.version()) : item;
    var source = new ItemSource.Coordinator(write.era(), write.fence());
    Ingest.Result result =
        stored.type().isPaged()
            ? parts.commit(partition, stored, source)
            : partition.ingest.take(stored, source, Work.FOREGROUND);
    return switch (result) {
      case STORED -> null;
      case BUSY -> holdups.reasonFor(Store.Put.BUSY);
      case DISK_FULL -> Reason.DISK_FULL;
      case INDEX_FULL -> Reason.INDEX_FULL;
      case OLD_ERA -> Reason.OLD_ERA;
      case LAPSED -> ifVoting(partition, Reason.OLD_ERA);
      case NO_BASE -> Reason.ABSTAINS;
      case OTHER_FENCE, UNSHARED -> ifVoting(partition, Reason.UNRESERVED);
    };
  }

  /**
   * Only a mirror may bring a collection that was not uploaded, and commands rely on its layout and
   * its size.
   */
  private static boolean mayStorePlainly(Link link, Item item) {
    byte[] value = item.value();
    return item.type() == ValueType.STRING
        || (item.type().isPaged() && value != null)
        || (link instanceof MirrorLink
            && value != null
            && value.length <= Limits.MAX_CHANGED_VALUE_BYTES
            && Table.isValue(item.type(), value));
  }

  private static Reason ifVoting(Partition partition, Reason reason) {
    return partition.votes() ? reason : partition.isVoter() ? Reason.CATCHING_UP : Reason.NOT_VOTER;
  }

  private void acknowledge(Link link, Partition partition, long id, int attempt) {
    if (partition.isSaving()) {
      acknowledgeWhenSaved(link, partition, id, attempt);
    } else if (attempt != partition.attempt()) {
      // The write may have been sifted out since it was stored.
      Holdups.decline(link, id, Reason.CATCHING_UP);
    } else if (Holdups.mayVote(link, partition, id)) {
      link.send(new Reply.Stored(id, partition.stamp()));
    }
  }

  private void acknowledgeWhenSaved(Link link, Partition partition, long id, int attempt) {
    holdups.await(link, id, partition::whenSaved, () -> acknowledge(link, partition, id, attempt));
  }
}
