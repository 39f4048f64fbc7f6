package io.steadytail.replica.partition;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Integrity;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply.Held.Role;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.paged.PartCopies;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.slot.SlotLogs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one partition: its saved state, and its way to the other holders.
 *
 * <p>Invariant: no standing, and no vote for a write, leaves while a change of state is unsaved. So
 * whatever others rely on survives a crash. Reads go on meanwhile, under a {@link ReadStamp}.
 */
public final class Partition {
  /** Listings and fetches wait their turn at the peer, so only silence fails them quickly. */
  private static final int RETRIES_A_PACED_CALL_LASTS = 10;

  /** From here on, keeping a value out of the commits of small ones is worth a second sync. */
  private static final int LARGE_VALUE_BYTES = 32 << 10;

  public final int id;
  public final PartitionState state;
  public final ShardContext shard;
  public final AgreedTime time = new AgreedTime(this);
  public final OwnIncarnation incarnation = new OwnIncarnation(this);

  /** What it is known to lack, while it votes but is not whole. */
  public final MissingKeys missing;

  public final HeldRecords records;
  public final SlotLogs slots;
  public final Reservations reservations;
  public final Barrier barrier;
  public final Ingest ingest;
  public final ProxyVote proxy;
  public final PartCopies copies = new PartCopies(this);
  public final AcceptedDisks accepted = new AcceptedDisks(this);

  /** The peers from which a pull has found no room here, since one last reached their heads. */
  public final Set<Integer> starvedOf = new TreeSet<>();

  /** How far into each peer's history it has taken the deletes, past a cursor that is held up. */
  public final Map<Integer, Position> deletesTaken = new TreeMap<>();

  private final Consumer<PeerMessage> onAnswer;
  private final ReadStamp readStamp = new ReadStamp(this);
  private boolean whole;
  private boolean knowsEveryVersion;
  private int attempt;
  private Stamp stamp;
  private List<Integer> sources = List.of();
  private @Nullable Placement derivedFrom;
  private boolean voter;
  private long floor;
  private WriteGate gate = WriteGate.FIRST;

  /** Its place among the members. A newcomer stands in its leaver's. */
  private int place;

  private boolean unsaved;
  private int savesInFlight;
  private boolean closed;
  private boolean admitsWrites = true;

  /**
   * @param onAnswer hears of each answer before its caller does
   */
  public Partition(
      int id, PartitionState state, ShardContext shard, Consumer<PeerMessage> onAnswer) {
    this.id = id;
    this.state = state;
    this.shard = shard;
    this.onAnswer = onAnswer;
    this.missing = new MissingKeys(shard.missingBudget());
    this.records = new HeldRecords(this);
    this.slots = new SlotLogs(this);
    this.reservations = new Reservations(this);
    this.ingest = new Ingest(this);
    this.proxy = new ProxyVote(this);
    this.barrier = new Barrier(this);
    this.stamp = new Stamp(0, 0, 0);
    state.onUnsaved(() -> unsaved = !closed);
    state.onBad(slots::forget);
    if (state.isBad() && !state.isOnlyCopied()) {
      slots.forget();
    }
    derive();
  }

  /** Whether the replica has caught up since it started, values included. */
  public boolean isWhole() {
    return whole;
  }

  /** Whether it lacks something that another member holds, for want of room. */
  public boolean isStarved() {
    return !starvedOf.isEmpty()
        && !holdsEveryWrite()
        && starvedOf.stream()
            .anyMatch(node -> sources.contains(node) && !shard.peers().isRemoved(node));
  }

  /** How many of its values and records are known to be unreadable. */
  public long damagedValues() {
    Integrity integrity = shard.store().integrity();
    return (long) integrity.damagedValues(id) + integrity.damagedValues(records.id);
  }

  /** Whether, for all that is known, the next start could read everything that it holds (R9). */
  public boolean isIntact() {
    return damagedValues() == 0 && !shard.store().integrity().isInDoubt();
  }

  /** Only catch-up calls it, as it takes a step. */
  public void noteProgress(boolean hasEveryVersion, boolean hasEveryValue) {
    if (hasEveryVersion && !knowsEveryVersion) {
      reservations.resume();
      state.votes().noteVoting();
    }
    knowsEveryVersion = hasEveryVersion;
    whole = hasEveryValue;
    if (whole) {
      slots.endCatchUp();
    }
    // Becoming whole changes the state, and is about to be saved.
    if (!hasEveryVersion || (!hasEveryValue && !isSaving())) {
      renewReadStamp();
    }
  }

  /** Rises each time that catch-up starts over, which abandons whatever was under way. */
  public int attempt() {
    return attempt;
  }

  public void abandonAttempt() {
    attempt++;
    readStamp.forget();
    proxy.end();
    slots.endCatchUp();
    reservations.forgetOpen();
  }

  public Stamp stamp() {
    return stamp;
  }

  /** For a voter's answer to a read. Null if it can give none until its state is saved. */
  public @Nullable Stamp stampForReads() {
    return isSaving() ? readStamp.get() : stamp;
  }

  /** What its vote on a key counts for, under that stamp. */
  public Role roleForReads(byte[] key) {
    if (!boundsReads()) {
      return Role.VOTER;
    } else if (proxy.covers(key)) {
      return Role.PROXY;
    }
    return !isSaving() || readStamp.wasSealed() ? Role.SEALED : Role.VOTER;
  }

  /** Whether no read that counts its vote need return a newer version than it holds (R3). */
  boolean boundsReads() {
    return whole && state.holdsWritesUpToItsFence();
  }

  public boolean admitsWrites() {
    return admitsWrites;
  }

  /** For the last moments before a stop. Writes that it has admitted go on. */
  public void stopAdmittingWrites() {
    admitsWrites = false;
  }

  public WriteGate gate() {
    return gate;
  }

  /** Only the source knows whether a life was extended, so a standby awaits its delete (R16). */
  public boolean endsLives() {
    return gate.role() != WriteGate.Role.STANDBY;
  }

  /** Whether the gate lets a write begin that came on this link (R16). */
  public boolean isOpenTo(Link writer) {
    return gate.admits(MirrorLink.termOf(writer));
  }

  public boolean takesStoresOf(Link writer) {
    return gate.admitsStore(MirrorLink.termOf(writer));
  }

  public long floor() {
    return floor;
  }

  public boolean votes() {
    return voter && knowsEveryVersion && shard.peers().lease().holds();
  }

  /** Whether a peer may hold something newer than the local entry that we must not vote without. */
  public boolean lacks(byte[] key, @Nullable Entry local) {
    return !whole && missing.lacks(key, local);
  }

  /** The tombstone is durable and outranks the value, so no clock can bring the key back (R7). */
  public boolean expire(Entry entry, Work work) {
    Invariant.check(!records.pins(entry.key()), "a pinned key is not expired");
    shard.counters().add(Event.KEYS_EXPIRED, 1);
    Item tombstone = Item.tombstone(entry.key(), entry.version().expired());
    return ingest.take(tombstone, ItemSource.OWN, work) == Ingest.Result.STORED;
  }

  public static boolean isWorthWritingAhead(Item item) {
    return item.value() != null && item.value().length >= LARGE_VALUE_BYTES;
  }

  /** Replicas that hold and know the same have the same sum. Others nearly always don't. */
  public long sum() {
    Replication held = shard.store().replication();
    return held.versionSum(id)
        + held.versionSum(records.id)
        + slots.sum()
        + Objects.hash(stamp, state.eras(), state.watermarks());
  }

  public int place() {
    return place;
  }

  /** Whether it has something to purge, or a floor to settle (C9). */
  public boolean awaitsPurge() {
    return shard.store().size(id).tombstones() > 0
        || !records.isEmpty()
        || !state.eras().hasSettledItsPurges();
  }

  /** The other members. Newcomers are never pulled from. */
  public List<Integer> sources() {
    return sources;
  }

  /** Whether the placement gives this node a vote. It may still have to catch up first. */
  public boolean isVoter() {
    return voter;
  }

  public boolean isNewcomer() {
    return state.placement().newcomer() == shard.self();
  }

  /** Those whom a new term must reach: everyone who may vote in this epoch or the next. */
  public List<Integer> othersToFence() {
    Placement placement = state.placement();
    List<Integer> all =
        placement.phase() == Placement.Phase.SWAPPED ? placement.holders() : placement.members();
    return all.stream()
        .filter(node -> node != shard.self() && !shard.peers().isRemoved(node))
        .toList();
  }

  public @Nullable Peer peer(int node) {
    return shard.peers().of(node, id);
  }

  public boolean reaches(int node) {
    Peer peer = peer(node);
    return peer != null && peer.isReachable();
  }

  /** Whether a peer's copy may hold values whose tombstones are gone, so nobody pulls from it. */
  public boolean missedPurge(Standing peer) {
    return peer.eras().clean() < state.eras().purged();
  }

  /**
   * Whether what a peer does not list can't come back from that node (R1). A known-bad disk or a
   * snapshot that has not fenced may stand in for the real one, which nothing would then mark as an
   * old copy.
   */
  public boolean showsAllItHas(Standing peer) {
    boolean mayStandIn = peer.bad() || peer.hasNoProof();
    return !missedPurge(peer) && (!mayStandIn || peer.presence().fenced());
  }

  /** Whether a peer's disk is not known bad (R4). */
  public boolean isGood(Standing peer) {
    return !peer.bad() && !missedPurge(peer);
  }

  /**
   * Moves to a fence, and tells the others at once, since votes don't combine until they follow.
   */
  public void adopt(Fence fence) {
    adopt(fence, null);
  }

  /** An escrow begins only with its fence, so that no standing shows that fence without it. */
  public void adopt(Fence fence, @Nullable Escrow held) {
    if (fence.excludesSomeone()
        && (fence.term() != state.fence().term() || !state.fence().excludesSomeone())) {
      reservations.strand();
    }
    state.adopt(fence, whole ? held : null);
    if (whole) {
      state.noteWhole();
    }
    spreadNews();
  }

  /** A peer shows only a fence that it has saved. */
  public void notePeersFence(Fence shown) {
    if (isSaving() && shown.equals(state.fence())) {
      readStamp.onPeersFence();
    }
  }

  /** Raises its own watermarks to these, where they are higher. */
  public void inherit(Watermarks others) {
    if (state.inherit(others)) {
      save();
    }
  }

  /** Whether it holds every acknowledged write, by a plain seal or by one in escrow. */
  public boolean holdsEveryWrite() {
    return whole && state.holdsEveryWrite();
  }

  public void spreadNews() {
    whenSaved(
        () -> {
          for (int node : state.placement().holders()) {
            Peer peer = node == shard.self() ? null : peer(node);
            if (peer != null) {
              peer.tell(exchange(node, 0, new Body.News()));
            }
          }
        });
  }

  /** A change is saved before anything shows it, and at the latest by the next tick. */
  public void saveIfChanged() {
    if (unsaved) {
      save();
    }
  }

  /**
   * Saves the state, and holds back messages and votes for writes until it is durable. A transition
   * needs this call only to take effect at once, or to precede something else in the log.
   */
  public void save() {
    unsaved = false;
    derive();
    saveCursors();
    savesInFlight++;
    shard.store().whenDurable(this::onSaved);
  }

  /** Saves without holding anything back: a cursor that a crash sets back only costs a listing. */
  public void saveCursors() {
    if (!closed) {
      state.keep(reservations.toSave());
      incarnation.noteParticipation();
      state.checkBeforeSaving(shard.self());
      shard.store().replication().putState(id, state.encode());
    }
  }

  /** Whether the state has changes that are not durable yet. */
  public boolean isSaving() {
    return unsaved || savesInFlight > 0;
  }

  public void whenSaved(Runnable task) {
    saveIfChanged();
    if (isSaving()) {
      shard.store().whenDurable(() -> whenSaved(task));
    } else {
      task.run();
    }
  }

  /** The state must be saved. */
  public Exchange exchange(int to, long call, Body body) {
    return new Exchange(shard.self(), id, call, standing(to), body);
  }

  /** The state must be saved. */
  public Standing standing(int to) {
    Invariant.check(!isSaving(), "a standing shows only what is saved");
    Invariant.check(
        !whole || !(state.isBad() || state.eras().missedPurge()),
        "a whole replica has a good disk");
    // A copy that is set aside shows no items, so nobody need wait for it to sift them.
    Eras eras = state.isSetAside() ? state.eras().withClean(state.eras().purged()) : state.eras();
    return new Standing(
        state.placement(),
        state.fence(),
        state.reserved(),
        eras,
        state.watermarks(),
        state.isBad(),
        state.isSealed(),
        whole,
        knowsEveryVersion,
        state.escrow(),
        state.cursorInto(to),
        state.incarnations(),
        incarnation.presenceFor(to),
        barrier.shown(),
        state.votes().unconfirmed(),
        state.votes().ceilingGained(),
        state.forcedMark(),
        state.votes().participation());
  }

  /** Calls another holder. {@code done} runs later, once, with null if no answer came. */
  public void call(int node, Body body, Consumer<@Nullable Exchange> done) {
    long retryNanos = shard.settings().retryInterval().toNanos();
    // A peer saves a new reservation before it answers. Were that given up, the next try would
    // bring it a higher one to save, and so on for ever.
    boolean prompt = body instanceof Body.Hello && state.reserved() <= state.fence().term();
    long timeoutNanos = prompt ? retryNanos : RETRIES_A_PACED_CALL_LASTS * retryNanos;
    whenSaved(
        () -> {
          Peer peer = closed ? null : peer(node);
          if (peer == null) {
            shard.loop().execute(() -> done.accept(null));
            return;
          }
          peer.call(
              call -> exchange(node, call, body),
              timeoutNanos,
              answer -> {
                if (answer != null) {
                  onAnswer.accept(answer);
                }
                if (!closed
                    && answer instanceof Exchange exchange
                    && !contradicts(exchange.standing().placement())
                    && !hasPartedFrom(exchange.standing().watermarks().loss())
                    && !state.incarnations().supersede(node, exchange.standing())) {
                  accepted.learn(node, exchange.standing());
                  done.accept(exchange);
                } else {
                  done.accept(null);
                }
              });
        });
  }

  /** Like {@link #call}, but to a node that only keeps a copy. Nothing is learned from it. */
  public void callKeeper(int node, Body body, Consumer<@Nullable Exchange> done) {
    whenSaved(
        () -> {
          Peer keeper = closed ? null : shard.peers().keeper(node, id);
          if (keeper == null) {
            shard.loop().execute(() -> done.accept(null));
            return;
          }
          keeper.call(
              call -> new PeerMessage.OfKeptCopy(exchange(node, call, body)),
              RETRIES_A_PACED_CALL_LASTS * shard.settings().retryInterval().toNanos(),
              answer -> done.accept(answer instanceof Exchange exchange ? exchange : null));
        });
  }

  /** Whether a peer under that placement and this replica must not work together (R11). */
  public boolean contradicts(Placement other) {
    Placement own = state.placement();
    return !other.equals(own)
        && (!other.members().equals(own.members())
            || other.epoch() == own.epoch()
            || (state.isPledged() && other.epoch() > own.epoch()));
  }

  /** Whether a peer that shows this loss is from another history, and must not be heeded (R11). */
  public boolean hasPartedFrom(AcceptedLoss shown) {
    return state.watermarks().loss().hasPartedFrom(shown, shard.store().replication());
  }

  public boolean isClosed() {
    return closed;
  }

  /** Ends all work on the copy, which its {@link Holding} keeps or drops. */
  public void close() {
    closed = true;
    reservations.close();
    voter = false;
    whole = false;
    state.markDamaged();
  }

  private void onSaved() {
    if (--savesInFlight == 0 && !unsaved) {
      renewReadStamp();
    }
  }

  private void renewReadStamp() {
    if (voter && knowsEveryVersion) {
      readStamp.onSaved();
    } else {
      readStamp.forget();
    }
  }

  /** Copies what every request needs, since each object that it would reach is a cache miss. */
  private void derive() {
    Placement placement = state.placement();
    if (!placement.equals(derivedFrom)) {
      derivedFrom = placement;
      time.setMembers(placement.members());
      sources = placement.members().stream().filter(node -> node != shard.self()).toList();
      voter = placement.voters().contains(shard.self());
      place = placement.members().indexOf(isNewcomer() ? placement.leaver() : shard.self());
    }
    floor = state.eras().floor();
    gate = state.watermarks().gate();
    if (!state.isSetAside()) {
      shard.peers().noteGate(gate);
    }
    stamp =
        new Stamp(
            placement.epoch(),
            state.stampOf(state.fence()),
            state.eras().admission(),
            state.watermarks().loss().digest());
  }
}
