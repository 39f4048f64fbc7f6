package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.ReservedVersions.Reserved;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.KeyFilter;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Watermarks;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions that writes have reserved here, and may have stored anywhere (R1). A later plain
 * write outranks those of its key. A later conditional write can't (C2), so it waits for them.
 *
 * <p>Invariant: of any two voters, one holds or knows each version that a member has or may yet be
 * sent. A start may forget them, since its fence voids the stores in flight, and its catch-up finds
 * the rest. But no catch-up reaches a member that is sealed out. So those from before a seal are
 * <i>stranded</i>: they are saved, and copied with every listing, until that member is back.
 */
public final class Reservations {
  /** Raising the ceiling holds back votes for a sync, and each start skips up to this many. */
  private static final long COUNTERS_AHEAD = 1 << 20;

  private static final int MOST_SAVED_BYTES = KeyFilter.BYTES;

  /** No more are open in one partition, so that a seal can copy them all by name. */
  private static final int MOST_LISTED_BYTES = 1 << 20;

  /** After this long with no write, those that stored nothing here have probably failed. */
  private static final long LULL_NANOS = 100_000_000;

  /** They come in bursts, and each save lists all that are stranded. */
  private static final long RELEASES_SAVED_AFTER_NANOS = 100_000_000;

  public final RecentStores recent;

  private final Partition partition;
  private final ReservedVersions open;
  private final ReservedVersions stranded;
  private final EndedWrites ended;
  private final ChosenVersions chosen;
  private boolean savesSoon;
  private long highest;

  /**
   * Proposals exceed it. It follows the stores, which reach all three members together, so that
   * they propose alike. And it rises with time, so that a lapse spares the writes that began later.
   */
  private long passed;

  private long lastReservedNanos;
  private @Nullable Proof proof;

  private record Proof(long counter, Fence fence, Placement placement) {}

  /** Bounds the heap that one shard's partitions spend on this. */
  public static final class Budget {
    private final ReservedVersions.Heap open = new ReservedVersions.Heap();

    /** Apart, since these last until a member is back, and must not keep plain writes out. */
    private final ReservedVersions.Heap stranded = new ReservedVersions.Heap();

    private final EndedWrites ended = new EndedWrites();
    private final ChosenVersions chosen = new ChosenVersions();
    private final RecentStores.Heap recent = new RecentStores.Heap();

    /** What the writes that are under way may add to the index. */
    public long indexBytes() {
      return open.indexBytes();
    }
  }

  Reservations(Partition partition) {
    this.partition = partition;
    Budget budget = partition.shard.reservationBudget();
    int mostBytes = partition.shard.settings().reservationBytes();
    this.open = new ReservedVersions(budget.open, mostBytes);
    this.stranded = new ReservedVersions(budget.stranded, mostBytes);
    this.ended = budget.ended;
    this.chosen = budget.chosen;
    this.recent = new RecentStores(partition, budget.recent);
    stranded.addAll(partition.state.stranded(), partition.shard.now());
  }

  /** A write that exceeds this counter outranks every reservation, of any key. */
  public long highest() {
    return Math.max(highest, partition.state.watermarks().lapsed());
  }

  /**
   * Reserves the key's next version for a write. A repeat never lowers it, since the write may have
   * gone by the first answer.
   *
   * @return ABSENT if there is no room, or no next version
   */
  public Version propose(byte[] key, @Nullable Entry held, long writer, long now, long dueNanos) {
    if (now - lastReservedNanos > LULL_NANOS) {
      passed = Math.max(passed, highest);
    }
    lastReservedNanos = now;
    Version known = open.ofOtherWriters(key, writer).orNewer(stranded.of(key));
    long ofKey = Math.max(known.counter(), held == null ? 0 : held.version().counter());
    long ofAll =
        Math.max(passed, Math.max(partition.floor(), partition.state.watermarks().lapsed()));
    long bar = Math.max(Math.max(ofKey, ofAll), open.of(key).counter() - 1);
    if (bar == Long.MAX_VALUE) {
      return Version.ABSENT;
    }
    Version next = new Version(bar + 1, writer, 0);
    return reserve(key, next, dueNanos) ? next : Version.ABSENT;
  }

  /**
   * On its coordinator's word that no member has the value, or two do. One that has been merged
   * must lapse.
   */
  public void release(byte[] key, long writer) {
    ended.add(key, writer);
    open.removeOf(key, writer);
    if (stranded.removeOf(key, writer)) {
      saveSoon();
    }
  }

  private void saveSoon() {
    if (!savesSoon) {
      savesSoon = true;
      partition.shard.loop().schedule(RELEASES_SAVED_AFTER_NANOS, this::saveReleases);
    }
  }

  private void saveReleases() {
    savesSoon = false;
    partition.saveCursors();
  }

  /** Whether a request has been overtaken by its write's release. */
  public boolean wasReleased(byte[] key, long writer) {
    return ended.contains(key, writer);
  }

  /** The same for its store. */
  public boolean hasChosen(byte[] key, long writer) {
    return !chosen.of(key, writer).equals(Version.ABSENT);
  }

  /** Hears of a coordinator's store as soon as it is taken. */
  public void onStored(byte[] key, Version version) {
    passed = Math.max(passed, version.counter());
    noteChosen(key, version);
  }

  /** A store that is declined ends no reservation, but shows that none above it is needed. */
  public void onDeclined(byte[] key, Version version) {
    noteChosen(key, version);
    open.lowerTo(key, version);
    if (stranded.lowerTo(key, version)) {
      saveSoon();
    }
  }

  private void noteChosen(byte[] key, Version version) {
    chosen.add(key, version);
    recent.add(key, version);
  }

  /** Draws what any write reads into the processor's caches. The result means nothing. */
  public int touch() {
    return open.touch() + (stranded.namesAll() ? 0 : 1);
  }

  /** The same for what {@link #onDurable} reads besides. */
  public long touch(byte[] key) {
    return open.touch(key);
  }

  public boolean hasLapsed(Version version) {
    return version.counter() <= partition.state.watermarks().lapsed();
  }

  /**
   * It counts once the partition's state is saved.
   *
   * @return false if there is no room. To merge it with others would hold up their keys too, for as
   *     long as any of them can't lapse
   */
  public boolean reserve(byte[] key, Version version, long dueNanos) {
    if (!open.wouldFitIn(MOST_LISTED_BYTES, key) || !open.tryAdd(key, version, dueNanos)) {
      return false;
    }
    long counter = version.counter();
    highest = Math.max(highest, counter);
    if (counter > partition.state.watermarks().ceiling()) {
      long ceiling = counter + Math.min(COUNTERS_AHEAD, Long.MAX_VALUE - counter);
      partition.inherit(new Watermarks(ceiling, 0));
    }
    return true;
  }

  /** A reserved version that the key's durable entry has not reached, or else ABSENT. */
  public Version above(byte[] key, @Nullable Entry held) {
    Version reserved = open.of(key).orNewer(stranded.of(key));
    return held != null && held.version().isAtLeast(reserved) ? Version.ABSENT : reserved;
  }

  /** Whether {@link #keys} leaves none out. */
  public boolean namesAllKeys() {
    return open.namesAll() && stranded.namesAll();
  }

  /** Those with a reserved version that their durable entry has not reached. */
  public Stream<byte[]> keys() {
    prune();
    return Stream.concat(open.keys(), stranded.keys());
  }

  public void onDurable(byte[] key, Version version) {
    open.removeEndedBy(key, version);
    stranded.removeEndedBy(key, version);
  }

  /** Forgets the versions that are durable here, and says whether any others are left. */
  public boolean prune() {
    open.removeIf(this::isHeld);
    stranded.removeIf(this::isHeld);
    return !open.isEmpty() || !stranded.isEmpty();
  }

  /** When the first becomes overdue, or {@code latestNanos} if that is sooner. */
  public long firstDueNanos(long latestNanos) {
    long dueNanos = hasStranded() ? partition.shard.now() : latestNanos;
    for (Reserved reserved : open.named()) {
      dueNanos = reserved.dueNanos() - dueNanos < 0 ? reserved.dueNanos() : dueNanos;
    }
    return dueNanos;
  }

  /** The highest counter that only coordinators who have given up are known to use, or zero. */
  public long overdueUpTo(long now) {
    Predicate<Reserved> overdue = reserved -> now - reserved.dueNanos() >= 0;
    long leastLive =
        open.named().stream()
            .filter(overdue.negate())
            .mapToLong(reserved -> reserved.version().counter())
            .min()
            .orElse(Long.MAX_VALUE);
    return open.named().stream()
        .mapToLong(reserved -> reserved.version().counter())
        .filter(counter -> counter < leastLive)
        .max()
        .orElse(0);
  }

  /**
   * No member can still be sent a version up to this counter, and this replica has each that any
   * has. Negative if nothing is proven under the present fence.
   */
  public long proven() {
    return proof != null
            && partition.isWhole()
            && proof.fence().equals(partition.state.fence())
            && proof.placement().equals(partition.state.placement())
        ? proof.counter()
        : -1;
  }

  public void noteProof(long counter) {
    if (counter > proven()) {
      proof = new Proof(counter, partition.state.fence(), partition.state.placement());
    }
  }

  /** For those that no member can still be sent, and that this replica has if any has. */
  public void forgetOpenUpTo(long counter) {
    open.removeIf(reserved -> reserved.version().counter() <= counter);
  }

  public boolean hasStranded() {
    return !stranded.isEmpty();
  }

  /** They were reserved under an earlier fence, so any pull of all under this one ends them. */
  public boolean hasProofForStranded() {
    return proven() >= 0 && !partition.state.fence().excludesSomeone();
  }

  /** As {@link #forgetOpenUpTo}. */
  public void forgetStranded() {
    stranded.clear();
    partition.saveCursors();
  }

  /** For a peer's listing. */
  public Stranded stranded() {
    return stranded(MOST_LISTED_BYTES);
  }

  /**
   * Takes those of a peer's last page. They are saved with the step of catch-up or of the seal that
   * the listing is for.
   */
  public void inherit(Stranded ofPeer) {
    // One that holds every write knows them all, and a partner may overstate them. A seal that has
    // outlasted a restart was saved with them. If one with a proof took them until its next tick,
    // the three could hand them round for ever.
    if (!partition.holdsEveryWrite() && !partition.state.isSealed() && !hasProofForStranded()) {
      strandUnlessEnded(ofPeer);
    }
  }

  /**
   * A sealed partner knows them all too, and may name those that did not fit in a saved state or a
   * listing. It leaves out those that it holds, so its log must have been pulled up to this page.
   */
  public void narrowTo(Stranded ofPeer, Standing peer) {
    Fence own = partition.state.fence();
    if (peer.holdsEveryWrite()
        && partition.showsAllItHas(peer)
        && peer.fence().term() == own.term()
        && peer.fence().out() == own.out()
        && stranded.isVaguerThan(ofPeer)) {
      stranded.forgetRest();
      strandUnlessEnded(ofPeer);
      partition.saveCursors();
    }
  }

  /** Passes on the releases that a peer's list shows it to have missed. */
  public void releaseAt(int node, Stranded ofPeer) {
    for (Stranded.Write write : ofPeer.writes()) {
      Peer peer = hasEnded(write) ? partition.peer(node) : null;
      if (peer != null) {
        peer.tell(new Request.Release(write.key(), write.version().writer()));
      }
    }
  }

  /**
   * Catch-up starts over, which is as good as a start. A node that was cut off would otherwise keep
   * one for each write that it missed. A founder alone may go on without a new fence.
   */
  void forgetOpen() {
    if (!partition.incarnation.isFounder()) {
      open.clear();
    }
  }

  /** A replica begins to vote. It may have reserved anything up to the ceiling in a past life. */
  void resume() {
    highest = partition.state.watermarks().ceiling();
    passed = Math.max(passed, highest);
  }

  /** For a catch-up that has not seen all that may yet turn up. It takes every key for reserved. */
  public void strandAll() {
    stranded.addAll(Stranded.upTo(partition.state.watermarks().ceiling()), partition.shard.now());
    partition.save();
  }

  /** The same where lost entries may turn up, with their positions and renewed keys (S17). */
  public void strandResults() {
    // A result on an absent key ranks just above a floor (C9).
    long counter = Math.max(partition.state.watermarks().ceiling(), partition.floor() + 1);
    stranded.addAll(Stranded.withResultsUpTo(counter), partition.shard.now());
  }

  /** Whether a disk may return that holds entries which no voter knows of. */
  public boolean awaitsLostEntries() {
    return stranded.hasResults();
  }

  public boolean mayLackAResultOf(Entry held) {
    return awaitsLostEntries() && !above(held.key(), held).equals(Version.ABSENT);
  }

  /** A member is being left out. */
  void strand() {
    open.removeIf(this::isHeld);
    Stranded all = open.list(Integer.MAX_VALUE);
    open.clear();
    stranded.addAll(all, partition.shard.now());
  }

  Stranded toSave() {
    return stranded(MOST_SAVED_BYTES);
  }

  /** Returns their memory to the shard. */
  void close() {
    open.clear();
    stranded.clear();
    recent.clear();
  }

  private void strandUnlessEnded(Stranded listed) {
    List<Stranded.Write> left =
        listed.writes().stream().filter(each -> !hasEnded(each)).map(this::atMostChosen).toList();
    stranded.addAll(new Stranded(left, listed.rest(), listed.restKeys()), partition.shard.now());
  }

  private Stranded.Write atMostChosen(Stranded.Write listed) {
    Version own = chosen.of(listed.key(), listed.version().writer());
    return listed.soleWriter() && !own.equals(Version.ABSENT) && listed.version().isAtLeast(own)
        ? new Stranded.Write(listed.key(), own, true)
        : listed;
  }

  private boolean hasEnded(Stranded.Write write) {
    return write.soleWriter() && ended.contains(write.key(), write.version().writer());
  }

  private Stranded stranded(int mostBytes) {
    stranded.removeIf(this::isHeld);
    return stranded.isEmpty() ? Stranded.NONE : stranded.list(mostBytes);
  }

  private boolean isHeld(Reserved reserved) {
    Entry held = partition.shard.store().get(partition.id, reserved.key());
    return held != null && reserved.isEndedBy(held.version());
  }
}
