package io.steadytail.replica.serve;

import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.LentValue;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held.Role;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.slot.Claim;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads, from durable state only. What it can't vouch for, it declines (R2).
 *
 * <p>Each wait has a method of its own, as a lambda's first use discards the compiled method that
 * holds it.
 */
final class Votes {
  /** After this long with only background requests, pacing their writes would protect nobody. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private final ShardContext shard;
  private final Store store;
  private final Pacer pacer;
  private final ReplicaCounters counters;
  private final Holdups holdups;
  private final Voice voice;
  private final Pins pins;
  private final Reserving reserving;
  private final DiskReads disk;
  private final ReplyLine replies;
  private final PagedReads paged;
  private boolean hasVoted;
  private long askedNanos;

  Votes(ShardContext shard, Holdups holdups, Voice voice, Pins pins, Reserving reserving) {
    this.reserving = reserving;
    this.pins = pins;
    this.shard = shard;
    this.store = shard.store();
    this.pacer = shard.pacer();
    this.counters = shard.counters();
    this.holdups = holdups;
    this.voice = voice;
    this.disk = new DiskReads(shard, voice);
    this.replies = new ReplyLine(shard, holdups);
    this.paged = new PagedReads(shard, holdups, voice, replies);
    askedNanos = shard.now();
  }

  void read(Link link, Partition partition, Request.Read read) {
    if (isToWrite(read) && !link.rights().include(Rights.WRITE)) {
      Holdups.decline(link, read.id(), Reason.FORBIDDEN);
    } else if (isToWrite(read) && !partition.admitsWrites()) {
      abstain(link, read);
    } else if (isPlainWrite(read) && partition.slots.rightOfWay.covers(read.key())) {
      giveWay(link, partition, read);
    } else if (!read.background()) {
      askedNanos = voice.nowNanos();
      lookUp(link, partition, read, askedNanos);
    } else if (isToWrite(read) && voice.nowNanos() - askedNanos >= IDLE_NANOS) {
      lookUp(link, partition, read, voice.nowNanos());
    } else {
      readInTurn(link, partition, read);
    }
  }

  void readAfter(Consumer<Runnable> event, Link link, Partition partition, Request.Read read) {
    lookUpAfter(event, link, partition, read, voice.nowNanos());
  }

  private void lookUp(Link link, Partition partition, Request.Read read, long arrivedNanos) {
    lookUp(link, partition, read, arrivedNanos, null);
  }

  private void lookUp(
      Link link,
      Partition partition,
      Request.Read read,
      long arrivedNanos,
      @Nullable PageReader pages) {
    if (!mayVote(link, partition, read)) {
      return;
    }
    if (partition.isSaving() && isToWrite(read)) {
      lookUpWhenSaved(link, partition, read, arrivedNanos);
      return;
    }
    Stamp stamp = stampOf(partition);
    if (stamp == null) {
      abstain(link, read);
      return;
    }
    Entry entry;
    ByteBuffer cached = null;
    if (read.want() == Want.VALUE) {
      Store.Found found = store.getWithValue(partition.id, read.key());
      entry = found == null ? null : found.entry();
      cached = found == null ? null : found.cached();
    } else {
      entry = store.get(partition.id, read.key());
    }
    boolean expires = entry != null && entry.hasExpiry();
    // Another replica's value may expire, though this one doesn't.
    Time now =
        expires || isToWrite(read)
            ? Expiring.shown(partition, entry, isToWrite(read))
            : voice.timeOf(partition);
    boolean due = entry != null && expires && Expiring.isDue(partition, entry, now);
    Claim claim =
        isPlainWrite(read)
            ? null
            : partition.slots.holdingUpRead(
                read.key(), entry == null ? Version.ABSENT : entry.version(), arrivedNanos);
    if (partition.lacks(read.key(), entry)
        || (!isPlainWrite(read) && partition.slots.mayPassALoneResult(read.key()))) {
      abstain(link, read);
    } else if (claim != null) {
      awaitClaim(link, partition, read, claim, arrivedNanos);
    } else if (entry != null && Pins.hides(partition, entry, due)) {
      awaitRound(link, partition, read, arrivedNanos);
    } else if (entry != null && due) {
      expire(link, partition, stamp, read, entry, now, arrivedNanos);
    } else if (isToWrite(read)) {
      admitWrite(link, partition, read, entry, now, arrivedNanos);
    } else if (read.want() == Want.VALUE && entry != null && !entry.isTombstone()) {
      if (entry.type().isPaged()) {
        readPages(link, partition, stamp, read, now, arrivedNanos, pages);
      } else if (cached == null && !disk.isQuickEnoughFor(read)) {
        voteFromMemory(link, partition, stamp, read, entry, null, now);
      } else if (!replies.admits(
          link, entry.valueBytes(), cached == null ? disk.largeBytes() : 0)) {
        awaitRoom(link, partition, read, entry, arrivedNanos);
      } else if (cached != null) {
        voteFromMemory(link, partition, stamp, read, entry, cached, now);
      } else if (holdups.admitRead(link, read.id(), read.hedge(), true)) {
        readFromDisk(link, partition, stamp, read, entry, now, arrivedNanos);
      }
    } else {
      voteFromMemory(link, partition, stamp, read, entry, null, now);
    }
  }

  /** Readers may need its vote under the unsaved epoch or fence, and will then ask again. */
  private @Nullable Stamp stampOf(Partition partition) {
    Stamp stamp = partition.stampForReads();
    if (partition.isSaving() && (stamp == null || !stamp.combinesWith(partition.stamp()))) {
      store.hurry();
    }
    return stamp;
  }

  private boolean mayVote(Link link, Partition partition, Request.Read read) {
    if (read.want() == Want.TO_SECOND && !partition.votes() && second(link, partition, read)) {
      return false;
    }
    boolean votes = Holdups.mayVote(link, partition, read.id());
    if (!votes && partition.isVoter()) {
      voice.meter.setBack(voice.nowNanos());
    } else if (votes && !hasVoted) {
      hasVoted = true;
      voice.meter.warmUp(voice.nowNanos());
    }
    return votes;
  }

  /** Returns whether it has answered. */
  private boolean second(Link link, Partition partition, Request.Read read) {
    Stamp stamp = partition.proxy.stampToSecond();
    if (stamp != null) {
      link.send(voice.held(read.id(), stamp, null, null, Role.SECONDER, partition.time.shown()));
    }
    return stamp != null;
  }

  private void voteFromMemory(
      Link link,
      Partition partition,
      Stamp stamp,
      Request.Read read,
      @Nullable Entry entry,
      @Nullable ByteBuffer value,
      Time now) {
    if (!holdups.admitRead(link, read.id(), read.hedge(), false)) {
      return;
    }
    counters.add(value == null ? Event.VERSION_READS : Event.VALUE_READS, 1);
    Reply.Held vote =
        voice.held(read.id(), stamp, entry, null, partition.roleForReads(read.key()), now);
    if (value == null) {
      link.send(vote);
    } else if (value.remaining() < Bulky.LARGE_BYTES) {
      link.lend(new LentValue(vote, value));
    } else {
      link.send(new LentValue(vote, value).copy());
    }
  }

  /** A write is admitted at its first step, so that a refusal means "not applied" (R1). */
  private void admitWrite(
      Link link,
      Partition partition,
      Request.Read read,
      @Nullable Entry entry,
      Time now,
      long arrivedNanos) {
    if (!partition.isOpenTo(link)) {
      Holdups.decline(link, read.id(), Reason.READ_ONLY);
      return;
    }
    Reason refusal =
        pacer.admitWrite() ? lackOfRoom(entry == null, read.want() == Want.TO_DELETE) : Reason.BUSY;
    counters.add(refusal == null ? Event.VERSION_READS : Event.WRITES_REFUSED, 1);
    if (refusal == null) {
      reserving.propose(link, partition, read, entry, now, arrivedNanos);
    } else {
      Holdups.decline(link, read.id(), refusal);
    }
  }

  private @Nullable Reason lackOfRoom(boolean newKey, boolean tombstone) {
    Reason refusal = holdups.reasonFor(store.room(newKey, tombstone));
    if (refusal != null || !newKey) {
      return refusal;
    }
    long underWay = shard.indexBytesUnderWay();
    return store.hasRoomForKeysUnderWay(underWay) ? null : Reason.BUSY;
  }

  /** Someone waits for a backup, so it gets a move's floor rather than a trickle. */
  private void readInTurn(Link link, Partition partition, Request.Read read) {
    shard.debt().note(Work.REBALANCE, false, true);
    Entry entry = store.get(partition.id, read.key());
    long bytes = entry == null || entry.isTombstone() ? 0 : entry.valueBytes();
    Cost cost =
        read.want() == Want.VALUE
            ? new Cost(1, bytes, 0, bytes)
            : isToWrite(read) ? new Cost(0, 0, 1024, 1024) : Cost.CPU_ONLY;
    holdups.awaitTurn(
        link,
        read.id(),
        then -> pacer.submit(Work.REBALANCE, cost, then),
        lookUpLater(link, partition, read, voice.nowNanos()));
  }

  private void lookUpWhenSaved(
      Link link, Partition partition, Request.Read read, long arrivedNanos) {
    store.hurry();
    lookUpAfter(partition::whenSaved, link, partition, read, arrivedNanos);
  }

  private void awaitRound(Link link, Partition partition, Request.Read read, long arrivedNanos) {
    if (pins.isWorthWaiting(partition, read.key(), arrivedNanos)) {
      lookUpAfter(pins.aMomentLater(), link, partition, read, arrivedNanos);
    } else {
      abstain(link, read);
    }
  }

  private void awaitClaim(
      Link link, Partition partition, Request.Read read, Claim claim, long arrivedNanos) {
    if (pins.isWorthWaiting(partition, read.key(), claim, arrivedNanos)) {
      lookUpAfter(pins.endOf(claim), link, partition, read, arrivedNanos);
    } else {
      abstain(link, read);
    }
  }

  private void giveWay(Link link, Partition partition, Request.Read read) {
    readAfter(
        then -> partition.slots.rightOfWay.afterwards(read.key(), read.writer(), then),
        link,
        partition,
        read);
  }

  private void readFromDisk(
      Link link,
      Partition partition,
      Stamp stamp,
      Request.Read read,
      Entry entry,
      Time now,
      long arrivedNanos) {
    Runnable onNoRoom = () -> awaitRoom(link, partition, read, entry, arrivedNanos);
    disk.read(
        link,
        partition.id,
        stamp,
        partition.roleForReads(read.key()),
        read,
        entry,
        now,
        arrivedNanos,
        onNoRoom);
  }

  private void readPages(
      Link link,
      Partition partition,
      Stamp stamp,
      Request.Read read,
      Time now,
      long arrivedNanos,
      @Nullable PageReader earlier) {
    Consumer<@Nullable PageReader> again =
        reader -> {
          voice.readClock();
          lookUp(link, partition, read, arrivedNanos, reader);
        };
    Role role = partition.roleForReads(read.key());
    var vote = new PagedReads.Vote(link, read, stamp, role, now, arrivedNanos, again);
    paged.read(partition, vote, earlier, disk.isQuickEnoughFor(read));
  }

  private void awaitRoom(
      Link link, Partition partition, Request.Read read, Entry entry, long arrivedNanos) {
    Runnable lookUp = lookUpLater(link, partition, read, arrivedNanos);
    replies.await(link, read, entry.valueBytes(), arrivedNanos, lookUp);
  }

  private void abstain(Link link, Request.Read read) {
    counters.add(Event.ABSTENTIONS, 1);
    Holdups.decline(link, read.id(), Reason.ABSTAINS);
  }

  /**
   * Each commit may bring a busy key's next value, which would have to be expired in turn. A reader
   * is then told how the key stood now, as if the network had delayed that vote.
   */
  private void expire(
      Link link,
      Partition partition,
      Stamp stamp,
      Request.Read read,
      Entry due,
      Time now,
      long arrivedNanos) {
    if (!partition.expire(due, Work.FOREGROUND)) {
      pacer.reportFull();
      Holdups.decline(link, read.id(), Reason.BUSY);
    } else if (isToWrite(read) || Expiring.mayBeRenewed(partition, due)) {
      lookUpAfter(holdups::commitAndThen, link, partition, read, arrivedNanos);
    } else {
      Role role = partition.roleForReads(read.key());
      Reply.Held absent = voice.held(read.id(), stamp, Expiring.tombstoneOf(due), null, role, now);
      Runnable lookUp = lookUpLater(link, partition, read, arrivedNanos);
      holdups.await(
          link,
          read.id(),
          holdups::commitAndThen,
          () -> {
            if (Expiring.hasSuccessor(partition, due)) {
              counters.add(Event.VERSION_READS, 1);
              link.send(absent);
            } else {
              lookUp.run();
            }
          });
    }
  }

  private void lookUpAfter(
      Consumer<Runnable> event,
      Link link,
      Partition partition,
      Request.Read read,
      long arrivedNanos) {
    holdups.await(link, read.id(), event, lookUpLater(link, partition, read, arrivedNanos));
  }

  private Runnable lookUpLater(
      Link link, Partition partition, Request.Read read, long arrivedNanos) {
    return () -> {
      voice.readClock();
      lookUp(link, partition, read, arrivedNanos);
    };
  }

  /** Its version outranks any result that is still to come, and it is shown no value. */
  private static boolean isPlainWrite(Request.Read read) {
    return isToWrite(read) && read.writer() != Request.Read.NO_WRITER;
  }

  private static boolean isToWrite(Request.Read read) {
    return read.want() == Want.TO_WRITE || read.want() == Want.TO_DELETE;
  }
}
