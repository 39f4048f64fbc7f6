package io.steadytail.protocol.quorum;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.ChangeWire;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Reply.Changed;
import io.steadytail.protocol.quorum.Reply.Declined;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.Reply.Listed;
import io.steadytail.protocol.quorum.Reply.Pending;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Reply.Reserved;
import io.steadytail.protocol.quorum.Reply.Stored;
import io.steadytail.protocol.quorum.Request.Change;
import io.steadytail.protocol.quorum.Request.Confirm;
import io.steadytail.protocol.quorum.Request.Latency;
import io.steadytail.protocol.quorum.Request.Read;
import io.steadytail.protocol.quorum.Request.Release;
import io.steadytail.protocol.quorum.Request.Reserve;
import io.steadytail.protocol.quorum.Request.Scan;
import io.steadytail.protocol.quorum.Request.Settle;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Request.Write;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of {@link Request} and {@link Reply}: big-endian fields, with flags in one byte.
 *
 * <p>Whatever an older link can't carry is declined as {@link Reason#TOO_OLD}. A constant travels
 * as its place in its enum, so new ones go last. Whatever is unknown is refused.
 */
public final class QuorumCodec implements Codec {
  private static final int READ = 1;
  private static final int SETTLE = 2;
  private static final int WRITE = 3;
  private static final int SCAN = 4;
  private static final int LATENCY = 5;
  private static final int CHANGE = 6;
  private static final int RESERVE = 7;
  private static final int CONFIRM = 8;
  private static final int RELEASE = 9;
  private static final int READ_PART = 14;
  private static final int STAGE = 15;
  private static final int HELD = 16;
  private static final int STORED = 17;
  private static final int KEYS = 18;
  private static final int DECLINED = 19;
  private static final int CHANGED = 20;
  private static final int RESERVED = 21;
  private static final int PENDING = 22;
  private static final int PART = 30;

  // A read's want and flags share one byte.
  private static final int WANT_MASK = 0x0f;
  private static final int HAS_QUERY = 0x10;
  private static final int HAS_WRITER = 0x20;
  private static final int HEDGE = 0x40;
  private static final int BACKGROUND = 0x80;

  // So do the flags of what is held.
  private static final int SEALED = 1;
  private static final int DROPS_HEDGES = 2;
  private static final int SHORT_OF_DISK = 4;
  private static final int HAS_RESERVED = 8;
  private static final int KEEPS_UP = 16;
  private static final int PROXY = 32;
  private static final int SECONDER = 64;
  private static final int HAS_LOSS = 128;
  private static final int ROLES = SEALED | PROXY | SECONDER;

  // And a listed key's state and type.
  private static final int STATE_BITS = 4;

  private static final Want[] WANTS = Want.values();
  private static final Pending.Stage[] STAGES = Pending.Stage.values();
  private static final Listed.State[] STATES = Listed.State.values();
  private static final Reason[] REASONS = Reason.values();

  private final int linkVersion;

  /** With the layout that every release reads. */
  public QuorumCodec() {
    this(ClusterVersion.OLDEST);
  }

  private QuorumCodec(int linkVersion) {
    this.linkVersion = linkVersion;
  }

  @Override
  public QuorumCodec forLinkVersion(int version) {
    return new QuorumCodec(version);
  }

  @Override
  public boolean encodes(Message message) {
    return message instanceof Request || message instanceof Reply || message instanceof LentValue;
  }

  @Override
  public boolean decodes(int type) {
    return (type >= READ && type <= RELEASE)
        || (type >= READ_PART && type <= PENDING)
        || type == PART;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    switch (message) {
      case Read read -> writeRead(out.writeByte(READ), read);
      case Held held when held.type().isPaged() && linkVersion < ClusterVersion.RELEASE_0_6 ->
          encode(new Declined(held.id(), Reason.TOO_OLD), out);
      case Held held -> writeHeld(out.writeByte(HELD), held, null);
      case LentValue lent -> writeHeld(out.writeByte(HELD), lent.vote(), lent.value());
      case Write write -> {
        Wire.writeItem(out.writeByte(WRITE).writeLong(write.id()), write.item());
        out.writeInt(write.era()).writeLong(write.fence()).writeBoolean(write.prompt());
      }
      case Reserve reserve -> {
        Wire.writeKey(out.writeByte(RESERVE).writeLong(reserve.id()), reserve.key());
        Wire.writeVersion(out, reserve.version());
        out.writeInt(reserve.budgetMicros());
      }
      case Release release -> {
        Wire.writeKey(out.writeByte(RELEASE), release.key());
        out.writeLong(release.writer());
      }
      case Reserved reserved ->
          writeStamp(out.writeByte(RESERVED).writeLong(reserved.id()), reserved.stamp());
      case Stored stored ->
          writeStamp(out.writeByte(STORED).writeLong(stored.id()), stored.stamp());
      case Settle settle -> {
        Wire.writeKey(out.writeByte(SETTLE).writeLong(settle.id()), settle.key());
        Wire.writeVersion(out, settle.version());
        out.writeInt(settle.holder());
      }
      case Change change -> writeChange(out.writeByte(CHANGE), change);
      case Changed changed ->
          changed.answers().write(out.writeByte(CHANGED).writeLong(changed.id()));
      case Pending pending -> {
        out.writeByte(PENDING).writeLong(pending.id()).writeLong(pending.ticket());
        out.writeByte(pending.stage().ordinal()).writeInt(pending.question());
        Wire.writeVersion(out, pending.mark());
        Wire.writeValue(out.writeInt(pending.era()), pending.value());
      }
      case Confirm confirm ->
          out.writeByte(CONFIRM).writeLong(confirm.ticket()).writeInt(confirm.question());
      case Scan scan -> {
        out.writeByte(SCAN).writeLong(scan.id()).writeInt(scan.partition());
        writeMark(out, scan.from());
        out.writeInt(scan.limit()).writeBoolean(scan.toDelete());
      }
      case Keys keys -> {
        writeStamp(out.writeByte(KEYS).writeLong(keys.id()), keys.stamp());
        Wire.writeList(out, keys.keys(), QuorumCodec::writeListed);
        writeMark(out, keys.next());
      }
      case Declined declined ->
          out.writeByte(DECLINED)
              .writeLong(declined.id())
              .writeByte(onThisLink(declined.reason()).ordinal());
      case Request.ReadPart read -> {
        Wire.writeKey(out.writeByte(READ_PART).writeLong(read.id()), read.key());
        Wire.writeKey(out, read.cursor());
        out.writeBoolean(read.background());
      }
      case Request.Stage stage -> {
        Wire.writeKey(out.writeByte(STAGE).writeLong(stage.id()), stage.key());
        Wire.writeValue(out.writeLong(stage.name()).writeByte(stage.type().number()), stage.part());
        out.writeBoolean(stage.background());
      }
      case Reply.Part part -> {
        Wire.writeItem(out.writeByte(PART).writeLong(part.id()), part.item());
        Wire.writeKey(out, part.next());
      }
      case Latency latency -> out.writeByte(LATENCY).writeInt(latency.micros());
      default -> throw new IllegalArgumentException("not a quorum message: " + message.getClass());
    }
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    return switch (type) {
      case READ -> readRead(in);
      case SETTLE ->
          new Settle(in.readLong(), Wire.readKey(in), Wire.readVersion(in), in.readInt());
      case WRITE ->
          new Write(
              in.readLong(), Wire.readItem(in), in.readInt(), in.readLong(), in.readBoolean());
      case RESERVE ->
          new Reserve(
              in.readLong(),
              Wire.readKey(in),
              Wire.readVersion(in),
              notNegative(in.readInt(), "budget"));
      case RELEASE -> new Release(Wire.readKey(in), in.readLong());
      case RESERVED -> new Reserved(in.readLong(), readStamp(in));
      case CHANGE -> readChange(in);
      case CHANGED -> new Changed(in.readLong(), KeptAnswers.read(in));
      case PENDING -> readPending(in);
      case CONFIRM -> new Confirm(in.readLong(), in.readInt());
      case SCAN -> readScan(in);
      case LATENCY -> new Latency(notNegative(in.readInt(), "latency"));
      case HELD -> readHeld(in);
      case STORED -> new Stored(in.readLong(), readStamp(in));
      case KEYS ->
          new Keys(
              in.readLong(),
              readStamp(in),
              Wire.readList(in, QuorumCodec::readListed),
              readMark(in));
      case READ_PART ->
          new Request.ReadPart(in.readLong(), Wire.readKey(in), Wire.readKey(in), in.readBoolean());
      case STAGE ->
          new Request.Stage(
              in.readLong(),
              Wire.readKey(in),
              in.readLong(),
              ValueType.ofNumber(in.readUnsignedByte()),
              Objects.requireNonNullElse(Wire.readValue(in), new byte[0]),
              in.readBoolean());
      case PART -> new Reply.Part(in.readLong(), Wire.readItem(in), Wire.readKey(in));
      case DECLINED -> readDeclined(in);
      default -> throw new IllegalArgumentException("unknown message type " + type);
    };
  }

  private void writeRead(ByteBuf out, Read read) {
    Wire.writeKey(out.writeLong(read.id()), read.key());
    int flags = (read.hedge() ? HEDGE : 0) | (read.background() ? BACKGROUND : 0);
    boolean hasWriter = read.writer() != Read.NO_WRITER;
    // An older replica has no pages, and gives the value.
    boolean hasQuery = !read.query().isEmpty() && linkVersion >= ClusterVersion.RELEASE_0_6;
    flags |= hasQuery ? HAS_QUERY : 0;
    out.writeByte(read.want().ordinal() | flags | (hasWriter ? HAS_WRITER : 0));
    out.writeInt(read.budgetMicros()).writeInt(read.diskMicros());
    if (hasWriter) {
      out.writeLong(read.writer());
    }
    if (hasQuery) {
      ChangeWire.writeCommands(out, read.query());
    }
  }

  private static Read readRead(ByteBuf in) {
    long id = in.readLong();
    byte[] key = Wire.readKey(in);
    int flags = in.readUnsignedByte();
    Want want = WANTS[flags & WANT_MASK];
    return new Read(
        id,
        key,
        want,
        (flags & HEDGE) != 0,
        (flags & BACKGROUND) != 0,
        notNegative(in.readInt(), "budget"),
        notNegative(in.readInt(), "wait for the disk"),
        (flags & HAS_WRITER) != 0 ? in.readLong() : Read.NO_WRITER,
        (flags & HAS_QUERY) != 0 ? readQuery(in) : List.of());
  }

  private static List<Command> readQuery(ByteBuf in) {
    List<Command> commands = ChangeWire.readCommands(in);
    if (!Commands.areQuery(commands)) {
      throw new IllegalArgumentException("a read can't take these commands");
    }
    return commands;
  }

  private void writeChange(ByteBuf out, Change change) {
    Wire.writeKey(out.writeLong(change.id()), change.key());
    out.writeLong(change.coordinator()).writeLong(change.number());
    Wire.writeVersion(out, change.mark());
    out.writeInt(change.era());
    if (linkVersion >= ClusterVersion.RELEASE_0_6) {
      ChangeWire.writeCommands(out, change.commands());
    } else {
      ChangeWire.writeCommandsAtVersion4(out, change.commands());
    }
    out.writeInt(change.budgetMicros());
  }

  private static Change readChange(ByteBuf in) {
    return new Change(
        in.readLong(),
        Wire.readKey(in),
        in.readLong(),
        in.readLong(),
        Wire.readVersion(in),
        in.readInt(),
        ChangeWire.readCommands(in),
        notNegative(in.readInt(), "budget"));
  }

  private static Pending readPending(ByteBuf in) {
    long id = in.readLong();
    long ticket = in.readLong();
    int stage = in.readUnsignedByte();
    if (stage >= STAGES.length) {
      throw new IllegalArgumentException("unknown stage " + stage);
    }
    return new Pending(
        id,
        ticket,
        STAGES[stage],
        in.readInt(),
        Wire.readVersion(in),
        in.readInt(),
        Wire.readValue(in));
  }

  private static Scan readScan(ByteBuf in) {
    return new Scan(
        in.readLong(),
        notNegative(in.readInt(), "partition"),
        readMark(in),
        notNegative(in.readInt(), "limit"),
        in.readBoolean());
  }

  private void writeHeld(ByteBuf out, Held held, @Nullable ByteBuffer lent) {
    Load load = held.load();
    boolean hasReserved = !held.reserved().equals(Version.ABSENT);
    boolean hasLoss = held.stamp().loss() != Stamp.NO_LOSS;
    out.writeLong(held.id())
        .writeByte(
            flagOf(held.role())
                | (hasReserved ? HAS_RESERVED : 0)
                | (hasLoss ? HAS_LOSS : 0)
                | (load.dropsHedges() ? DROPS_HEDGES : 0)
                | (load.shortOfDisk() ? SHORT_OF_DISK : 0)
                | (load.keepsUp() ? KEEPS_UP : 0));
    writeStamp(out, held.stamp());
    if (hasLoss) {
      out.writeLong(held.stamp().loss());
    }
    Wire.writeVersion(out, held.version());
    out.writeLong(held.expiresAtMillis()).writeInt(held.type().pack(held.valueBytes()));
    if (lent == null) {
      Wire.writeValue(out, held.value());
    } else {
      Wire.lendValue(out, lent);
    }
    out.writeLong(held.floor());
    if (hasReserved) {
      Wire.writeVersion(out, held.reserved());
    }
    out.writeLong(held.time().millis()).writeBoolean(held.time().settled());
    out.writeInt(load.loopMicros()).writeInt(load.diskMicros()).writeByte(load.warmth());
    if (linkVersion >= ClusterVersion.RELEASE_0_6) {
      out.writeShort(load.places());
    }
  }

  private Held readHeld(ByteBuf in) {
    long id = in.readLong();
    int flags = in.readUnsignedByte();
    Stamp stamp = readStamp(in);
    if ((flags & HAS_LOSS) != 0) {
      stamp = stamp.withLoss(in.readLong());
    }
    Version version = Wire.readVersion(in);
    long expiresAtMillis = in.readLong();
    int packed = in.readInt();
    return new Held(
        id,
        stamp,
        version,
        expiresAtMillis,
        ValueType.lengthOf(packed),
        Wire.readValue(in),
        roleOf(flags),
        in.readLong(),
        (flags & HAS_RESERVED) != 0 ? Wire.readVersion(in) : Version.ABSENT,
        new Time(in.readLong(), in.readBoolean()),
        new Load(
            in.readInt(),
            in.readInt(),
            in.readUnsignedByte(),
            (flags & DROPS_HEDGES) != 0,
            (flags & SHORT_OF_DISK) != 0,
            (flags & KEEPS_UP) != 0,
            linkVersion >= ClusterVersion.RELEASE_0_6 ? in.readUnsignedShort() : Load.USUAL_PLACES),
        ValueType.of(packed));
  }

  private static int flagOf(Held.Role role) {
    return switch (role) {
      case VOTER -> 0;
      case SEALED -> SEALED;
      case PROXY -> PROXY;
      case SECONDER -> SECONDER;
    };
  }

  private static Held.Role roleOf(int flags) {
    return switch (flags & ROLES) {
      case 0 -> Held.Role.VOTER;
      case SEALED -> Held.Role.SEALED;
      case PROXY -> Held.Role.PROXY;
      case SECONDER -> Held.Role.SECONDER;
      default -> throw new IllegalArgumentException("unknown flags " + flags);
    };
  }

  private Reason onThisLink(Reason reason) {
    boolean isUnknown = reason == Reason.RELEASED && linkVersion < ClusterVersion.RELEASE_0_6;
    return isUnknown ? Reason.ABSTAINS : reason;
  }

  private static Declined readDeclined(ByteBuf in) {
    return new Declined(in.readLong(), REASONS[in.readUnsignedByte()]);
  }

  private static void writeStamp(ByteBuf out, Stamp stamp) {
    out.writeInt(stamp.epoch()).writeLong(stamp.fence()).writeInt(stamp.era());
  }

  private static Stamp readStamp(ByteBuf in) {
    return new Stamp(in.readInt(), in.readLong(), in.readInt());
  }

  private static void writeListed(ByteBuf out, Listed listed) {
    Wire.writeKey(out, listed.key());
    Wire.writeVersion(out.writeLong(listed.place()), listed.version());
    out.writeByte(listed.state().ordinal() | listed.type().number() << STATE_BITS);
  }

  private static Listed readListed(ByteBuf in) {
    byte[] key = Wire.readKey(in);
    long place = readPlace(in);
    Version version = Wire.readVersion(in);
    int both = in.readUnsignedByte();
    return new Listed(
        key,
        place,
        version,
        STATES[both & ((1 << STATE_BITS) - 1)],
        ValueType.ofNumber(both >>> STATE_BITS));
  }

  private static void writeMark(ByteBuf out, ScanMark mark) {
    Wire.writeKey(out.writeLong(mark.place()), mark.key());
  }

  private static ScanMark readMark(ByteBuf in) {
    return new ScanMark(readPlace(in), Wire.readKey(in));
  }

  private static long readPlace(ByteBuf in) {
    long place = in.readLong();
    if (place < 0 || place > Keys.END) {
      throw new IllegalArgumentException("impossible place " + place);
    }
    return place;
  }

  private static int notNegative(int number, String name) {
    if (number < 0) {
      throw new IllegalArgumentException("negative " + name + " " + number);
    }
    return number;
  }
}
