package io.steadytail.replica.slot;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.engine.Group;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.ChainCodec;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainProtos;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.peer.SlotListing.Head;
import io.steadytail.replica.peer.SlotListing.OpenClaim;
import io.steadytail.replica.peer.SlotMark;
import io.steadytail.replica.peer.Unshared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a replica holds of one slot's chain. Get it anew from {@link SlotLogs} for each step, since
 * a disk that turns bad drops it.
 *
 * <p>Invariant: at each point of the log, the store has the items of every entry up to the saved
 * position, or newer ones, or has purged them (S5, S9).
 */
public final class SlotLog {
  /** What became of a decided entry. */
  public enum Applied {
    APPLIED,
    /** Its position had been reached. */
    HELD,
    /** The entry before it is missing. */
    GAP,
    /** It is from before a purge, or found no room. A pull has been asked for. */
    NEEDS_PULL,
    /** This replica takes no part under that fence. */
    OTHER_FENCE
  }

  private static final int MEMBERS = 3;

  final Partition partition;

  /** It never changes, but is replaced. An idle slot is thus one object, and one cache miss. */
  List<Claim> claims = List.of();

  @Nullable Unshared unshared;

  private final SlotLogs all;
  private final SlotMemory memory;
  private final int slot;
  private long position;
  private long durablePosition;
  private long listedPosition;

  /** The position of the last listed joint entry that only its source may have. */
  private long listedTransaction;

  private boolean isSwitched;
  private boolean isDurablySwitched;

  // Its last records in the shard's rings.
  private long newestEntry = Ring.NONE;
  private long newestReceipts = Ring.NONE;

  // The highest ballot. A promise needs no disk, since a start takes a new fence (C5).
  private long promisedRank;
  private int promisedEpoch;
  private long promisedNumber;

  SlotLog(SlotLogs all, int slot, SlotMark saved) {
    this.all = all;
    this.slot = slot;
    partition = all.partition;
    memory = partition.shard.slotMemory();
    position = saved.position();
    durablePosition = position;
    isSwitched = saved.isSwitched();
    isDurablySwitched = isSwitched;
    unshared = saved.unshared();
  }

  public int slot() {
    return slot;
  }

  /** Of the last entry that it has taken, durable or not yet. */
  public long position() {
    return position;
  }

  public long durablePosition() {
    return durablePosition;
  }

  public Ballot promised() {
    return new Ballot(promisedRank, promisedEpoch, promisedNumber);
  }

  /** Returns false if it has promised this ballot or a higher one. */
  public boolean promise(Ballot ballot) {
    if (promised().isAtLeast(ballot)) {
      return false;
    }
    promisedRank = ballot.fenceRank();
    promisedEpoch = ballot.epoch();
    promisedNumber = ballot.number();
    return true;
  }

  /** Whether it has taken an entry that names a key (S14). */
  public boolean isSwitched() {
    return isSwitched;
  }

  public boolean isDurablySwitched() {
    return isDurablySwitched;
  }

  /** Whether the slot has switched or may have, so that it takes no rounds. */
  public boolean hasBegun() {
    return isSwitched || listedPosition > position || !claims.isEmpty();
  }

  /** S9 and S17: a peer's disk may hold a decided entry that no other replica remembers. */
  public boolean mayVote() {
    return partition.votes()
        && listedPosition <= position()
        && !partition.reservations.awaitsLostEntries();
  }

  /** S10: whether it may offer and second entries that are adopted or empty. */
  public boolean mayClose() {
    return all.takesPart() && listedPosition <= position();
  }

  /** Whether to take up a new entry. Its claim then holds its room. */
  public Store.Put roomFor(ChainEntry entry) {
    Store store = partition.shard.store();
    Store.Put room = store.roomFor(partition.id, entry.items());
    boolean isCrowded =
        !memory.hasRoomToClaim(entry.bytes())
            || (!store.hasRoomForKeysUnderWay(partition.shard.indexBytesUnderWay())
                && entry.items().stream()
                    .anyMatch(item -> store.get(partition.id, item.key()) == null));
    return room == Store.Put.ACCEPTED && isCrowded ? Store.Put.BUSY : room;
  }

  public boolean hasRoomFor(ChainEntry entry) {
    return roomFor(entry) == Store.Put.ACCEPTED;
  }

  /** For a home, as it offers the entry. */
  public Claim claim(ChainEntry entry) {
    return add(new Claim(this, entry.position(), entry.era(), entry, entry.joint(), null, false));
  }

  /** For a second, as it accepts, or for a home that hears of an unfinished entry. */
  public void remember(Intent intent) {
    remember(intent, false);
  }

  /** The highest at the next position. */
  public @Nullable Intent intent() {
    return intentAt(position() + 1);
  }

  public boolean isClaimed(byte[] key) {
    return claims.stream().anyMatch(claim -> claim.covers(key));
  }

  /** An item that a claim shows, since the store shows it only once it is durable. */
  public @Nullable Item claimedItem(byte[] key, Version version) {
    for (Claim claim : claims) {
      ChainEntry entry = claim.isTaken ? claim.entry : null;
      for (Item item : entry == null ? List.<Item>of() : entry.items()) {
        if (item.version().equals(version) && Arrays.equals(item.key(), key)) {
          return item;
        }
      }
    }
    return null;
  }

  private boolean isClaimedAt(long at) {
    for (Claim claim : claims) {
      if (claim.position == at) {
        return true;
      }
    }
    return false;
  }

  /** For the home that has just decided it. Two replicas lacked it, so no purge has passed it. */
  public Applied applyOwn(ChainEntry entry) {
    return apply(entry, new ItemSource.Decided(Integer.MAX_VALUE, partition.stamp().fence()));
  }

  /** For an entry that a peer has sent under the fence of this stamp. */
  public Applied apply(ChainEntry entry, long fence) {
    return apply(entry, new ItemSource.Decided(entry.era(), fence));
  }

  private Applied apply(ChainEntry entry, ItemSource.Decided source) {
    Invariant.check(entry.slot() == slot, "an entry goes to its own slot");
    if (!all.takesPart() || source.fence() != partition.stamp().fence()) {
      return Applied.OTHER_FENCE;
    } else if (entry.position() != position() + 1) {
      return entry.position() <= position() ? Applied.HELD : Applied.GAP;
    }
    var mark =
        new SlotMark(
            entry.position(),
            isSwitched || !entry.keys().isEmpty(),
            entry.joint() ? with(entry.position()) : unshared);
    Group group = groupOf(entry.items(), mark);
    boolean admitted = isClaimedAt(entry.position());
    if (partition.ingest.take(group, source, admitted) != Ingest.Result.STORED) {
      all.pullSoon();
      return Applied.NEEDS_PULL;
    }
    keep(entry);
    advanceTo(mark);
    if (entry.joint()) {
      entry.keys().forEach(all.rightOfWay::end);
      if (claims.stream().anyMatch(Claim::isAwaited)) {
        partition.shard.store().commitSoon();
      }
    }
    all.listener.applied(entry);
    return Applied.APPLIED;
  }

  /** S13: stores the keys of a peer's transactions up to a position, which it does not reach. */
  public boolean takeBundle(long upTo, List<Item> items, ItemSource.Copy source) {
    long last = unshared == null ? upTo : Math.max(upTo, unshared.position());
    var mark = new SlotMark(position, isSwitched, with(last));
    if (partition.ingest.take(groupOf(items, mark), source) != Ingest.Result.STORED) {
      return false;
    }
    unshared = mark.unshared();
    return true;
  }

  /** Another disk has those, which were all that this one had at that point of its history. */
  public void noteShared(Unshared known, long headSequence) {
    if (unshared != null) {
      unshared =
          unshared.equals(known)
              ? null
              : new Unshared(unshared.position(), Math.max(unshared.afterSequence(), headSequence));
    }
  }

  private Unshared with(long transaction) {
    return new Unshared(
        transaction,
        unshared == null
            ? partition.shard.store().replication().head().sequence()
            : unshared.afterSequence());
  }

  private Group groupOf(List<Item> items, SlotMark mark) {
    boolean expectsReads = Placement.firstToRead(slot, MEMBERS) == partition.place();
    return new Group(partition.id, items, expectsReads, all.stateNumber(slot), encode(mark));
  }

  @SuppressWarnings("ReferenceEquality")
  private void keep(ChainEntry entry) {
    for (Claim claim : claims) {
      claim.isTaken |= claim.entry == entry;
    }
    List<Receipt.Kept> receipts = new ArrayList<>(entry.receipts().size());
    for (Receipt receipt : entry.receipts()) {
      receipts.add(new Receipt.Kept(receipt, entry.position()));
    }
    newestReceipts = KeptReceipts.add(memory.receipts, newestReceipts, entry.position(), receipts);
    ChainCodec.writeEntry(memory.entries.begin().writeLong(newestEntry), entry);
    newestEntry = memory.entries.finish();
  }

  /** The entries past a position, or null if it no longer has them all or they fill a frame. */
  public @Nullable List<ChainEntry> entriesAfter(long held) {
    List<ChainEntry> after = new ArrayList<>();
    long bytes = 0;
    for (long name = newestEntry; after.size() < position - held; ) {
      ByteBuf record = memory.entries.read(name);
      if (record == null) {
        return null;
      }
      name = record.readLong();
      after.add(ChainCodec.readEntry(record));
      bytes += after.getLast().bytes();
      if (bytes > ChainEntry.MAX_BYTES) {
        return null;
      }
    }
    return after.reversed();
  }

  /** {@code birth} is the first position at which the request can have been applied (S6). */
  public Receipt.@Nullable Kept receipt(long coordinator, long request, long birth) {
    for (KeptReceipts walk = receipts(); walk.from() > birth && walk.step(); ) {
      for (Receipt.Kept kept : walk.batch()) {
        if (kept.receipt().coordinator() == coordinator && kept.receipt().request() == request) {
          return kept;
        }
      }
    }
    return null;
  }

  public boolean mayHaveLostReceipt(long birth) {
    KeptReceipts walk = receipts();
    while (walk.from() > birth) {
      if (!walk.step()) {
        return true;
      }
    }
    return false;
  }

  /** For a read that comes before a change, as it shows a key's durable version. */
  public void noteRead(byte[] key, Version version) {
    if (durablePosition > 0) {
      memory.sightings.note(this, key, version, durablePosition);
    }
  }

  /** The birth of a request that read this version of the key, or an earlier position. */
  public long birthAfter(byte[] key, Version version) {
    return memory.sightings.positionAt(this, key, version) + 1;
  }

  private KeptReceipts receipts() {
    int most = partition.shard.settings().receipts();
    return new KeptReceipts(memory.receipts, newestReceipts, position, most);
  }

  @Nullable Intent intentAt(long position) {
    Intent highest = null;
    for (Claim claim : claims) {
      Intent intent = claim.position == position ? claim.intent() : null;
      if (intent != null && (highest == null || intent.ballot().isAtLeast(highest.ballot()))) {
        highest = intent;
      }
    }
    return highest;
  }

  /** With the newest durable receipts that fit in so many bytes. */
  Head head(long receiptBytes) {
    var sent = new ArrayDeque<Receipt.Kept>();
    long from = durablePosition + 1;
    long bytesLeft = receiptBytes;
    for (KeptReceipts walk = receipts(); bytesLeft > 0 && walk.step(); ) {
      List<Receipt.Kept> durable =
          walk.batch().stream().filter(kept -> kept.position() <= durablePosition).toList();
      bytesLeft -= durable.stream().mapToLong(kept -> kept.receipt().bytes()).sum();
      if (bytesLeft >= 0) {
        durable.reversed().forEach(sent::addFirst);
        from = Math.min(from, walk.from());
      }
    }
    return new Head(
        slot, new SlotMark(durablePosition, isDurablySwitched, unshared), from, List.copyOf(sent));
  }

  void noteListed(SlotMark mark) {
    listedPosition = Math.max(listedPosition, mark.position());
    Unshared lone = mark.unshared();
    if (lone != null) {
      listedTransaction = Math.max(listedTransaction, Math.min(lone.position(), mark.position()));
    }
  }

  boolean lacksAListedTransaction() {
    return durablePosition < listedTransaction;
  }

  void forgetListed() {
    listedPosition = 0;
    listedTransaction = 0;
  }

  /** S9: call it only once all that the source had listed with it is in the log. */
  void take(Head head) {
    boolean skips = head.mark().position() > position();
    if (skips || (head.mark().position() == position && mayHaveLostReceipt(head.receiptsFrom()))) {
      newestReceipts =
          KeptReceipts.add(memory.receipts, Ring.NONE, head.receiptsFrom(), head.receipts());
    }
    if (skips) {
      newestEntry = Ring.NONE;
      var mark = new SlotMark(head.mark().position(), head.mark().isSwitched(), unshared);
      partition.shard.store().replication().putState(all.stateNumber(slot), encode(mark));
      advanceTo(mark);
      all.listener.skipped(slot);
    }
  }

  void inherit(OpenClaim open, @Nullable Intent intent) {
    if (intent != null) {
      remember(intent, true);
    }
    // The source's intent need not be the only entry that it has a claim for.
    if (open.position() > durablePosition()
        && claims.stream().noneMatch(own -> own.entry == null && isAsOld(own, open))) {
      add(new Claim(this, open.position(), open.era(), null, open.joint(), null, true));
    }
  }

  /** An empty entry outranks the intents at positions that no member's disk has reached. */
  void outrankIntents(Ballot ballot) {
    for (Claim claim : claims) {
      if (claim.accepted != null && claim.position > Math.max(position, listedPosition)) {
        remember(new Intent(ballot, emptyEntry(claim.position)), true);
      }
    }
  }

  boolean closeAlone() {
    Intent open = intent();
    return !isClaimedAt(position + 1)
        || applyOwn(open == null ? emptyEntry(position + 1) : open.entry()) == Applied.APPLIED;
  }

  private ChainEntry emptyEntry(long at) {
    int era = partition.state.eras().admission();
    return new ChainEntry(slot, at, era, List.of(), List.of(), List.of());
  }

  private static boolean isAsOld(Claim own, OpenClaim open) {
    return own.position == open.position() && own.era <= open.era() && (own.joint || !open.joint());
  }

  private void remember(Intent intent, boolean inherited) {
    ChainEntry entry = intent.entry();
    Intent held = intentAt(entry.position());
    if (entry.position() > durablePosition()
        && (held == null || !held.ballot().isAtLeast(intent.ballot()))) {
      add(
          new Claim(
              this,
              entry.position(),
              entry.era(),
              entry,
              entry.joint(),
              intent.ballot(),
              inherited));
    }
  }

  private Claim add(Claim claim) {
    Invariant.check(claim.position > durablePosition(), "only an open position is claimed");
    List<Claim> more = new ArrayList<>(claims.size() + 1);
    more.addAll(claims);
    more.add(claim);
    claims = more;
    memory.count(1, claim);
    all.noteClaims(this);
    return claim;
  }

  void endClaims(Predicate<Claim> over) {
    List<Claim> left = new ArrayList<>(0);
    for (Claim claim : claims) {
      if (over.test(claim)) {
        memory.count(-1, claim);
        claim.onEnded();
      } else {
        left.add(claim);
      }
    }
    claims = left.isEmpty() ? List.of() : left;
    all.noteClaims(this);
  }

  private void advanceTo(SlotMark mark) {
    position = mark.position();
    isSwitched = mark.isSwitched();
    unshared = mark.unshared();
    partition.shard.store().whenDurable(() -> onDurable(mark));
  }

  private void onDurable(SlotMark mark) {
    if (all.holds(this)) {
      durablePosition = mark.position();
      isDurablySwitched = mark.isSwitched();
      if (!claims.isEmpty()) {
        endClaims(claim -> claim.position <= mark.position());
      }
      all.listener.durable(slot);
    }
  }

  private static byte[] encode(SlotMark mark) {
    return ChainProtos.write(mark).toByteArray();
  }
}
