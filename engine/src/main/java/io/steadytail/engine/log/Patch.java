package io.steadytail.engine.log;

import io.steadytail.engine.format.Location;
import io.steadytail.engine.io.Span;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The small values that are wanted from one stretch of a segment, packed once they are read. */
final class Patch {
  private static final int LENGTH_BITS = 9;
  static final int MAX_STORED_BYTES = (1 << LENGTH_BITS) - 1;

  /** A read of its own costs about as much as this many more bytes of another. */
  private static final int WORTH_BYTES_PER_VALUE = 4096;

  private static final int FEWEST_VALUES = 4;

  final int segment;
  private final int base;

  // From the first value to the end of the last.
  int start = Integer.MAX_VALUE;
  int end;

  /** For each value, its offset from the base and its stored length. */
  private int[] places = new int[FEWEST_VALUES];

  private int count;
  private int storedBytes;
  private @Nullable ByteBuffer packed;

  Patch(int segment, int base) {
    this.segment = segment;
    this.base = base;
  }

  static boolean isWorthReading(long values, long bytes) {
    return values >= FEWEST_VALUES && values * WORTH_BYTES_PER_VALUE >= bytes;
  }

  void add(StoredValue value) {
    if (count == places.length) {
      places = Arrays.copyOf(places, count + count / 2);
    }
    places[count++] = placeOf(value);
    storedBytes += value.storedBytes();
    start = Math.min(start, value.offset());
    end = Math.max(end, value.offset() + value.storedBytes());
  }

  boolean isWanted() {
    return isWorthReading(count, end - start);
  }

  boolean serves(StoredValue value) {
    return isWanted() && packedAt(value) >= 0;
  }

  boolean isLoaded() {
    return packed != null;
  }

  /** The span must be intact. */
  void load(Span span) {
    var bytes = new byte[storedBytes];
    for (int i = 0, at = 0; i < count; at += places[i++] & MAX_STORED_BYTES) {
      int from = base + (places[i] >>> LENGTH_BITS) - start;
      System.arraycopy(span.bytes(), from, bytes, at, places[i] & MAX_STORED_BYTES);
    }
    packed = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** From now on it serves nothing. */
  void giveUp() {
    count = 0;
  }

  /** Null unless it is loaded, and has this value under the right mark. */
  byte @Nullable [] get(StoredValue value) {
    int at = packedAt(value);
    return packed == null || !value.hasMark(packed.getInt(at))
        ? null
        : Arrays.copyOfRange(packed.array(), at + Location.MARK_BYTES, at + value.storedBytes());
  }

  private int packedAt(StoredValue value) {
    int place = placeOf(value);
    for (int i = 0, at = 0; i < count; at += places[i++] & MAX_STORED_BYTES) {
      if (places[i] == place) {
        return at;
      }
    }
    return -1;
  }

  private int placeOf(StoredValue value) {
    return (value.offset() - base) << LENGTH_BITS | value.storedBytes();
  }
}
