package io.steadytail.replica.partition;

import io.steadytail.core.Invariant;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.QuorumMode.Escrowed;
import io.steadytail.replica.partition.QuorumMode.Excluding;
import io.steadytail.replica.partition.QuorumMode.Sealed;
import io.steadytail.replica.partition.QuorumMode.Three;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Incarnation;
import io.steadytail.replica.peer.Incarnations;
import io.steadytail.replica.peer.Protos;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Tenure;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.proto.StateProto.SavedState;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps on disk about a partition, besides its items, and every way in which that
 * changes. {@link Standing} and {@link Tenure} describe what peers see. A transition marks the
 * state unsaved, and a running replica's {@link Partition} then shows it to nobody until it is
 * saved. Cursors, purge marks and notes on votes change without that mark, and go with the next
 * save.
 *
 * <p>Invariant: a seal, plain or in escrow, implies that the fence excludes a member, that no later
 * term is reserved, and that the disk is good.
 */
public final class PartitionState {
  private Placement placement;
  private int since;
  private boolean pledged;
  private Fence fence = Fence.opening(0);
  private int reserved;
  private QuorumMode mode = new Three();

  /** Never stale or rolled back, which the eras record. {@link #trust()} puts the two together. */
  private DiskTrust trust;

  private final VoteHistory votes = new VoteHistory();
  private long forcedMark;
  private long lastWholeRank;
  private boolean mayHaveLostState;
  private final PurgeProgress purges = new PurgeProgress(this::markUnsaved);
  private int fruitlessStarts;
  private Watermarks watermarks = Watermarks.FIRST;
  private Incarnations incarnations = Incarnations.NONE;
  private long caughtUpRank;
  private final Map<Integer, Cursor> cursors = new TreeMap<>();
  private Stranded stranded = Stranded.NONE;

  /** Not saved. */
  private final Doubt doubt = new Doubt();

  /** Not saved: the placement under which this very process founded the copy, until it is whole. */
  private @Nullable Placement foundedUnder;

  /** Not saved: the fence under which it held every write, until a reservation ended its seal. */
  private @Nullable Fence lastSealed;

  /** What has been saved in this life, which no later state may fall short of. */
  private Tenure savedTenure;

  private Runnable onUnsaved = () -> {};
  private Runnable onBad = () -> {};

  /** Only founders start with good disks, and only they need nobody's word for being members. */
  public PartitionState(Placement placement, boolean bad) {
    this.placement = placement;
    this.trust = bad ? DiskTrust.INCOMPLETE : DiskTrust.GOOD;
    this.since = bad ? Tenure.HEARSAY : 0;
    this.savedTenure = Tenure.hearsay(placement);
    this.foundedUnder = bad ? null : placement;
  }

  // Who the members are (R6, R11).

  public Placement placement() {
    return placement;
  }

  public int since() {
    return since;
  }

  public boolean isPledged() {
    return pledged;
  }

  public Tenure tenure() {
    return new Tenure(placement, since, pledged);
  }

  public Doubt doubt() {
    return doubt;
  }

  /** Takes on the word that the members have, as {@link Tenure} describes it. */
  public void ratify(int handedOverAt, boolean isBound) {
    since = handedOverAt;
    pledged = isBound;
    markUnsaved();
  }

  /** For a copy with no running replica. */
  public void place(Placement next) {
    placement = next;
    markUnsaved();
  }

  /** For a running replica, which forgets the nodes that have left. */
  public void moveTo(Placement next) {
    placement = next;
    cursors.keySet().retainAll(next.members());
    incarnations = incarnations.only(next.holders());
    markUnsaved();
  }

  // What is known against the disk (R4).

  public DiskTrust trust() {
    if (trust == DiskTrust.SET_ASIDE || !eras().missedPurge()) {
      return trust;
    }
    return eras().isOldCopy() ? DiskTrust.ROLLED_BACK : DiskTrust.STALE;
  }

  public boolean isBad() {
    return trust != DiskTrust.GOOD;
  }

  public boolean isOnlyCopied() {
    return trust == DiskTrust.COPIED;
  }

  public boolean isSetAside() {
    return trust == DiskTrust.SET_ASIDE;
  }

  public VoteHistory votes() {
    return votes;
  }

  /** As {@link Standing} describes it. */
  public long forcedMark() {
    return forcedMark;
  }

  /**
   * @param isCurrent whether an operator has promised that the disk is no snapshot
   */
  public void noteStart(Replication store, boolean isCurrent) {
    votes.noteOpening(store);
    if (!isCurrent || isBad() || votes.proxyHolder() != null) {
      markRestarted();
    }
  }

  /** No running process vouches for the disk, which may have been put back to a snapshot. */
  void markRestarted() {
    votes.markRestarted(fence, isBad());
  }

  public void leaveProxyWith(long life) {
    markRestarted();
    votes.leaveProxyWith(life);
    markUnsaved();
  }

  /** A later state of this disk may have voted in any term that the peer had reserved. */
  public void noteReservedBy(int node, Standing peer) {
    boolean isWitness = !peer.bad() && placement.members().contains(node);
    votes.noteReserved(node, peer.reserved(), isWitness);
  }

  public void markBad() {
    votes.endContinuity();
    if (trust != DiskTrust.SET_ASIDE) {
      changeTrust(DiskTrust.INCOMPLETE);
    }
    endSeal();
    onBad.run();
  }

  void onBad(Runnable listener) {
    onBad = listener;
  }

  public void markCopied() {
    votes.endContinuity();
    votes.forgetRebuild();
    if (trust == DiskTrust.GOOD) {
      changeTrust(DiskTrust.COPIED);
    }
    endSeal();
  }

  /** Takes back {@link #markCopied}, if that is all that is known against it. */
  public void vouchFor(long wallMillis) {
    if (trust == DiskTrust.COPIED) {
      changeTrust(DiskTrust.GOOD);
      forcedMark = watermarks.loss().nextUncountedMark(wallMillis);
    }
  }

  /** Others are about to go by its being bad, so no operator may take that back. */
  public void beginCatchUp() {
    if (trust == DiskTrust.COPIED) {
      changeTrust(DiskTrust.INCOMPLETE);
    }
  }

  /** For a copy that has lost items. */
  public void markDamaged() {
    markBad();
    cursors.clear(); // They claim that it holds what it has lost.
    purges.dropMark();
  }

  /** A lost tombstone may have uncovered an old value, just as a rollback would (R8). */
  public void markLostKeys() {
    votes.forgetRebuild();
    markDamaged();
    mayHaveLostState |= !eras().isOldCopy();
    purges.markClean(Math.min(0, eras().clean()));
  }

  /** Whether damage may have taken its count of fences, so that it only seems an old copy. */
  public boolean mayHaveLostState() {
    return mayHaveLostState;
  }

  /** For a copy that may hold failed writes which the others have gone on without (R1). */
  public void markOldCopy() {
    votes.forgetRebuild();
    markBad();
    purges.markOldCopy();
  }

  public void setAside() {
    markDamaged();
    changeTrust(DiskTrust.SET_ASIDE);
  }

  /** The items of a copy that was set aside have been dropped. */
  public void markDiscarded() {
    Invariant.check(isSetAside(), "only a copy that is set aside is discarded");
    changeTrust(DiskTrust.INCOMPLETE);
  }

  /** Ends a catch-up, which leaves the disk good and clean. */
  public void caughtUp(long fenceRank, boolean throughSeal) {
    Invariant.check(!eras().missedPurge(), "a copy that missed a purge is sifted first");
    Invariant.check(since != Tenure.HEARSAY, "only a map's word makes no copy good");
    Invariant.check(!isSetAside(), "a copy that is set aside never joins the others");
    doubt.forgetCanvass();
    changeTrust(DiskTrust.GOOD);
    if (throughSeal) {
      seal();
    }
    caughtUpRank = fenceRank;
    noteWhole();
    forcedMark = 0;
    fruitlessStarts = 0;
    votes.caughtUp(fenceRank);
    mayHaveLostState = false;
    foundedUnder = null;
    purges.markClean(eras().admission());
    markUnsaved();
  }

  private void changeTrust(DiskTrust next) {
    if (trust != next) {
      trust = next;
      markUnsaved();
    }
  }

  void noteWhole() {
    lastWholeRank = fence.rank();
  }

  /** Any fence that the node has since taken on another disk ranks higher. */
  public long lastWholeRank() {
    return lastWholeRank;
  }

  /** The fence's rank at the last catch-up that finished. Older cursors prove no rollback. */
  public long caughtUpRank() {
    return caughtUpRank;
  }

  // Which members make a quorum (R4, R5).

  public Fence fence() {
    return fence;
  }

  /** The highest term that a holder may be about to open. */
  public int reserved() {
    return reserved;
  }

  public QuorumMode mode() {
    return mode;
  }

  public boolean isSealed() {
    return mode instanceof Sealed;
  }

  public @Nullable Escrow escrow() {
    return mode instanceof Escrowed(Escrow escrow) ? escrow : null;
  }

  /** By a plain seal, or by one in escrow. */
  public boolean holdsEveryWrite() {
    return isSealed() || (mode instanceof Escrowed(Escrow escrow) && escrow.pulled());
  }

  /**
   * Whether it holds every write that was acknowledged under its fence or an earlier one. A read
   * needs no more (R3): its two votes under that fence show that no later one had been used.
   */
  public boolean holdsWritesUpToItsFence() {
    return holdsEveryWrite() || fence.equals(lastSealed);
  }

  /** Ends the seal: once the term opens, writes may be acknowledged without this replica. */
  public void reserve(int term) {
    Invariant.check(term > reserved, "reservations only rise");
    if (holdsEveryWrite()) {
      lastSealed = fence;
    }
    reserved = term;
    markUnsaved();
    beginCatchUp();
    endSeal();
  }

  /** A plain seal outlasts a restart within its term. An escrow begins only with its fence. */
  void adopt(Fence next, @Nullable Escrow held) {
    Invariant.check(fence.yieldsTo(next), "fences only rise");
    if (next.term() > reserved) {
      reserve(next.term());
    }
    fence = next;
    markUnsaved();
    if (held != null && reserved == next.term()) {
      changeEscrow(held);
    } else if (!isSealed()) {
      endSeal();
    }
  }

  /**
   * It holds every acknowledged write, and has a part in each later one of this term. The record of
   * that outlasts the seal, and counts on the next term being reserved here. So an escrow leaves no
   * such record: its partner may open the next term alone.
   */
  public void seal() {
    checkMayBeSealed();
    mode = new Sealed();
    votes.noteHoldsTermsBelow(fence.term() + 1);
    markUnsaved();
  }

  /** Null gives the escrow up, after which a plain seal needs another pull. */
  public void changeEscrow(@Nullable Escrow next) {
    Invariant.check(!isSealed(), "a seal in escrow is not in force");
    if (next == null) {
      endSeal();
    } else {
      checkMayBeSealed();
      mode = new Escrowed(next);
    }
    markUnsaved();
  }

  private void endSeal() {
    mode = fence.excludesSomeone() ? new Excluding() : new Three();
  }

  // Which process counts as each holder (R10).

  public Incarnations incarnations() {
    return incarnations;
  }

  void record(int node, Incarnation bid) {
    changeIncarnations(incarnations.with(node, bid));
  }

  /** Counts a fence for a node that takes none itself, so that its other disks show as old. */
  public void countFenceOf(int node, long life) {
    changeIncarnations(incarnations.leavingOnly(node, life));
  }

  /** Returns whether anything rose. */
  public boolean inherit(Incarnations shown) {
    return changeIncarnations(incarnations.inheriting(shown, placement.holders()));
  }

  private boolean changeIncarnations(Incarnations next) {
    Incarnations before = incarnations;
    incarnations = next;
    return markUnsavedIf(!next.equals(before));
  }

  /** Whether this very process founded the copy, and has yet to be whole. */
  boolean isFounded() {
    return foundedUnder != null;
  }

  /** The same, with the placement unchanged since. */
  boolean isAsFounded() {
    return placement.equals(foundedUnder);
  }

  void endFounding() {
    foundedUnder = null;
  }

  // Purging (R7, R8).

  public PurgeProgress purges() {
    return purges;
  }

  public Eras eras() {
    return purges.eras();
  }

  /** Returns whether anything rose. A copy that turns out to have missed a purge is known bad. */
  public boolean inherit(Eras shown) {
    Eras before = eras();
    purges.inherit(shown);
    if (eras().missedPurge() && !before.missedPurge()) {
      markBad();
    }
    return !eras().equals(before);
  }

  /** How many processes have taken a fence since the replica last caught up. */
  int fruitlessStarts() {
    return fruitlessStarts;
  }

  void countStart() {
    fruitlessStarts++;
    markUnsaved();
  }

  // Reserved versions (R1), and losses (R11).

  public Watermarks watermarks() {
    return watermarks;
  }

  /** Returns whether anything rose. */
  boolean inherit(Watermarks shown) {
    Watermarks before = watermarks;
    watermarks = before.inheriting(shown);
    votes.noteCeilingRose(watermarks.ceiling() - before.ceiling());
    return markUnsavedIf(!watermarks.equals(before));
  }

  /** What was last saved of those that {@link Reservations} keeps. */
  Stranded stranded() {
    return stranded;
  }

  void keep(Stranded current) {
    stranded = current;
  }

  /** For a copy that an accepted loss left out: what it remembers is of disks that are gone. */
  public void forgetLostDisks() {
    cursors.clear(); // They would make the new disks seem old.
    changeIncarnations(incarnations.withoutFences());
    // Its generation may be higher than any since, if the others went on from older folders.
    watermarks = watermarks.withoutGate();
    markUnsaved();
  }

  // How far it has pulled from each peer.

  public Map<Integer, Cursor> cursors() {
    return Collections.unmodifiableMap(cursors);
  }

  public Cursor cursorInto(int peer) {
    return cursors.getOrDefault(peer, Cursor.START);
  }

  /**
   * Notes that all of a peer's history up to a position is durable here. A known-bad disk that has
   * not fenced has acknowledged nothing, and the real one may yet come back. That has never reached
   * the position, so it would be taken for an old copy.
   */
  public void advanceCursor(int peer, Position position, Standing shown) {
    if (!shown.bad() || shown.presence().fenced()) {
      cursors.put(peer, new Cursor(position, shown.fence().rank()));
    }
  }

  // Saving.

  void onUnsaved(Runnable listener) {
    onUnsaved = listener;
  }

  private void markUnsaved() {
    onUnsaved.run();
  }

  private boolean markUnsavedIf(boolean changed) {
    if (changed) {
      markUnsaved();
    }
    return changed;
  }

  private void checkMayBeSealed() {
    Invariant.check(
        fence.excludesSomeone() && reserved == fence.term() && !isBad(),
        "only a good disk is sealed, under a fence that still excludes the third");
  }

  /** Stops the node, rather than let it save what its peers would then trust. */
  void checkBeforeSaving(int self) {
    Invariant.check(fence.term() <= reserved, "a term is reserved before it opens");
    Invariant.check(fence.out() != self, "a replica never excludes itself");
    if (isSealed() || escrow() != null) {
      checkMayBeSealed();
    }
    Invariant.check(isBad() || !eras().missedPurge(), "a copy that missed a purge is known bad");
    purges.checkBeforeSaving();
    Invariant.check(
        !savedTenure.isRatified()
            || tenure().supersedes(savedTenure)
            || (since == savedTenure.since()
                && placement.epoch() >= savedTenure.placement().epoch()),
        "tenures never fall, nor epochs within one");
    Invariant.check(
        !pledged || placement.phase() == Placement.Phase.SWAPPED, "a pledge is for a handover");
    savedTenure = tenure();
  }

  /** A fence as a stamp carries it. Mixing in the placement keeps forked maps' votes apart. */
  long stampOf(Fence shown) {
    return placement.fingerprint()
        ^ ((long) shown.term() << 32
            | (long) shown.restarts() << 2
            | (placement.members().indexOf(shown.out()) + 1));
  }

  public byte[] encode() {
    SavedState.Builder out =
        SavedState.newBuilder()
            .setTenure(Protos.write(tenure()))
            .setTrust(trust.write())
            .setFence(Protos.write(fence))
            .setReserved(reserved)
            .setWatermarks(Protos.write(watermarks))
            .addAllIncarnations(Protos.write(incarnations))
            .setCaughtUpRank(caughtUpRank)
            .setFruitlessStarts(fruitlessStarts)
            .setMayHaveLostState(mayHaveLostState)
            .setLastWholeRank(lastWholeRank)
            .setForcedMark(forcedMark)
            .setStranded(Protos.write(stranded));
    switch (mode) {
      case Sealed _ -> out.setSealed(true);
      case Escrowed(Escrow escrow) -> out.setEscrow(Protos.write(escrow));
      case Three _, Excluding _ -> {}
    }
    cursors.forEach(
        (peer, cursor) ->
            out.addCursors(
                SavedState.PeerCursor.newBuilder().setPeer(peer).setCursor(Protos.write(cursor))));
    votes.writeTo(out);
    purges.writeTo(out);
    return StateFormats.write(out.build());
  }

  public static PartitionState decode(byte[] bytes) {
    SavedState in = StateFormats.read(bytes);
    Tenure tenure = Protos.read(in.getTenure());
    PartitionState state = new PartitionState(tenure.placement(), true);
    state.ratify(tenure.since(), tenure.pledged());
    state.trust = DiskTrust.read(in.getTrust());
    state.fence = Protos.read(in.getFence());
    state.reserved = in.getReserved();
    state.votes.readFrom(in, state.fence);
    if (in.getSealed()) {
      state.mode = new Sealed();
      state.votes.noteHoldsTermsBelow(state.fence.term() + 1); // Older states lack the record.
    } else if (in.hasEscrow()) {
      state.mode = new Escrowed(Protos.read(in.getEscrow()));
    } else {
      state.endSeal();
    }
    state.purges.readFrom(in);
    state.watermarks = Protos.read(in.getWatermarks());
    state.incarnations = Protos.readIncarnations(in.getIncarnationsList());
    state.mayHaveLostState = in.getMayHaveLostState();
    state.lastWholeRank = in.getLastWholeRank();
    state.forcedMark = in.getForcedMark();
    state.caughtUpRank = in.getCaughtUpRank();
    state.fruitlessStarts = in.getFruitlessStarts();
    for (SavedState.PeerCursor each : in.getCursorsList()) {
      state.cursors.put(each.getPeer(), Protos.read(each.getCursor()));
    }
    state.stranded = Protos.read(in.getStranded());
    return state;
  }
}
