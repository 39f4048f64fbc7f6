package io.steadytail.core;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Some or all pages of a value that is {@linkplain ValueType#isPaged kept in pages}. As an item's
 * value it is either a change, or a whole copy. A store does not look into its arrays.
 *
 * @param base the version whose other pages stay, or {@link Version#ABSENT} if it has them all
 * @param baseSum a checksum of the base's pages. In pages read from a store, that of their version
 * @param length of the value in the form that clients get
 * @param head a few bytes, which each change rewrites
 * @param pages by their numbers, from zero
 * @param notes for whoever follows the changes. They are not stored
 */
public record Patch(
    Version base,
    long baseSum,
    int pageCount,
    int length,
    byte[] head,
    SortedMap<Integer, byte[]> pages,
    byte[] notes) {
  public static final byte[] NO_NOTES = {};

  /** The most that a store logs in one batch. Its files have room for two of those. */
  public static final int MOST_LOGGED_BYTES = 30 << 20;

  /** What a store logs with each page, beside the key. */
  public static final int PAGE_HEADER_BYTES = 76;

  private static final int FIXED_BYTES = 4 * Long.BYTES + 5 * Integer.BYTES;

  public boolean isWhole() {
    return base.equals(Version.ABSENT);
  }

  /** One that changes nothing of a version. */
  public static byte[] stubOf(Version version, int pageCount, int length, byte[] head) {
    return new Patch(version, 0, pageCount, length, head, new TreeMap<>(), NO_NOTES).encode();
  }

  /** With the pages that a copy has gathered, of which it needs those that this version has. */
  public Patch withAll(SortedMap<Integer, byte[]> gathered) {
    return new Patch(
        Version.ABSENT, baseSum, pageCount, length, head, gathered.headMap(pageCount), NO_NOTES);
  }

  /** Each part has the head, and pages of about so many bytes. */
  public List<byte[]> encodeInParts(int partBytes) {
    List<byte[]> parts = new ArrayList<>();
    SortedMap<Integer, byte[]> some = new TreeMap<>();
    int bytes = 0;
    for (var page : pages.entrySet()) {
      some.put(page.getKey(), page.getValue());
      bytes += page.getValue().length + 2 * Integer.BYTES;
      if (bytes >= partBytes || page.getKey().equals(pages.lastKey())) {
        parts.add(new Patch(base, baseSum, pageCount, length, head, some, NO_NOTES).encode());
        some.clear();
        bytes = 0;
      }
    }
    return parts;
  }

  public byte[] encode() {
    int bytes = FIXED_BYTES + head.length + notes.length;
    for (byte[] page : pages.values()) {
      bytes += 2 * Integer.BYTES + page.length;
    }
    ByteBuffer out = ByteBuffer.allocate(bytes);
    out.putLong(base.counter()).putLong(base.writer()).putLong(base.step()).putLong(baseSum);
    out.putInt(pageCount).putInt(length);
    out.putInt(notes.length).put(notes).putInt(head.length).put(head).putInt(pages.size());
    pages.forEach((number, page) -> out.putInt(number).putInt(page.length).put(page));
    return out.array();
  }

  public static Patch decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    Version base = readVersion(in);
    long baseSum = in.getLong();
    int pageCount = in.getInt();
    int length = in.getInt();
    byte[] notes = readArray(in);
    byte[] head = readArray(in);
    SortedMap<Integer, byte[]> pages = new TreeMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      pages.put(in.getInt(), readArray(in));
    }
    return new Patch(base, baseSum, pageCount, length, head, pages, notes);
  }

  /** For bytes from outside. Null if they are no patch. */
  public static @Nullable Patch decodeIfSound(byte[] bytes) {
    try {
      return decode(bytes);
    } catch (BufferUnderflowException cutShort) {
      return null;
    }
  }

  /** The {@link #base} of an encoded one. */
  public static Version baseOf(byte[] bytes) {
    return readVersion(ByteBuffer.wrap(bytes));
  }

  /** The {@link #baseSum} of an encoded one. */
  public static long baseSumOf(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getLong(3 * Long.BYTES);
  }

  /** The {@link #pageCount} of an encoded one. */
  public static int pageCountOf(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(4 * Long.BYTES);
  }

  /** The {@link #notes} of an encoded one. */
  public static byte[] notesOf(byte[] bytes) {
    return readArray(ByteBuffer.wrap(bytes).position(4 * Long.BYTES + 2 * Integer.BYTES));
  }

  /** The most that a store logs for an encoded one. Each page repeats the key, even if empty. */
  public static long loggedBytesOf(byte[] bytes, int keyBytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes).position(4 * Long.BYTES + 2 * Integer.BYTES);
    readArray(in);
    readArray(in);
    return bytes.length + (in.getInt() + 2L) * (keyBytes + PAGE_HEADER_BYTES);
  }

  private static Version readVersion(ByteBuffer in) {
    return new Version(in.getLong(), in.getLong(), in.getLong());
  }

  private static byte[] readArray(ByteBuffer in) {
    int length = in.getInt();
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] array = new byte[length];
    in.get(array);
    return array;
  }
}
