package io.steadytail.protocol.collection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one page of {@link PagedRows}: a few rows, end to end and in no order. See {@code
 * docs/internals/formats.md}.
 */
final class Page {
  static final byte[] EMPTY = {};

  /**
   * @param rank what the collection is ordered by: a score, or a number that rises with each
   *     insertion
   * @param value empty, but in a hash
   */
  record Row(byte[] name, double rank, byte[] value) {
    int compareOrder(Row other) {
      return rank == other.rank
          ? Arrays.compareUnsigned(name, other.name)
          : Double.compare(rank, other.rank);
    }
  }

  /** In place of a length, it says that three more bytes hold that. */
  private static final int LONG = 0xFF;

  private static final int LONG_BYTES = 3;

  private Page() {}

  /**
   * The page that a name lies on, by linear hashing: the next page takes half of the names of its
   * {@link #parentOf parent}, and no others move.
   */
  static int numberOf(byte[] name, int pageCount) {
    return numberOf(hashOf(name), pageCount);
  }

  static int hashOf(byte[] name) {
    var crc = new CRC32C();
    crc.update(name);
    return (int) ((crc.getValue() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  static int numberOf(int hash, int pageCount) {
    int number = hash & (2 * Integer.highestOneBit(pageCount) - 1);
    return number < pageCount ? number : parentOf(number);
  }

  /** How many of the hashes' low bits all of a page's names share. */
  static int bitsOf(int number, int pageCount) {
    int half = Integer.highestOneBit(pageCount);
    boolean isSplit = number >= half || number + half < pageCount;
    return Integer.numberOfTrailingZeros(half) + (isSplit ? 1 : 0);
  }

  static int parentOf(int number) {
    return number - Integer.highestOneBit(number);
  }

  static @Nullable Row find(byte[] page, byte[] name) {
    for (var at = new Cursor(page); at.next(); ) {
      if (at.isNamed(name)) {
        return at.row();
      }
    }
    return null;
  }

  /** The length of a name's value, or -1. */
  static int valueBytesOf(byte[] page, byte[] name) {
    for (var at = new Cursor(page); at.next(); ) {
      if (at.isNamed(name)) {
        return at.end - at.nameEnd;
      }
    }
    return -1;
  }

  static void forEach(byte[] page, Consumer<Row> action) {
    for (var at = new Cursor(page); at.next(); ) {
      action.accept(at.row());
    }
  }

  /** For bytes from outside too: it throws if a row is cut short. */
  static List<Row> rowsOf(byte[] page) {
    List<Row> rows = new ArrayList<>();
    for (var at = new Cursor(page); at.next(); ) {
      Objects.checkFromToIndex(at.start, at.end, page.length);
      rows.add(at.row());
    }
    return rows;
  }

  /** A page without the rows of some names, and with some more. */
  static byte[] edited(byte[] page, List<byte[]> removed, List<Row> added) {
    int bytes = page.length;
    for (Row row : added) {
      bytes += bytesOf(row.name) + bytesOf(row.value) + Double.BYTES;
    }
    byte[] out = new byte[bytes];
    int end = 0;
    int kept = 0;
    for (var at = new Cursor(page); at.next(); ) {
      if (at.isNamedIn(removed)) {
        end = append(page, kept, at.start, out, end);
        kept = at.end;
      }
    }
    end = append(page, kept, page.length, out, end);
    for (Row row : added) {
      end = putLength(row.value.length, out, putLength(row.name.length, out, end));
      Scores.write(out, end, row.rank);
      end = append(row.name, 0, row.name.length, out, end + Double.BYTES);
      end = append(row.value, 0, row.value.length, out, end);
    }
    return end == bytes ? out : Arrays.copyOf(out, end);
  }

  private static int bytesOf(byte[] array) {
    return 1 + (array.length < LONG ? 0 : LONG_BYTES) + array.length;
  }

  private static int putLength(int length, byte[] out, int start) {
    int at = start;
    out[at++] = (byte) Math.min(length, LONG);
    for (int left = length < LONG ? 0 : LONG_BYTES; left > 0; left--) {
      out[at++] = (byte) (length >>> ((left - 1) * Byte.SIZE));
    }
    return at;
  }

  private static int append(byte[] source, int from, int to, byte[] out, int at) {
    System.arraycopy(source, from, out, at, to - from);
    return at + to - from;
  }

  /** Steps from row to row, and copies nothing. */
  private static final class Cursor {
    private final byte[] page;
    int start;
    int nameStart;
    int nameEnd;
    int end;

    Cursor(byte[] page) {
      this.page = page;
    }

    boolean next() {
      start = end;
      if (start == page.length) {
        return false;
      }
      int nameBytes = readLength();
      int valueBytes = readLength();
      nameStart = end + Double.BYTES;
      nameEnd = nameStart + nameBytes;
      end = nameEnd + valueBytes;
      return true;
    }

    private int readLength() {
      int length = page[end++] & 0xFF;
      if (length == LONG) {
        length = 0;
        for (int i = 0; i < LONG_BYTES; i++) {
          length = length << Byte.SIZE | (page[end++] & 0xFF);
        }
      }
      return length;
    }

    boolean isNamed(byte[] name) {
      return Arrays.equals(page, nameStart, nameEnd, name, 0, name.length);
    }

    boolean isNamedIn(List<byte[]> names) {
      for (byte[] name : names) {
        if (isNamed(name)) {
          return true;
        }
      }
      return false;
    }

    Row row() {
      return new Row(
          Arrays.copyOfRange(page, nameStart, nameEnd),
          Scores.read(page, nameStart - Double.BYTES),
          nameEnd == end ? EMPTY : Arrays.copyOfRange(page, nameEnd, end));
    }
  }
}
