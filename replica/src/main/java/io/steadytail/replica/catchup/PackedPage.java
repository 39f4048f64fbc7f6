package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Listed entries that wait for their values, with room for the small ones.
 *
 * <p>A convoy keeps some 200,000 of them. As objects they were most of what the collector moved,
 * and each cost four cache misses when its value came.
 */
final class PackedPage {
  /** Below this, a value's location would take the log about as much room as the value does. */
  static final int SMALL_VALUE_BYTES = 128;

  private static final int COUNTER = 0;
  private static final int WRITER = 1;
  private static final int STEP = 2;
  private static final int EXPIRY = 3;
  private static final int LONGS = 4;

  private static final int KEY_START = 0;
  private static final int KEY_END = 1;
  private static final int TYPE_AND_LENGTH = 2;
  private static final int STATE = 3;
  private static final int INTS = 4;

  private static final int LISTED = 0;
  private static final int KEPT = 1;
  private static final int STORED = 2;

  final int size;
  private final long[] longs;
  private final int[] ints;

  /** Each key, followed by its value if that is small. */
  private final byte[] bytes;

  private int values;
  private long keptBytes;

  PackedPage(List<Entry> entries) {
    size = entries.size();
    longs = new long[size * LONGS];
    ints = new int[size * INTS];
    int length = 0;
    for (Entry entry : entries) {
      length += roomFor(entry);
    }
    bytes = new byte[length];
    for (int i = 0, at = 0; i < size; i++) {
      pack(entries.get(i), i, at);
      at += roomFor(entries.get(i));
    }
  }

  /** How many entries are no tombstones. */
  int values() {
    return values;
  }

  /** Whether this can be the value that an entry waits for. */
  boolean awaits(long place, byte[] value) {
    return place >= 0
        && place < size
        && intAt((int) place, STATE) == LISTED
        && valueBytes((int) place) == value.length;
  }

  /** Takes a small value that it {@link #awaits}. */
  void keep(int place, byte[] value) {
    System.arraycopy(value, 0, bytes, intAt(place, KEY_END), value.length);
    ints[place * INTS + STATE] = KEPT;
    keptBytes += intAt(place, KEY_END) - intAt(place, KEY_START) + value.length;
  }

  /** Of the values that it has kept, with their keys. */
  long keptBytes() {
    return keptBytes;
  }

  boolean isKept(int place) {
    return intAt(place, STATE) == KEPT;
  }

  Item keptItem(int place) {
    int start = intAt(place, KEY_END);
    return entry(place).with(Arrays.copyOfRange(bytes, start, start + valueBytes(place)));
  }

  void markStored(int place) {
    ints[place * INTS + STATE] = STORED;
  }

  List<Entry> notStored() {
    List<Entry> left = new ArrayList<>();
    for (int place = 0; place < size; place++) {
      if (intAt(place, STATE) != STORED) {
        left.add(entry(place));
      }
    }
    return left;
  }

  Entry entry(int place) {
    int at = place * LONGS;
    return new Entry(
        Arrays.copyOfRange(bytes, intAt(place, KEY_START), intAt(place, KEY_END)),
        new Version(longs[at + COUNTER], longs[at + WRITER], longs[at + STEP]),
        longs[at + EXPIRY],
        valueBytes(place),
        ValueType.of(intAt(place, TYPE_AND_LENGTH)));
  }

  private void pack(Entry entry, int place, int at) {
    byte[] key = entry.key();
    System.arraycopy(key, 0, bytes, at, key.length);
    ints[place * INTS + KEY_START] = at;
    ints[place * INTS + KEY_END] = at + key.length;
    ints[place * INTS + TYPE_AND_LENGTH] = entry.type().pack(entry.valueBytes());
    longs[place * LONGS + COUNTER] = entry.version().counter();
    longs[place * LONGS + WRITER] = entry.version().writer();
    longs[place * LONGS + STEP] = entry.version().step();
    longs[place * LONGS + EXPIRY] = entry.expiresAtMillis();
    values += entry.isTombstone() ? 0 : 1;
  }

  private static int roomFor(Entry entry) {
    int valueBytes = Math.max(0, entry.valueBytes());
    return entry.key().length + (valueBytes < SMALL_VALUE_BYTES ? valueBytes : 0);
  }

  private int valueBytes(int place) {
    return ValueType.lengthOf(intAt(place, TYPE_AND_LENGTH));
  }

  private int intAt(int place, int field) {
    return ints[place * INTS + field];
  }
}
