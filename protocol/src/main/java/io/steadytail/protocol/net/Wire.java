package io.steadytail.protocol.net;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields that codecs share. Readers check each length before they allocate. */
public final class Wire {
  private static final int LARGE_VALUE_BYTES = 1 << 20;

  /** Room for the fields that follow a value. */
  private static final int TRAILER_BYTES = 256;

  /** Most steps are 0 or 1 and take a byte. This byte says that eight more hold the step. */
  private static final int LONG_STEP = 255;

  private Wire() {}

  public static void writeKey(ByteBuf out, byte[] key) {
    out.writeShort(key.length).writeBytes(key);
  }

  public static byte[] readKey(ByteBuf in) {
    return readBytes(in, in.readUnsignedShort(), Limits.MAX_KEY_BYTES);
  }

  /** Writes what {@link #writeValue} would, and leaves the source as it was, for another try. */
  public static void lendValue(ByteBuf out, ByteBuffer value) {
    int start = value.position();
    out.writeInt(value.remaining()).writeBytes(value);
    value.position(start);
  }

  public static void writeValue(ByteBuf out, byte @Nullable [] value) {
    if (value == null) {
      out.writeInt(-1);
    } else {
      if (value.length >= LARGE_VALUE_BYTES && value.length > out.writableBytes()) {
        // Left to itself, Netty would take 8 MiB for the largest value.
        out.capacity(out.writerIndex() + value.length + TRAILER_BYTES);
      }
      out.writeInt(value.length).writeBytes(value);
    }
  }

  public static byte @Nullable [] readValue(ByteBuf in) {
    int length = in.readInt();
    return length == -1 ? null : readBytes(in, length, Limits.MAX_VALUE_BYTES);
  }

  public static void writeVersion(ByteBuf out, Version version) {
    out.writeLong(version.counter()).writeLong(version.writer());
    long step = version.step();
    if (step >= 0 && step < LONG_STEP) {
      out.writeByte((int) step);
    } else {
      out.writeByte(LONG_STEP).writeLong(step);
    }
  }

  public static Version readVersion(ByteBuf in) {
    long counter = in.readLong();
    long writer = in.readLong();
    int step = in.readUnsignedByte();
    return new Version(counter, writer, step == LONG_STEP ? in.readLong() : step);
  }

  public static void writeItem(ByteBuf out, Item item) {
    writeKey(out, item.key());
    writeVersion(out, item.version());
    writeContent(out, item);
  }

  /** An item's expiry, type and value. */
  public static void writeContent(ByteBuf out, Item item) {
    int lengthAt = out.writeLong(item.expiresAtMillis()).writerIndex();
    writeValue(out, item.value());
    out.setInt(lengthAt, item.type().pack(out.getInt(lengthAt)));
  }

  public static Item readContent(ByteBuf in, byte[] key, Version version) {
    long expiresAtMillis = in.readLong();
    int packed = in.readInt();
    byte[] value =
        packed == -1 ? null : readBytes(in, ValueType.lengthOf(packed), Limits.MAX_VALUE_BYTES);
    return new Item(key, version, expiresAtMillis, value, ValueType.of(packed));
  }

  public static Item readItem(ByteBuf in) {
    return readContent(in, readKey(in), readVersion(in));
  }

  public static <T> void writeList(ByteBuf out, List<T> list, BiConsumer<ByteBuf, T> element) {
    out.writeInt(list.size());
    list.forEach(each -> element.accept(out, each));
  }

  public static <T> List<T> readList(ByteBuf in, Function<ByteBuf, T> element) {
    List<T> list = new ArrayList<>();
    for (int left = checkLength(in, in.readInt(), Integer.MAX_VALUE); left > 0; left--) {
      list.add(element.apply(in));
    }
    return list;
  }

  static byte[] readBytes(ByteBuf in, int length, int limit) {
    byte[] bytes = new byte[checkLength(in, length, limit)];
    in.readBytes(bytes);
    return bytes;
  }

  private static int checkLength(ByteBuf in, int length, int limit) {
    if (length < 0 || length > limit || length > in.readableBytes()) {
      throw new IllegalArgumentException("impossible length " + length);
    }
    return length;
  }
}
