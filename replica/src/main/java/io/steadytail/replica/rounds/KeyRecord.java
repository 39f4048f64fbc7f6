package io.steadytail.replica.rounds;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Ballot.Stage;
import java.util.Objects;

/**
 * What a key's replicas run Paxos on (C1). It is stored and sent as an item, whose version is its
 * {@link Ballot#rank}. See {@code docs/internals/formats.md}.
 *
 * @param item what is proposed. It has no value once the record is spent, or in a pin of the held
 *     item
 * @param pin the highest version whose expiry a round has ruled out, or {@link Version#ABSENT}
 */
record KeyRecord(Ballot ballot, Stage stage, Item item, Version pin, Receipts receipts) {
  private static final int FORMAT = 2;

  /** The start of a record, which can be read without the rest. */
  record Bounds(Version proposed, Version pin, boolean hasValue) {
    static Bounds of(Item stored) {
      return read(bytesOf(stored));
    }

    private static Bounds read(ByteBuf in) {
      int format = in.readUnsignedByte();
      if (format > FORMAT) {
        throw new IllegalStateException("record format " + format + " is from a newer release");
      }
      return new Bounds(
          Wire.readVersion(in),
          Wire.readVersion(in),
          in.getInt(in.readerIndex() + Long.BYTES) != -1);
    }

    /** Whether an item of this version has yet to pass the pinned version's expiry tombstone. */
    boolean pins(Version held) {
      return !pin.equals(Version.ABSENT) && pin.expired().isAtLeast(held);
    }

    boolean isClosedBy(Version held) {
      return held.isAtLeast(proposed) && !pins(held);
    }
  }

  KeyRecord {
    Invariant.check(item.version().isAtLeast(pin), "a record's item is at or past its pin");
  }

  Bounds bounds() {
    return new Bounds(item.version(), pin, item.value() != null);
  }

  /** For a replica that holds an item which closes it. */
  KeyRecord spent() {
    return new KeyRecord(
        ballot, stage.spent(), Item.tombstone(item.key(), item.version()), pin, receipts);
  }

  Item encode() {
    ByteBuf out = Unpooled.buffer().writeByte(FORMAT);
    Wire.writeVersion(out, item.version());
    Wire.writeVersion(out, pin);
    Wire.writeContent(out, item);
    receipts.write(out);
    long mark = stage.isSpent() ? Item.NEVER : HeldRecords.OPEN;
    return new Item(item.key(), ballot.rank(stage), mark, ByteBufUtil.getBytes(out));
  }

  static KeyRecord decode(Item stored) {
    ByteBuf in = bytesOf(stored);
    Bounds bounds = Bounds.read(in);
    return new KeyRecord(
        Ballot.of(stored.version()),
        Stage.of(stored.version()),
        Wire.readContent(in, stored.key(), bounds.proposed()),
        bounds.pin(),
        Receipts.read(in, in.getByte(0) == FORMAT ? KeptAnswers::read : KeyRecord::skipFound));
  }

  /** Format 1 kept what a request had found. No coordinator of that time can still ask for it. */
  private static KeptAnswers skipFound(ByteBuf in) {
    Wire.readValue(in);
    Wire.readValue(in.skipBytes(Integer.BYTES + 2 * Long.BYTES + 1));
    return KeptAnswers.LOST;
  }

  private static ByteBuf bytesOf(Item stored) {
    return Unpooled.wrappedBuffer(Objects.requireNonNull(stored.value(), "a record has bytes"));
  }
}
