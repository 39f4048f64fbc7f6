package io.steadytail.protocol.collection;

import io.steadytail.core.Invariant;
import io.steadytail.core.ValueType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The stored bytes of a collection, read in place. Finding a name, a rank or a score is a binary
 * search that decodes nothing else. See {@code docs/internals/formats.md}.
 *
 * <p>A row is a name and a payload: a hash's value, a sorted set's score, or nothing in a set. A
 * sorted set's rows are in order of score and then name, and the others' in order of insertion.
 */
final class Rows {
  static final int MAX_COUNT = 0xFFFF;
  static final int HEADER_BYTES = 2;
  static final Rows NONE = new Rows(new byte[HEADER_BYTES]);

  private static final int PLACE_BYTES = 2;
  private static final int START_BYTES = 3;

  /** In place of a name's length, it says that three more bytes hold that. */
  private static final int LONG_NAME = 0xFF;

  private static final VarHandle DOUBLES =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.BIG_ENDIAN);

  final byte[] bytes;
  final int count;

  Rows(byte[] bytes) {
    this.bytes = bytes;
    this.count = twoBytes(0);
  }

  /** What a row adds to the value's length. */
  static int bytesOf(int nameBytes, int payloadBytes) {
    int lengthBytes = nameBytes < LONG_NAME ? 1 : 1 + START_BYTES;
    return PLACE_BYTES + START_BYTES + lengthBytes + nameBytes + payloadBytes;
  }

  static byte[] payloadOf(double score) {
    byte[] payload = new byte[Double.BYTES];
    DOUBLES.set(payload, 0, score + 0.0); // There is only one zero.
    return payload;
  }

  static double scoreOf(byte[] payload) {
    return (double) DOUBLES.get(payload, 0);
  }

  byte[] name(int place) {
    return Arrays.copyOfRange(bytes, nameStart(place), nameEnd(place));
  }

  byte[] payload(int place) {
    return Arrays.copyOfRange(bytes, nameEnd(place), start(place + 1));
  }

  int payloadBytes(int place) {
    return start(place + 1) - nameEnd(place);
  }

  double score(int place) {
    return (double) DOUBLES.get(bytes, start(place + 1) - Double.BYTES);
  }

  int compareName(int place, byte[] name) {
    return Arrays.compareUnsigned(bytes, nameStart(place), nameEnd(place), name, 0, name.length);
  }

  /** The place of the row with this name, or -1. */
  int find(byte[] name) {
    int nth = namesBefore(name);
    return nth < count && compareName(placeOfName(nth), name) == 0 ? placeOfName(nth) : -1;
  }

  int namesBefore(byte[] name) {
    return first(nth -> compareName(placeOfName(nth), name) >= 0);
  }

  /** The place of the row whose name has {@code nth} others before it. */
  int placeOfName(int nth) {
    return twoBytes(HEADER_BYTES + nth * PLACE_BYTES);
  }

  /**
   * The first number below the count that passes a test which all later ones pass, or the count.
   */
  int first(IntPredicate test) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Whether bytes from outside are just what a {@link Writer} would give for their rows. */
  static boolean areSound(byte[] bytes, ValueType type) {
    if (bytes.length <= HEADER_BYTES) {
      return false;
    }
    var rows = new Rows(bytes);
    return rows.count > 0 && rows.fitTheirBytes(type) && rows.areInOrder(type);
  }

  private boolean fitTheirBytes(ValueType type) {
    if (firstStart(count) >= bytes.length || start(0) != firstStart(count)) {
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
      if (placeOfName(i) >= count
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
    return place == count ? bytes.length : threeBytes(startAt(count, place));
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

  private static int startAt(int count, int place) {
    return HEADER_BYTES + count * PLACE_BYTES + place * START_BYTES;
  }

  private static int firstStart(int count) {
    return startAt(count, count);
  }

  /** Takes each row in its order, and each row's place in the order of their names. */
  static final class Writer {
    private final byte[] out;
    private final int count;
    private int rows;
    private int names;
    private int end;

    Writer(int count, int bytes) {
      this.out = new byte[bytes];
      this.count = count;
      this.end = firstStart(count);
      putTwo(0, count);
    }

    /** Returns its place. */
    int add(byte[] name, byte[] payload) {
      putThree(startAt(count, rows), end);
      out[end++] = (byte) Math.min(name.length, LONG_NAME);
      if (name.length >= LONG_NAME) {
        putThree(end, name.length);
        end += START_BYTES;
      }
      append(name, 0, name.length);
      append(payload, 0, payload.length);
      return rows++;
    }

    /** Copies a run of rows, and notes their new places by their old ones. */
    void copy(Rows old, int from, int to, int[] places) {
      int shift = end - old.start(from);
      for (int place = from; place < to; place++) {
        putThree(startAt(count, rows), old.start(place) + shift);
        places[place] = rows++;
      }
      append(old.bytes, old.start(from), old.start(to));
    }

    void nextName(int place) {
      putTwo(HEADER_BYTES + names++ * PLACE_BYTES, place);
    }

    Rows finish() {
      Invariant.check(
          rows == count && names == count && end == out.length, "rows fill their bytes");
      return new Rows(out);
    }

    private void append(byte[] source, int from, int to) {
      System.arraycopy(source, from, out, end, to - from);
      end += to - from;
    }

    private void putTwo(int at, int number) {
      out[at] = (byte) (number >>> Byte.SIZE);
      out[at + 1] = (byte) number;
    }

    private void putThree(int at, int number) {
      putTwo(at, number >>> Byte.SIZE);
      out[at + 2] = (byte) number;
    }
  }
}
