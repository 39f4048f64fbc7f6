package io.steadytail.protocol.collection;

import io.steadytail.core.Invariant;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Page.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A collection as one array of bytes, read in place. Finding a name, a rank or a score is a binary
 * search that decodes nothing else. See {@code docs/internals/formats.md}.
 *
 * <p>The rows of a hash or a set are in order of insertion.
 *
 * <p>One that is past the limits of a message is <i>wide</i>: its count is zero, the true one
 * follows, and all its numbers take four bytes. Only clients and files have those.
 */
final class PackedRows implements Rows, StoredRows {
  static final int MAX_COUNT = 0xFFFF;
  static final int HEADER_BYTES = 2;
  static final PackedRows NONE = new PackedRows(new byte[HEADER_BYTES]);

  private static final int PLACE_BYTES = 2;
  private static final int START_BYTES = 3;

  /** In place of a name's length, it says that three more bytes hold that. */
  private static final int LONG_NAME = 0xFF;

  private final byte[] bytes;
  private final int count;
  private final Widths widths;

  /** How many bytes the header takes, and each place and start. */
  private record Widths(int header, int place, int start) {
    static final Widths NARROW = new Widths(HEADER_BYTES, PLACE_BYTES, START_BYTES);
    static final Widths WIDE =
        new Widths(HEADER_BYTES + Integer.BYTES, Integer.BYTES, Integer.BYTES);

    static Widths of(long count, long narrowBytes) {
      return count > MAX_COUNT || narrowBytes > Limits.MAX_CHANGED_VALUE_BYTES ? WIDE : NARROW;
    }

    int placeAt(int nth) {
      return header + nth * place;
    }

    int startAt(int count, int row) {
      return placeAt(count) + row * start;
    }

    int bytesBeyondNarrow(int count) {
      return startAt(count, count) - NARROW.startAt(count, count);
    }
  }

  PackedRows(byte[] bytes) {
    this.bytes = bytes;
    boolean isWide = bytes.length > Widths.WIDE.header && twoBytes(0) == 0;
    this.widths = isWide ? Widths.WIDE : Widths.NARROW;
    this.count = isWide ? fourBytes(HEADER_BYTES) : twoBytes(0);
  }

  /** The rows must be in order, and add up to so many {@link #bytesOf bytes}. */
  static PackedRows of(ValueType type, List<Row> rows, int bytes) {
    var out = new Writer(rows.size(), bytes);
    boolean isSorted = type == ValueType.SORTED_SET;
    rows.forEach(row -> out.add(row.name(), isSorted ? Scores.payloadOf(row.rank()) : row.value()));
    Arrays.stream(RowSort.placesByName(rows)).forEach(out::nextName);
    return out.finish();
  }

  boolean isWide() {
    return widths.header > HEADER_BYTES;
  }

  /** What a row adds to the value's length. */
  static int bytesOf(int nameBytes, int payloadBytes) {
    int lengthBytes = nameBytes < LONG_NAME ? 1 : 1 + START_BYTES;
    return PLACE_BYTES + START_BYTES + lengthBytes + nameBytes + payloadBytes;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public int packedBytes() {
    return bytes.length - widths.bytesBeyondNarrow(count);
  }

  @Override
  public byte[] packed() {
    return bytes;
  }

  @Override
  public byte @Nullable [] payloadOf(byte[] name) {
    int place = find(name);
    return place < 0 ? null : payload(place);
  }

  @Override
  public int payloadBytesOf(byte[] name) {
    int place = find(name);
    return place < 0 ? -1 : payloadBytes(place);
  }

  @Override
  public Rows inOrder(Work work) {
    return this;
  }

  @Override
  public StoredRows with(Edits edits, Work work) {
    work.add(Work.Step.ROW, count);
    work.add(Work.Step.BYTE, edits.packedBytes());
    return new PackedMerge(this, edits).run();
  }

  @Override
  public byte[] name(int place) {
    return Arrays.copyOfRange(bytes, nameStart(place), nameEnd(place));
  }

  @Override
  public byte[] payload(int place) {
    return Arrays.copyOfRange(bytes, nameEnd(place), start(place + 1));
  }

  private int payloadBytes(int place) {
    return start(place + 1) - nameEnd(place);
  }

  @Override
  public double score(int place) {
    return Scores.read(bytes, start(place + 1) - Double.BYTES);
  }

  @Override
  public int compareName(int place, byte[] name) {
    return Arrays.compareUnsigned(bytes, nameStart(place), nameEnd(place), name, 0, name.length);
  }

  @Override
  public int find(byte[] name) {
    return find(name, namesBefore(name));
  }

  /** The same, for a name that has {@code nth} others before it. */
  int find(byte[] name, int nth) {
    return nth < count && compareName(placeOfName(nth), name) == 0 ? placeOfName(nth) : -1;
  }

  int namesBefore(byte[] name) {
    return first(nth -> compareName(placeOfName(nth), name) >= 0);
  }

  /** The place of the row whose name has {@code nth} others before it. */
  int placeOfName(int nth) {
    return isWide() ? fourBytes(widths.placeAt(nth)) : twoBytes(widths.placeAt(nth));
  }

  /** Whether bytes from outside are just what a {@link Writer} would give for their rows. */
  static boolean areSound(byte[] bytes, ValueType type) {
    if (bytes.length <= HEADER_BYTES) {
      return false;
    }
    var rows = new PackedRows(bytes);
    return rows.count > 0
        && Table.fitsInPages(rows.count, 0)
        && Table.fitsInPages(rows.count, rows.packedBytes())
        && rows.widths.equals(Widths.of(rows.count, rows.packedBytes()))
        && rows.fitTheirBytes(type)
        && rows.areInOrder(type);
  }

  private boolean fitTheirBytes(ValueType type) {
    int first = widths.startAt(count, count);
    if (first >= bytes.length || start(0) != first) {
      return false;
    }
    for (int place = 0; place < count; place++) {
      int end = start(place + 1);
      if (start(place) >= end
          || end > bytes.length
          || nameStart(place) > end
          || nameEnd(place) > end) {
        return false;
      }
      int payload = payloadBytes(place);
      int expected = bytesOf(nameEnd(place) - nameStart(place), payload);
      if (expected != PLACE_BYTES + START_BYTES + end - start(place)
          || (type == ValueType.SET && payload != 0)
          || (type == ValueType.SORTED_SET
              && (payload != Double.BYTES || Double.isNaN(score(place))))) {
        return false;
      }
    }
    return true;
  }

  private boolean areInOrder(ValueType type) {
    for (int i = 0; i < count; i++) {
      if (placeOfName(i) < 0
          || placeOfName(i) >= count
          || (i > 0 && compareName(placeOfName(i), name(placeOfName(i - 1))) <= 0)
          || (i > 0 && type == ValueType.SORTED_SET && !isAfter(i, score(i - 1), name(i - 1)))) {
        return false;
      }
    }
    return true;
  }

  /** In a sorted set's order. */
  boolean isAfter(int place, double score, byte[] name) {
    return score(place) == score ? compareName(place, name) > 0 : score(place) > score;
  }

  private int start(int place) {
    int at = widths.startAt(count, place);
    return place == count ? bytes.length : isWide() ? fourBytes(at) : threeBytes(at);
  }

  private int nameStart(int place) {
    int start = start(place);
    return start + ((bytes[start] & 0xFF) == LONG_NAME ? 1 + START_BYTES : 1);
  }

  private int nameEnd(int place) {
    int start = start(place);
    int length = bytes[start] & 0xFF;
    return start + 1 + (length == LONG_NAME ? START_BYTES + threeBytes(start + 1) : length);
  }

  private int twoBytes(int at) {
    return (bytes[at] & 0xFF) << Byte.SIZE | (bytes[at + 1] & 0xFF);
  }

  private int threeBytes(int at) {
    return twoBytes(at) << Byte.SIZE | (bytes[at + 2] & 0xFF);
  }

  private int fourBytes(int at) {
    return twoBytes(at) << Short.SIZE | twoBytes(at + 2);
  }

  /** Takes each row in its order, and each row's place in the order of their names. */
  static final class Writer {
    private final byte[] out;
    private final int count;
    private final Widths widths;
    private int rows;
    private int names;
    private int end;

    Writer(int count, int bytes) {
      this.widths = Widths.of(count, bytes);
      this.out = new byte[bytes + widths.bytesBeyondNarrow(count)];
      this.count = count;
      this.end = widths.startAt(count, count);
      put(widths.header - widths.place, widths.place, count);
    }

    /** Returns its place. */
    int add(byte[] name, byte[] payload) {
      put(widths.startAt(count, rows), widths.start, end);
      out[end++] = (byte) Math.min(name.length, LONG_NAME);
      if (name.length >= LONG_NAME) {
        put(end, START_BYTES, name.length);
        end += START_BYTES;
      }
      append(name, 0, name.length);
      append(payload, 0, payload.length);
      return rows++;
    }

    /** Copies a run of rows, and notes their new places by their old ones. */
    void copy(PackedRows old, int from, int to, int[] places) {
      int shift = end - old.start(from);
      for (int place = from; place < to; place++) {
        put(widths.startAt(count, rows), widths.start, old.start(place) + shift);
        places[place] = rows++;
      }
      append(old.bytes, old.start(from), old.start(to));
    }

    void nextName(int place) {
      put(widths.placeAt(names++), widths.place, place);
    }

    PackedRows finish() {
      Invariant.check(
          rows == count && names == count && end == out.length, "rows fill their bytes");
      return new PackedRows(out);
    }

    private void append(byte[] source, int from, int to) {
      System.arraycopy(source, from, out, end, to - from);
      end += to - from;
    }

    private void put(int at, int bytes, int number) {
      for (int i = 0; i < bytes; i++) {
        out[at + i] = (byte) (number >>> ((bytes - 1 - i) * Byte.SIZE));
      }
    }
  }
}
