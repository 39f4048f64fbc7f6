package io.steadytail.replica.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Invariant;
import io.steadytail.engine.Position;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Incarnations;
import io.steadytail.replica.peer.PeerFields;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Tenure;
import io.steadytail.replica.peer.Watermarks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps on disk about a partition, besides its items. {@link Standing} and {@link
 * Tenure} describe the fields that peers see.
 *
 * <p>Invariant: {@code sealed}, or an escrow, implies that the fence excludes a member, that no
 * later term is reserved, and that the disk is not known bad.
 */
public final class PartitionState {
  private static final int FORMAT = 4;

  public Placement placement;
  public int since;
  public boolean pledged;
  public Fence fence = Fence.opening(0);
  public int reserved;
  public Eras eras = Eras.FIRST;
  public Watermarks watermarks = Watermarks.FIRST;
  public boolean bad;
  public boolean sealed;
  public @Nullable Escrow escrow;
  public Incarnations incarnations = Incarnations.NONE;

  /**
   * The partition went on after a loss without this copy. It may be the last of some writes, so it
   * is not dropped. Clients have since seen those keys absent, so it is not used either (R11).
   */
  public boolean setAside;

  /**
   * It is known bad only because its files were copied, and has had no part in a fence since. So
   * nothing rests on its being bad, and an operator's word may still make it good.
   */
  public boolean onlyCopied;

  /** The fence's rank at the last catch-up that finished. Older cursors prove no rollback. */
  public long caughtUpRank;

  public final Map<Integer, Cursor> cursors = new TreeMap<>();

  /** What was last saved of those that {@link Reservations} keeps. */
  Stranded stranded = Stranded.NONE;

  /** Not saved. */
  public final Doubt doubt = new Doubt();

  /** Not saved: the placement under which this very process founded the copy, until it is whole. */
  @Nullable Placement foundedUnder;

  /** What has been saved in this life, which no later state may fall short of. */
  private Eras savedEras = Eras.FIRST;

  private Tenure savedTenure;

  /** Only founders start with good disks, and only they need nobody's word for being members. */
  public PartitionState(Placement placement, boolean bad) {
    this.placement = placement;
    this.bad = bad;
    this.since = bad ? Tenure.HEARSAY : 0;
    this.savedTenure = Tenure.hearsay(placement);
    this.foundedUnder = bad ? null : placement;
  }

  public Tenure tenure() {
    return new Tenure(placement, since, pledged);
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

  /** Ends the seal: once the term opens, writes may be acknowledged without this replica. */
  public void reserve(int term) {
    Invariant.check(term > reserved, "reservations only rise");
    reserved = term;
    onlyCopied = false;
    sealed = false;
    escrow = null;
  }

  public void markBad() {
    bad = true;
    onlyCopied = false;
    sealed = false;
    escrow = null;
  }

  public void markCopied() {
    boolean isOtherwiseGood = !bad || onlyCopied;
    markBad();
    onlyCopied = isOtherwiseGood;
  }

  /** Takes back {@link #markCopied}, if that is all that is known against it. */
  public void vouchFor() {
    bad &= !onlyCopied;
    onlyCopied = false;
  }

  /** For a copy that has lost items, which its cursors claim it holds. */
  public void markDamaged() {
    markBad();
    cursors.clear();
  }

  /** For a copy that may hold failed writes which the others have gone on without (R1). */
  public void markOldCopy() {
    markBad();
    eras = eras.ofOldCopy();
  }

  /** Ends a catch-up, which leaves the disk good and clean. */
  public void caughtUp(long fenceRank, boolean throughSeal) {
    Invariant.check(!eras.missedPurge(), "a copy that missed a purge is sifted first");
    Invariant.check(since != Tenure.HEARSAY, "only a map's word makes no copy good");
    Invariant.check(!setAside, "a copy that is set aside never joins the others");
    doubt.forgetCanvass();
    bad = false;
    sealed |= throughSeal;
    caughtUpRank = fenceRank;
    foundedUnder = null;
    eras = eras.withClean(eras.admission());
  }

  /** Stops the node, rather than let it save what its peers would then trust. */
  void checkBeforeSaving(int self) {
    Invariant.check(fence.term() <= reserved, "a term is reserved before it opens");
    Invariant.check(fence.out() != self, "a replica never excludes itself");
    Invariant.check(
        (!sealed && escrow == null)
            || (fence.excludesSomeone() && reserved == fence.term() && !bad),
        "only a good disk is sealed, under a fence that still excludes the third");
    Invariant.check(!sealed || escrow == null, "a seal in escrow is not in force");
    Invariant.check(bad || !onlyCopied, "a copy that awaits an operator's word is known bad");
    Invariant.check(bad || !eras.missedPurge(), "a copy that missed a purge is known bad");
    Invariant.check(
        eras.clean() <= eras.admission() && eras.purged() <= eras.admission(),
        "no era is ahead of admission");
    Invariant.check(eras.equals(eras.inheriting(savedEras)), "eras and the floor never fall");
    Invariant.check(
        !savedTenure.isRatified()
            || tenure().supersedes(savedTenure)
            || (since == savedTenure.since()
                && placement.epoch() >= savedTenure.placement().epoch()),
        "tenures never fall, nor epochs within one");
    Invariant.check(
        !pledged || placement.phase() == Placement.Phase.SWAPPED, "a pledge is for a handover");
    savedTenure = tenure();
    savedEras = eras;
  }

  /** The fence as a stamp carries it. Mixing in the placement keeps forked maps' votes apart. */
  long fenceStamp() {
    return placement.fingerprint()
        ^ ((long) fence.term() << 32
            | (long) fence.restarts() << 2
            | (placement.members().indexOf(fence.out()) + 1));
  }

  public byte[] encode() {
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT);
    placement.write(out);
    PeerFields.writeFence(out.writeBoolean(bad).writeBoolean(sealed), fence);
    PeerFields.writeEras(out.writeInt(reserved), eras);
    out.writeLong(caughtUpRank).writeByte(cursors.size());
    cursors.forEach((peer, cursor) -> PeerFields.writeCursor(out.writeInt(peer), cursor));
    PeerFields.writeEscrow(out.writeInt(since).writeBoolean(pledged), escrow);
    PeerFields.writeWatermarks(out, watermarks);
    PeerFields.writeStranded(out, stranded);
    PeerFields.writeIncarnations(out, incarnations);
    out.writeBoolean(setAside).writeBoolean(onlyCopied);
    return ByteBufUtil.getBytes(out);
  }

  public static PartitionState decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    int format = in.readUnsignedByte();
    if (format > FORMAT) {
      throw new IllegalStateException(
          "partition state format " + format + " is from a newer release");
    }
    PartitionState state = new PartitionState(Placement.read(in), in.readBoolean());
    state.foundedUnder = null;
    state.sealed = in.readBoolean();
    state.fence = PeerFields.readFence(in);
    state.reserved = in.readInt();
    state.eras = PeerFields.readEras(in, format > 2, format > 3);
    state.caughtUpRank = in.readLong();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      state.cursors.put(in.readInt(), PeerFields.readCursor(in));
    }
    state.since = format == 1 ? 0 : in.readInt();
    state.pledged = format > 1 && in.readBoolean();
    state.escrow = in.isReadable() ? PeerFields.readEscrow(in) : null;
    state.watermarks = format > 3 ? PeerFields.readWatermarks(in) : Watermarks.ABOVE_TIMED_COUNTERS;
    if (format > 3) {
      state.stranded = PeerFields.readStranded(in);
    } else if (state.fence.excludesSomeone()) {
      // Nobody recorded which failed writes the member that is out may hold.
      state.stranded = Stranded.upTo(state.watermarks.ceiling());
    }
    state.incarnations = format > 3 ? PeerFields.readIncarnations(in) : Incarnations.NONE;
    state.setAside = format > 3 && in.readBoolean();
    state.onlyCopied = format > 3 && in.readBoolean();
    return state;
  }
}
