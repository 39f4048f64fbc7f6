package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.ChainMessage.Base;
import io.steadytail.replica.peer.ChainMessage.Decided;
import io.steadytail.replica.peer.ChainMessage.Known;
import io.steadytail.replica.peer.ChainMessage.Offer;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.slot.SlotLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Judges a peer's offers (S3), and stores what it has decided (S5). */
final class Second {
  private final Homes homes;
  private final Partition partition;
  private final Store store;
  private final SlotLog log;

  Second(Homes homes, int slot) {
    this.homes = homes;
    this.partition = homes.partition;
    this.store = partition.shard.store();
    this.log = partition.slots.of(slot);
  }

  ChainMessage judge(int home, Offer offer) {
    Ballot ballot = offer.intent().ballot();
    ChainEntry entry = offer.intent().entry();
    boolean onlyCloses = offer.adopts() != null || entry.receipts().isEmpty();
    if (!ballot.withNumber(0).equals(Home.reignOf(partition))
        || offer.fence() != partition.stamp().fence()) {
      return disagree();
    }
    if (!(onlyCloses ? log.mayClose() : log.mayVote())) {
      return new ChainMessage.Abstains();
    }
    if (entry.position() != log.position() + 1) {
      if (entry.position() <= log.position()) {
        Home own = homes.of(log.slot());
        own.spread.level(home, entry.position() - 1);
        own.endIfIdle();
      }
      return holds();
    }
    Intent open = log.intent();
    if (!log.promise(ballot)) {
      // A refusal is final, so a repeat gets none that the first copy did not.
      return open != null && open.ballot().equals(ballot)
          ? new ChainMessage.Seconded()
          : ballot.equals(log.promised())
              ? new ChainMessage.Abstains()
              : new ChainMessage.Outbid(log.promised().number());
    }
    if (open != null && (offer.adopts() == null || !offer.adopts().isAtLeast(open.ballot()))) {
      return new ChainMessage.Unfinished(open);
    }
    if (!onlyCloses && !Switch.agrees(partition, home, offer)) {
      partition.slots.pullSoon();
      return new ChainMessage.OtherRecords();
    }
    if (!onlyCloses && offer.flush() != homes.flushes.own()) {
      return new ChainMessage.Flushed(homes.flushes.own());
    }
    // Once it has seen a higher gate, this replica may have said that it is quiet (R16).
    if (!onlyCloses
        && (offer.gate() != partition.gate().generation()
            || offer.settled() < partition.state.eras().settled())) {
      return disagree();
    }
    // The home may not have heard yet that its requests must not run again (S17).
    if (!onlyCloses && Stamp.suggestsALoss(partition.state.eras().admission(), entry.era())) {
      return disagree();
    }
    if (!onlyCloses && !mayTake(entry)) {
      return new ChainMessage.Abstains();
    }
    Time now = partition.endsLives() && needsTheTime(offer) ? partition.time.shown() : Time.UNKNOWN;
    List<Known> known = new ArrayList<>();
    boolean objects = false;
    for (Base base : offer.bases()) {
      known.add(known(base.key(), offer.settled()));
      objects |= objects(base, known.getLast(), now);
    }
    if (objects) {
      return new ChainMessage.Objection(known, now);
    }
    log.remember(offer.intent());
    return new ChainMessage.Seconded();
  }

  /** Offers carry no standings, so whichever replica is behind learns from the news. */
  private ChainMessage disagree() {
    partition.spreadNews();
    return new ChainMessage.Abstains();
  }

  private static boolean needsTheTime(Offer offer) {
    for (Base base : offer.bases()) {
      if (base.nowMillis() != 0 || base.liveUntilMillis() != Item.NEVER) {
        return true;
      }
    }
    return false;
  }

  private boolean mayTake(ChainEntry entry) {
    return partition.admitsWrites()
        && (partition.isWhole()
            || entry.keys().stream()
                .noneMatch(key -> partition.lacks(key, store.get(partition.id, key))))
        && holdsBasesOf(entry)
        && log.hasRoomFor(entry);
  }

  /** A base that an upload wrote may be on only one peer, so the offer may depend on the pull. */
  private boolean holdsBasesOf(ChainEntry entry) {
    boolean holds = partition.ingest.holdsBasesOf(entry.items());
    if (!holds) {
      partition.slots.pullSoon();
    }
    return holds;
  }

  /** A tombstone that the home may have purged counts as absent, since results outrank it (C9). */
  private Known known(byte[] key, long settled) {
    Entry entry = store.get(partition.id, key);
    Version held = store.newestAccepted(partition.id, key);
    if (entry != null
        && entry.isTombstone()
        && entry.version().equals(held)
        && held.counter() <= settled) {
      held = Version.ABSENT;
    }
    return new Known(held, held.orNewer(partition.reservations.above(key, entry)));
  }

  /** Past its bar, a key that can't expire may rank below a plain write that overlaps it. */
  static boolean objects(Base base, Known known, Time now) {
    Version least =
        !base.pastBar() ? known.highest() : base.mortal() ? known.held() : base.version();
    boolean clocksDiffer =
        !now.settled()
            || now.millis() > base.nowMillis()
            || base.nowMillis() - now.millis() > Time.TOLERANCE_MILLIS;
    return !base.version().isAtLeast(least)
        || (base.liveUntilMillis() != Item.NEVER && base.liveUntilMillis() <= now.millis())
        || (base.nowMillis() != 0 && clocksDiffer);
  }

  void store(Decided decided, Consumer<ChainMessage> answer) {
    Intent own = decided.seconded() == null ? null : log.intent();
    if (own != null
        && own.ballot().equals(decided.seconded())
        && own.entry().position() == decided.upTo()) {
      log.apply(own.entry(), decided.fence());
    }
    decided.entries().forEach(entry -> log.apply(entry, decided.fence()));
    if (log.position() < decided.upTo()) {
      if (decided.entries().isEmpty() && decided.seconded() == null) {
        partition.slots.pullSoon();
      }
      if (decided.fence() != partition.stamp().fence()) {
        partition.spreadNews();
      }
      answer.accept(holds());
      return;
    }
    int attempt = partition.attempt();
    store.whenDurable(
        () ->
            answer.accept(attempt == partition.attempt() ? holds() : new ChainMessage.Abstains()));
  }

  /** Only a voter's disk counts toward an acknowledgement (R4). */
  private ChainMessage holds() {
    SlotLog now = partition.slots.of(log.slot());
    return new ChainMessage.Holds(
        now.position(), partition.votes() ? now.durablePosition() : 0, partition.stamp().fence());
  }
}
