package io.steadytail.replica.peer;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Item;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import org.jspecify.annotations.Nullable;

/** The bytes of the bodies that conditional writes add to {@link PeerCodec}. */
final class RoundCodec {
  private static final int PREPARE = 40;
  private static final int ACCEPT = 41;
  private static final int COMMIT = 42;
  private static final int PROMISE = 43;
  private static final int VOTED = 44;
  private static final int OUTBID = 45;
  private static final int FETCH_RECORDS = 46;
  private static final int COPIES = 47;

  private RoundCodec() {}

  static void write(ByteBuf out, Body.OfRecords body) {
    switch (body) {
      case Body.Prepare prepare -> {
        Ballot ballot = prepare.ballot();
        Wire.writeKey(out.writeByte(PREPARE), prepare.key());
        out.writeLong(ballot.fenceRank()).writeInt(ballot.epoch()).writeLong(ballot.number());
      }
      case Body.Accept accept -> {
        Wire.writeItem(out.writeByte(ACCEPT), accept.record());
        out.writeInt(accept.era()).writeLong(accept.settled());
      }
      case Body.Commit commit -> {
        writeCopy(out.writeByte(COMMIT), commit.copy());
        out.writeInt(commit.era());
      }
      case Body.Promise promise -> {
        writeStamp(out.writeByte(PROMISE), promise.stamp());
        PeerFields.writeEras(out, promise.eras());
        writeCopy(out, promise.copy());
        out.writeLong(promise.time().millis()).writeBoolean(promise.time().settled());
      }
      case Body.Voted voted -> writeStamp(out.writeByte(VOTED), voted.stamp());
      case Body.Outbid outbid -> out.writeByte(OUTBID).writeLong(outbid.number());
      case Body.FetchRecords fetch -> {
        Wire.writeList(out.writeByte(FETCH_RECORDS), fetch.keys(), Wire::writeKey);
        out.writeByte(fetch.work().ordinal());
      }
      case Body.Copies copies -> {
        Wire.writeList(out.writeByte(COPIES), copies.copies(), RoundCodec::writeCopy);
        out.writeBoolean(copies.complete());
      }
    }
  }

  static Body read(int kind, ByteBuf in) {
    return switch (kind) {
      case PREPARE ->
          new Body.Prepare(
              Wire.readKey(in), new Ballot(in.readLong(), in.readInt(), in.readLong()));
      case ACCEPT -> new Body.Accept(Wire.readItem(in), in.readInt(), in.readLong());
      case COMMIT -> new Body.Commit(readCopy(in), in.readInt());
      case PROMISE ->
          new Body.Promise(
              readStamp(in),
              PeerFields.readEras(in),
              readCopy(in),
              new Time(in.readLong(), in.readBoolean()));
      case VOTED -> new Body.Voted(readStamp(in));
      case OUTBID -> new Body.Outbid(in.readLong());
      case FETCH_RECORDS ->
          new Body.FetchRecords(Wire.readList(in, Wire::readKey), PeerCodec.readWork(in));
      case COPIES -> new Body.Copies(Wire.readList(in, RoundCodec::readCopy), in.readBoolean());
      default -> throw new IllegalArgumentException("unknown exchange " + kind);
    };
  }

  private static void writeStamp(ByteBuf out, Stamp stamp) {
    out.writeInt(stamp.epoch()).writeLong(stamp.fence()).writeInt(stamp.era());
  }

  private static Stamp readStamp(ByteBuf in) {
    return new Stamp(in.readInt(), in.readLong(), in.readInt());
  }

  private static void writeCopy(ByteBuf out, KeyCopy copy) {
    writeIfAny(out, copy.item());
    writeIfAny(out, copy.record());
  }

  private static KeyCopy readCopy(ByteBuf in) {
    return new KeyCopy(readIfAny(in), readIfAny(in));
  }

  private static void writeIfAny(ByteBuf out, @Nullable Item item) {
    out.writeBoolean(item != null);
    if (item != null) {
      Wire.writeItem(out, item);
    }
  }

  private static @Nullable Item readIfAny(ByteBuf in) {
    return in.readBoolean() ? Wire.readItem(in) : null;
  }
}
