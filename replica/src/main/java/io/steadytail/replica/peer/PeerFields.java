package io.steadytail.replica.peer;

import io.netty.buffer.ByteBuf;
import io.steadytail.engine.Position;
import io.steadytail.protocol.net.Wire;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The fields that peer messages share with a partition's saved state. */
public final class PeerFields {
  private static final int PULLED = 1;
  private static final int WAIVED = 2;

  private PeerFields() {}

  public static void writeFence(ByteBuf out, Fence fence) {
    out.writeInt(fence.term()).writeInt(fence.restarts()).writeInt(fence.out());
  }

  public static Fence readFence(ByteBuf in) {
    return new Fence(in.readInt(), in.readInt(), in.readInt());
  }

  public static void writeEras(ByteBuf out, Eras eras) {
    out.writeInt(eras.admission())
        .writeInt(eras.clean())
        .writeInt(eras.purged())
        .writeLong(eras.floor())
        .writeLong(eras.settled())
        .writeLong(eras.forgotten());
  }

  public static Eras readEras(ByteBuf in) {
    return readEras(in, true, true);
  }

  public static Eras readEras(ByteBuf in, boolean withSettled, boolean withForgotten) {
    Eras eras =
        new Eras(
            in.readInt(),
            in.readInt(),
            in.readInt(),
            in.readLong(),
            withSettled ? in.readLong() : 0,
            0);
    return eras.forgetting(withForgotten ? in.readLong() : eras.purgedUpTo());
  }

  public static void writeWatermarks(ByteBuf out, Watermarks watermarks) {
    out.writeLong(watermarks.ceiling()).writeLong(watermarks.lapsed());
    writeLoss(out, watermarks.loss());
  }

  public static Watermarks readWatermarks(ByteBuf in) {
    return new Watermarks(in.readLong(), in.readLong(), readLoss(in));
  }

  static void writeLoss(ByteBuf out, AcceptedLoss loss) {
    Wire.writeList(out.writeLong(loss.mark()), loss.used(), PeerFields::writePosition);
  }

  static AcceptedLoss readLoss(ByteBuf in) {
    return new AcceptedLoss(in.readLong(), Wire.readList(in, PeerFields::readPosition));
  }

  public static void writeStranded(ByteBuf out, Stranded stranded) {
    Wire.writeList(
        out,
        stranded.writes(),
        (to, write) -> {
          Wire.writeKey(to, write.key());
          Wire.writeVersion(to, write.version());
        });
    Wire.writeVersion(out, stranded.rest());
    Wire.writeValue(out, stranded.restKeys().encode());
  }

  public static Stranded readStranded(ByteBuf in) {
    return new Stranded(
        Wire.readList(in, from -> new Stranded.Write(Wire.readKey(from), Wire.readVersion(from))),
        Wire.readVersion(in),
        KeyFilter.decode(Wire.readValue(in)));
  }

  public static void writeCursor(ByteBuf out, Cursor cursor) {
    writePosition(out, cursor.position());
    out.writeLong(cursor.fenceRank());
  }

  public static Cursor readCursor(ByteBuf in) {
    return new Cursor(readPosition(in), in.readLong());
  }

  public static void writeEscrow(ByteBuf out, @Nullable Escrow escrow) {
    out.writeBoolean(escrow != null);
    if (escrow != null) {
      out.writeInt(escrow.witness()).writeLong(escrow.life());
      out.writeByte((escrow.pulled() ? PULLED : 0) | (escrow.waived() ? WAIVED : 0));
    }
  }

  public static @Nullable Escrow readEscrow(ByteBuf in) {
    if (!in.readBoolean()) {
      return null;
    }
    int witness = in.readInt();
    long life = in.readLong();
    int flags = in.readByte();
    return new Escrow(witness, life, (flags & PULLED) != 0, (flags & WAIVED) != 0);
  }

  public static void writeIncarnations(ByteBuf out, Incarnations incarnations) {
    out.writeByte(incarnations.byNode().size());
    incarnations
        .byNode()
        .forEach(
            (node, bid) ->
                out.writeInt(node)
                    .writeLong(bid.number())
                    .writeLong(bid.life())
                    .writeLong(bid.fences().count())
                    .writeLong(bid.fences().lastBy()));
  }

  public static Incarnations readIncarnations(ByteBuf in) {
    SortedMap<Integer, Incarnation> byNode = new TreeMap<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      byNode.put(
          in.readInt(),
          new Incarnation(
              in.readLong(), in.readLong(), new FenceCount(in.readLong(), in.readLong())));
    }
    return new Incarnations(byNode);
  }

  static void writePosition(ByteBuf out, Position position) {
    out.writeLong(position.opening()).writeLong(position.sequence());
  }

  static Position readPosition(ByteBuf in) {
    return new Position(in.readLong(), in.readLong());
  }
}
