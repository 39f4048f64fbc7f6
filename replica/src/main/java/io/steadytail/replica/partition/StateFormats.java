package io.steadytail.replica.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Protos;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Tenure;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.proto.FieldsProto;
import io.steadytail.replica.proto.StateProto.SavedState;

/**
 * The bytes of a partition's saved state: the number of the format, and then {@code state.proto}.
 * Formats 1 to 4 were lists of fields. They are converted here as they are read, and nowhere else.
 */
final class StateFormats {
  private static final int FORMAT = 5;
  private static final int FIRST_WITH_TENURES = 2;
  private static final int FIRST_WITH_SETTLED_FLOOR = 3;
  private static final int FIRST_WITH_RESERVATIONS = 4;

  private static final int ESCROW_PULLED = 1;
  private static final int ESCROW_WAIVED = 2;

  private StateFormats() {}

  static byte[] write(SavedState state) {
    return ByteString.copyFrom(new byte[] {FORMAT}).concat(state.toByteString()).toByteArray();
  }

  static SavedState read(byte[] bytes) {
    int format = Byte.toUnsignedInt(bytes[0]);
    if (format > FORMAT) {
      throw new IllegalStateException(
          "partition state format " + format + " is from a newer release");
    }
    try {
      return format == FORMAT
          ? SavedState.parser().parseFrom(bytes, 1, bytes.length - 1)
          : convert(format, Unpooled.wrappedBuffer(bytes).skipBytes(1));
    } catch (InvalidProtocolBufferException cause) {
      throw new IllegalStateException("a partition's saved state is malformed", cause);
    }
  }

  private static SavedState convert(int format, ByteBuf in) {
    SavedState.Builder state = SavedState.newBuilder();
    Placement placement = Placement.read(in);
    state.setTrust(in.readBoolean() ? SavedState.Trust.INCOMPLETE : SavedState.Trust.GOOD);
    if (in.readBoolean()) {
      state.setSealed(true);
    }
    Fence fence = new Fence(in.readInt(), in.readInt(), in.readInt());
    state.setFence(Protos.write(fence)).setReserved(in.readInt());
    state.setEras(readEras(format, in)).setCaughtUpRank(in.readLong());
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      int peer = in.readInt();
      var cursor =
          FieldsProto.Cursor.newBuilder().setPosition(readPosition(in)).setFenceRank(in.readLong());
      state.addCursors(SavedState.PeerCursor.newBuilder().setPeer(peer).setCursor(cursor));
    }
    state.setTenure(
        Protos.write(
            format < FIRST_WITH_TENURES
                ? new Tenure(placement, 0, false)
                : new Tenure(placement, in.readInt(), in.readBoolean())));
    if (in.isReadable() && in.readBoolean()) {
      state.setEscrow(readEscrow(in));
    }
    if (format >= FIRST_WITH_RESERVATIONS) {
      readRestOfFormat4(in, state);
    } else {
      Watermarks watermarks = Watermarks.ABOVE_TIMED_COUNTERS;
      // Nobody recorded which failed writes the member that is out may hold.
      Stranded stranded =
          fence.excludesSomeone() ? Stranded.upTo(watermarks.ceiling()) : Stranded.NONE;
      state.setWatermarks(Protos.write(watermarks)).setStranded(Protos.write(stranded));
    }
    return state.build();
  }

  private static FieldsProto.Eras readEras(int format, ByteBuf in) {
    var eras =
        FieldsProto.Eras.newBuilder()
            .setAdmission(in.readInt())
            .setClean(in.readInt())
            .setPurged(in.readInt())
            .setFloor(in.readLong())
            .setSettled(format >= FIRST_WITH_SETTLED_FLOOR ? in.readLong() : 0);
    return eras.setForgotten(
            format >= FIRST_WITH_RESERVATIONS
                ? in.readLong()
                : Protos.read(eras.build()).purgedUpTo())
        .build();
  }

  private static FieldsProto.Escrow readEscrow(ByteBuf in) {
    var escrow = FieldsProto.Escrow.newBuilder().setWitness(in.readInt()).setLife(in.readLong());
    int flags = in.readByte();
    return escrow
        .setPulled((flags & ESCROW_PULLED) != 0)
        .setWaived((flags & ESCROW_WAIVED) != 0)
        .build();
  }

  private static void readRestOfFormat4(ByteBuf in, SavedState.Builder state) {
    state.setWatermarks(
        FieldsProto.Watermarks.newBuilder()
            .setCeiling(in.readLong())
            .setLapsed(in.readLong())
            .setLoss(
                FieldsProto.AcceptedLoss.newBuilder()
                    .setMark(in.readLong())
                    .addAllUsed(Wire.readList(in, StateFormats::readPosition))));
    state.setStranded(readStranded(in));
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      state.addIncarnations(
          FieldsProto.Incarnation.newBuilder()
              .setNode(in.readInt())
              .setNumber(in.readLong())
              .setLife(in.readLong())
              .setFenceCount(in.readLong())
              .setLastFenceBy(in.readLong()));
    }
    boolean setAside = in.readBoolean();
    boolean onlyCopied = in.readBoolean();
    if (setAside) {
      state.setTrust(SavedState.Trust.SET_ASIDE);
    } else if (onlyCopied) {
      state.setTrust(SavedState.Trust.COPIED);
    }
  }

  private static FieldsProto.Stranded readStranded(ByteBuf in) {
    var stranded =
        FieldsProto.Stranded.newBuilder()
            .addAllWrites(Wire.readList(in, StateFormats::readStrandedWrite))
            .setRest(Protos.write(Wire.readVersion(in)));
    byte[] restKeys = Wire.readValue(in);
    if (restKeys != null) {
      stranded.setRestKeys(ByteString.copyFrom(restKeys));
    }
    return stranded.build();
  }

  private static FieldsProto.Stranded.Write readStrandedWrite(ByteBuf in) {
    return FieldsProto.Stranded.Write.newBuilder()
        .setKey(ByteString.copyFrom(Wire.readKey(in)))
        .setVersion(Protos.write(Wire.readVersion(in)))
        .build();
  }

  private static FieldsProto.Position readPosition(ByteBuf in) {
    return FieldsProto.Position.newBuilder()
        .setOpening(in.readLong())
        .setSequence(in.readLong())
        .build();
  }
}
