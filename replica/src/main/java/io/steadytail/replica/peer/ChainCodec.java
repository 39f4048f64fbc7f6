package io.steadytail.replica.peer;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.ChainMessage.Base;
import io.steadytail.replica.peer.ChainMessage.Decided;
import io.steadytail.replica.peer.ChainMessage.Known;
import io.steadytail.replica.peer.ChainMessage.Offer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of entries and of a home's messages. Each change takes six of those, so they are
 * written by hand: see journal/chain-home.md.
 */
public final class ChainCodec {
  private static final int OFFER = 1;
  private static final int DECIDED = 2;
  private static final int SECONDED = 3;
  private static final int HOLDS = 4;
  private static final int ABSTAINS = 5;
  private static final int OBJECTION = 6;
  private static final int OUTBID = 7;
  private static final int UNFINISHED = 8;
  private static final int FLUSHED = 9;
  private static final int OTHER_RECORDS = 10;
  private static final int ASK_TURN = 11;
  private static final int GIVE_WAY = 20;

  private ChainCodec() {}

  static void write(ByteBuf out, ChainMessage message) {
    switch (message) {
      case Offer offer -> writeOffer(out.writeByte(OFFER), offer);
      case Decided decided -> writeDecided(out.writeByte(DECIDED), decided);
      case ChainMessage.AskTurn(int slot, long waitedNanos, long tryNanos) ->
          out.writeByte(ASK_TURN).writeShort(slot).writeLong(waitedNanos).writeLong(tryNanos);
      case ChainMessage.GiveWay(int slot, List<byte[]> keys, List<Long> awaited) -> {
        Wire.writeList(out.writeByte(GIVE_WAY).writeShort(slot), keys, Wire::writeKey);
        Wire.writeList(out, awaited, ByteBuf::writeLong);
      }
      case ChainMessage.Seconded _ -> out.writeByte(SECONDED);
      case ChainMessage.Holds(long position, long durable, long fence) ->
          out.writeByte(HOLDS).writeLong(position).writeLong(durable).writeLong(fence);
      case ChainMessage.Abstains _ -> out.writeByte(ABSTAINS);
      case ChainMessage.Objection(List<Known> known, Time time) -> {
        Wire.writeList(out.writeByte(OBJECTION), known, ChainCodec::writeKnown);
        out.writeLong(time.millis()).writeBoolean(time.settled());
      }
      case ChainMessage.Outbid(long number) -> out.writeByte(OUTBID).writeLong(number);
      case ChainMessage.Unfinished(Intent open) -> writeIntent(out.writeByte(UNFINISHED), open);
      case ChainMessage.Flushed(long flush) -> out.writeByte(FLUSHED).writeLong(flush);
      case ChainMessage.OtherRecords _ -> out.writeByte(OTHER_RECORDS);
    }
  }

  static ChainMessage.Call readCall(ByteBuf in) {
    return switch (in.readUnsignedByte()) {
      case OFFER -> readOffer(in);
      case ASK_TURN ->
          new ChainMessage.AskTurn(checkSlot(in.readUnsignedShort()), in.readLong(), in.readLong());
      case DECIDED -> readDecided(in);
      case GIVE_WAY ->
          new ChainMessage.GiveWay(
              checkSlot(in.readUnsignedShort()),
              Wire.readList(in, Wire::readKey),
              Wire.readList(in, ByteBuf::readLong));
      default -> throw new IllegalArgumentException("a home's call of an unknown kind");
    };
  }

  static ChainMessage readAnswer(ByteBuf in) {
    return switch (in.readUnsignedByte()) {
      case SECONDED -> new ChainMessage.Seconded();
      case HOLDS -> new ChainMessage.Holds(in.readLong(), in.readLong(), in.readLong());
      case ABSTAINS -> new ChainMessage.Abstains();
      case OBJECTION ->
          new ChainMessage.Objection(
              Wire.readList(in, ChainCodec::readKnown), new Time(in.readLong(), in.readBoolean()));
      case OUTBID -> new ChainMessage.Outbid(in.readLong());
      case UNFINISHED -> new ChainMessage.Unfinished(readIntent(in));
      case FLUSHED -> new ChainMessage.Flushed(in.readLong());
      case OTHER_RECORDS -> new ChainMessage.OtherRecords();
      default -> throw new IllegalArgumentException("an answer of an unknown kind");
    };
  }

  public static void writeEntry(ByteBuf out, ChainEntry entry) {
    out.writeShort(entry.slot()).writeLong(entry.position()).writeInt(entry.era());
    Wire.writeList(out, entry.keys(), Wire::writeKey);
    Wire.writeList(out, entry.items(), Wire::writeItem);
    Wire.writeList(out, entry.receipts(), ChainCodec::writeReceipt);
    out.writeBoolean(entry.joint());
  }

  public static ChainEntry readEntry(ByteBuf in) {
    return new ChainEntry(
        in.readUnsignedShort(),
        in.readLong(),
        in.readInt(),
        Wire.readList(in, Wire::readKey),
        Wire.readList(in, Wire::readItem),
        Wire.readList(in, ChainCodec::readReceipt),
        in.readBoolean());
  }

  public static void writeKept(ByteBuf out, Receipt.Kept kept) {
    writeReceipt(out, kept.receipt());
    out.writeLong(kept.position());
  }

  public static Receipt.Kept readKept(ByteBuf in) {
    return new Receipt.Kept(readReceipt(in), in.readLong());
  }

  static void writeIntent(ByteBuf out, Intent intent) {
    writeBallot(out, intent.ballot());
    writeEntry(out, intent.entry());
  }

  static Intent readIntent(ByteBuf in) {
    return new Intent(readBallot(in), readEntry(in));
  }

  private static void writeReceipt(ByteBuf out, Receipt receipt) {
    Wire.writeValue(
        out.writeLong(receipt.coordinator()).writeLong(receipt.request()), receipt.answers());
  }

  private static Receipt readReceipt(ByteBuf in) {
    long coordinator = in.readLong();
    long request = in.readLong();
    byte[] answers = Wire.readValue(in);
    if (answers == null) {
      throw new IllegalArgumentException("a receipt without answers");
    }
    return new Receipt(coordinator, request, answers);
  }

  private static void writeOffer(ByteBuf out, Offer offer) {
    writeIntent(out, offer.intent());
    writeBallotOrNone(out, offer.adopts());
    out.writeLong(offer.fence()).writeLong(offer.gate()).writeLong(offer.flush());
    out.writeLong(offer.settled()).writeLong(offer.records());
    ChainMessage.Pulled pulled = offer.pulled();
    out.writeBoolean(pulled != null);
    if (pulled != null) {
      out.writeLong(pulled.lastRecord()).writeLong(pulled.cursor());
    }
    Wire.writeList(out, offer.bases(), ChainCodec::writeBase);
  }

  private static Offer readOffer(ByteBuf in) {
    return new Offer(
        readIntent(in),
        readBallotOrNone(in),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readBoolean() ? new ChainMessage.Pulled(in.readLong(), in.readLong()) : null,
        Wire.readList(in, ChainCodec::readBase));
  }

  private static void writeBase(ByteBuf out, Base base) {
    Wire.writeKey(out, base.key());
    Wire.writeVersion(out, base.version());
    out.writeBoolean(base.pastBar()).writeBoolean(base.mortal());
    out.writeLong(base.liveUntilMillis()).writeLong(base.nowMillis());
    Version record = base.record();
    out.writeBoolean(record != null);
    if (record != null) {
      Wire.writeVersion(out, record);
    }
  }

  private static Base readBase(ByteBuf in) {
    return new Base(
        Wire.readKey(in),
        Wire.readVersion(in),
        in.readBoolean(),
        in.readBoolean(),
        in.readLong(),
        in.readLong(),
        in.readBoolean() ? Wire.readVersion(in) : null);
  }

  private static void writeKnown(ByteBuf out, Known known) {
    Wire.writeVersion(out, known.held());
    Wire.writeVersion(out, known.highest());
  }

  private static Known readKnown(ByteBuf in) {
    return new Known(Wire.readVersion(in), Wire.readVersion(in));
  }

  private static void writeDecided(ByteBuf out, Decided decided) {
    Wire.writeList(out.writeShort(decided.slot()), decided.entries(), ChainCodec::writeEntry);
    writeBallotOrNone(out, decided.seconded());
    out.writeLong(decided.upTo()).writeLong(decided.fence());
  }

  private static Decided readDecided(ByteBuf in) {
    int slot = in.readUnsignedShort();
    List<ChainEntry> entries = Wire.readList(in, ChainCodec::readEntry);
    for (ChainEntry entry : entries) {
      if (entry.slot() != slot) {
        throw new IllegalArgumentException("decided entries are not all of slot " + slot);
      }
    }
    return new Decided(
        checkSlot(slot), entries, readBallotOrNone(in), in.readLong(), in.readLong());
  }

  static int checkSlot(int slot) {
    if (slot < 0 || slot >= Slots.COUNT) {
      throw new IllegalArgumentException("there is no slot " + slot);
    }
    return slot;
  }

  private static void writeBallotOrNone(ByteBuf out, @Nullable Ballot ballot) {
    out.writeBoolean(ballot != null);
    if (ballot != null) {
      writeBallot(out, ballot);
    }
  }

  private static @Nullable Ballot readBallotOrNone(ByteBuf in) {
    return in.readBoolean() ? readBallot(in) : null;
  }

  private static void writeBallot(ByteBuf out, Ballot ballot) {
    out.writeLong(ballot.fenceRank()).writeInt(ballot.epoch()).writeLong(ballot.number());
  }

  private static Ballot readBallot(ByteBuf in) {
    return new Ballot(in.readLong(), in.readInt(), in.readLong());
  }
}
