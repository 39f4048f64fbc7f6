package io.steadytail.engine.format;

import static io.steadytail.engine.format.MalformedException.require;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Records;
import io.steadytail.engine.format.Change.Drop;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.LossAcknowledged;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.format.Change.Put;
import io.steadytail.engine.format.Change.Remove;
import io.steadytail.engine.format.Change.State;
import io.steadytail.engine.index.Root;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Turns changes into little-endian bytes, and back. */
public final class ChangeCodec {
  public static final int MAX_STATE_BYTES = 3584;
  public static final long MAX_SEQUENCE = (1L << 48) - 1;

  private static final int MAX_FIELD_BYTES = 72;
  private static final byte PUT = 1;
  private static final byte INDEXED = 2;
  private static final byte REMOVE = 3;
  private static final byte MOVE = 4;
  private static final byte DROP = 5;
  private static final byte STATE = 6;
  private static final byte LOSS_ACKNOWLEDGED = 7;

  private ChangeCodec() {}

  public static int maxBytes(Change change) {
    return MAX_FIELD_BYTES
        + switch (change) {
          case Put put -> {
            byte[] value = put.loggedValue();
            yield put.item().key().length + (value == null ? 0 : value.length);
          }
          case Indexed indexed -> indexed.key().length;
          case Remove remove -> remove.key().length;
          case State state -> state.state() == null ? 0 : state.state().length;
          case Move _, Drop _, LossAcknowledged _ -> 0;
        };
  }

  /** Appends a change, but not a put's {@link Put#loggedValue}, which must follow. */
  public static void write(Change change, ByteBuffer out) {
    switch (change) {
      case Put put when put.ahead() != Location.NONE -> write(put.at(put.ahead()), out);
      case Put put -> {
        writeEntry(PUT, put.at(0), out);
        if (put.item().value() != null) {
          out.putInt((int) put.sequence());
        }
      }
      case Indexed indexed -> {
        writeEntry(INDEXED, indexed, out);
        if (indexed.valueBytes() >= 0) {
          writeLocation(indexed.location(), out);
        }
      }
      case Remove remove -> {
        writeHead(REMOVE, change, out);
        writeBytes(remove.key(), out);
        writeNumber(remove.sequence(), out);
      }
      case Move move -> {
        writeHead(MOVE, change, out);
        out.putInt(move.tag());
        writeNumber(move.sequence(), out);
        writeLocation(move.location(), out);
      }
      case State state -> {
        writeHead(STATE, change, out);
        out.put((byte) (state.state() == null ? 0 : 1));
        if (state.state() != null) {
          writeBytes(state.state(), out);
        }
      }
      case Drop _ -> writeHead(DROP, change, out);
      case LossAcknowledged _ -> writeHead(LOSS_ACKNOWLEDGED, change, out);
    }
  }

  /** Reads every change in a buffer, whose position 0 lies at a location. */
  public static List<Change> readAll(ByteBuffer in, long location) throws MalformedException {
    var changes = new ArrayList<Change>();
    try {
      while (in.hasRemaining()) {
        changes.add(read(in, location));
      }
    } catch (BufferUnderflowException _) {
      throw new MalformedException("a change is cut short");
    }
    return changes;
  }

  private static Change read(ByteBuffer in, long base) throws MalformedException {
    byte type = in.get();
    int partition = (int) readNumber(in);
    require(type == STATE || (partition >= 0 && partition < Records.END_OF_PAGES), "partition");
    return switch (type) {
      case PUT, INDEXED -> readEntry(type, partition, in, base);
      case REMOVE -> new Remove(partition, readKey(partition, in), readUpTo(in, MAX_SEQUENCE));
      case MOVE -> new Move(partition, in.getInt(), readUpTo(in, MAX_SEQUENCE), readLocation(in));
      case DROP -> new Drop(partition);
      case STATE -> new State(partition, in.get() == 0 ? null : readBytes(in, MAX_STATE_BYTES));
      case LOSS_ACKNOWLEDGED -> new LossAcknowledged();
      default -> throw new MalformedException("type of change");
    };
  }

  private static void writeEntry(byte type, Indexed entry, ByteBuffer out) {
    writeHead(type, entry, out);
    writeNumber(entry.sequence(), out);
    writeBytes(entry.key(), out);
    writeNumber(entry.version().counter(), out);
    out.putLong(entry.version().writer());
    writeNumber(entry.version().step(), out);
    writeNumber(entry.expiresAtMillis(), out);
    writeNumber(entry.type().pack(entry.valueBytes()) + 1L, out);
  }

  private static Indexed readEntry(byte type, int partition, ByteBuffer in, long base)
      throws MalformedException {
    long sequence = readUpTo(in, MAX_SEQUENCE);
    byte[] key = readKey(partition, in);
    var version = new Version(readNumber(in), in.getLong(), readNumber(in));
    long expiresAtMillis = readNumber(in);
    int packed = (int) readUpTo(in, Integer.MAX_VALUE) - 1;
    require(ValueType.isPacked(packed), "number out of range");
    int valueBytes = ValueType.lengthOf(packed);
    long location = 0;
    if (valueBytes >= 0 && type == INDEXED) {
      location = readLocation(in);
    } else if (valueBytes >= 0) {
      require(Location.MARK_BYTES + valueBytes <= in.remaining(), "value length");
      location = base + in.position();
      in.position(in.position() + Location.MARK_BYTES + valueBytes);
    }
    return new Indexed(
        partition,
        sequence,
        key,
        version,
        expiresAtMillis,
        valueBytes,
        ValueType.of(packed),
        location);
  }

  private static void writeHead(byte type, Change change, ByteBuffer out) {
    out.put(type);
    writeNumber(Integer.toUnsignedLong(change.partition()), out);
  }

  private static void writeLocation(long location, ByteBuffer out) {
    writeNumber(Location.segment(location), out);
    writeNumber(Location.offset(location), out);
  }

  private static long readLocation(ByteBuffer in) throws MalformedException {
    int segment = (int) readUpTo(in, Integer.MAX_VALUE);
    return Location.of(segment, (int) readUpTo(in, Manifest.MAX_SEGMENT_BYTES));
  }

  private static void writeBytes(byte[] bytes, ByteBuffer out) {
    writeNumber(bytes.length, out);
    out.put(bytes);
  }

  private static byte[] readKey(int partition, ByteBuffer in) throws MalformedException {
    boolean ofAPage = Records.isPages(partition);
    byte[] key = readBytes(in, ofAPage ? Root.MAX_KEY_BYTES : Limits.MAX_KEY_BYTES);
    require(!ofAPage || key.length >= Integer.BYTES, "a page's key");
    return key;
  }

  private static byte[] readBytes(ByteBuffer in, int maxLength) throws MalformedException {
    byte[] bytes = new byte[(int) readUpTo(in, maxLength)];
    in.get(bytes);
    return bytes;
  }

  private static void writeNumber(long number, ByteBuffer out) {
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long readUpTo(ByteBuffer in, long max) throws MalformedException {
    long number = readNumber(in);
    require(number >= 0 && number <= max, "number out of range");
    return number;
  }

  private static long readNumber(ByteBuffer in) throws MalformedException {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
    throw new MalformedException("number too long");
  }
}
