package io.steadytail.protocol.collection;

import io.steadytail.core.Invariant;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A collection that commands are changing: its stored {@link Rows}, and the edits since. Edits are
 * merged in only when the bytes or the order are needed, so a round copies a large value once,
 * however many commands it has.
 */
public final class Table {
  public static final int MAX_SIZE = Rows.MAX_COUNT;
  public static final String TOO_LARGE =
      "ERR a hash, set or sorted set holds at most 1 MiB and 65,535 members";

  private static final Comparator<Edit> BY_SCORE =
      Comparator.comparingDouble(edit -> Rows.scoreOf(edit.livePayload()));
  private static final Comparator<Edit> BY_ARRIVAL = Comparator.comparingInt(edit -> edit.order);

  final Work work;

  private final ValueType type;
  private final TreeMap<byte[], Edit> edits = new TreeMap<>(Arrays::compareUnsigned);

  /** Those of the present command, which is taken back if it leaves too much. */
  private final List<Edit> tentative = new ArrayList<>();

  private Rows rows;
  private int size;
  private long bytes;
  private int nextOrder;

  /** The latest state of one name. */
  private static final class Edit {
    final byte[] name;

    /** Null if it is removed. */
    final byte @Nullable [] payload;

    /** The place of the stored row that it replaces, or -1. */
    final int replaces;

    /** Its place in the order of insertion. New names come after all stored rows. */
    final int order;

    @Nullable Edit previous;
    int newPlace;

    Edit(byte[] name, byte @Nullable [] payload, int replaces, int order) {
      this.name = name;
      this.payload = payload;
      this.replaces = replaces;
      this.order = order;
    }

    byte[] livePayload() {
      return Objects.requireNonNull(payload);
    }
  }

  public Table(ValueType type, byte @Nullable [] value) {
    this(type, value, Work.unlimited());
  }

  /** A null value gives an empty one. */
  public Table(ValueType type, byte @Nullable [] value, Work work) {
    this.type = type;
    this.work = work;
    rows = value == null ? Rows.NONE : new Rows(value);
    size = rows.count;
    bytes = rows.bytes.length;
    nextOrder = size;
  }

  /** One that later commands leave as it is. It copies only the list of edits. */
  public Table copy() {
    Invariant.check(tentative.isEmpty(), "only whole commands are copied");
    work.add(Work.Step.ITEM, edits.size());
    var copy = new Table(type, rows.bytes, work);
    copy.edits.putAll(edits);
    copy.size = size;
    copy.bytes = bytes;
    copy.nextOrder = nextOrder;
    return copy;
  }

  /** Whether bytes from outside, as from a backup, are a value of this type. */
  public static boolean isValue(ValueType type, byte[] value) {
    return type == ValueType.STRING
        || (value.length <= Limits.MAX_CHANGED_VALUE_BYTES && Rows.areSound(value, type));
  }

  public ValueType type() {
    return type;
  }

  public int size() {
    return size;
  }

  public int valueBytes() {
    return (int) bytes;
  }

  public byte[] value() {
    return rows().bytes;
  }

  /** Whether the present command has written anything. */
  public boolean isChanged() {
    return !tentative.isEmpty();
  }

  /** A command asks as it ends, since its later fields may make room for its earlier ones. */
  void checkBytes() {
    if (isChanged() && bytes > Limits.MAX_CHANGED_VALUE_BYTES) {
      throw new OverLimit(TOO_LARGE);
    }
  }

  /** Ends a command, and keeps what it wrote. */
  public void commit() {
    tentative.forEach(edit -> edit.previous = null);
    tentative.clear();
  }

  /** Ends a command, and takes back what it wrote. */
  public void rollBack() {
    for (Edit edit : tentative.reversed()) {
      replace(edit, edit.previous, edit.name, edit.replaces);
    }
    tentative.clear();
  }

  byte @Nullable [] get(byte[] name) {
    Edit edit = edits.get(name);
    if (edit != null) {
      return edit.payload;
    }
    int place = rows.find(name);
    return place < 0 ? null : rows.payload(place);
  }

  /** The length of a name's payload, or -1. */
  int payloadBytes(byte[] name) {
    return payloadBytes(edits.get(name), rows.find(name));
  }

  private int payloadBytes(@Nullable Edit edit, int place) {
    if (edit != null) {
      return edit.payload == null ? -1 : edit.payload.length;
    }
    return place < 0 ? -1 : rows.payloadBytes(place);
  }

  boolean has(byte[] name) {
    return payloadBytes(name) >= 0;
  }

  /** Returns whether the name is new. */
  boolean put(byte[] name, byte[] payload) {
    boolean isNew = !write(name, payload);
    if (size > MAX_SIZE) {
      throw new OverLimit(TOO_LARGE); // No command both adds and removes.
    }
    return isNew;
  }

  /** Returns whether the name was there. */
  boolean remove(byte[] name) {
    return write(name, null);
  }

  private boolean write(byte[] name, byte @Nullable [] payload) {
    Edit previous = edits.get(name);
    int place = previous == null ? rows.find(name) : previous.replaces;
    boolean existed = payloadBytes(previous, place) >= 0;
    if (existed || payload != null) {
      work.add(Work.Step.EDIT, 1);
      int kept = previous == null ? place : previous.order;
      var edit = new Edit(name, payload, place, existed ? kept : nextOrder++);
      edit.previous = previous;
      replace(previous, edit, name, place);
      tentative.add(edit);
    }
    return existed;
  }

  private void replace(@Nullable Edit old, @Nullable Edit next, byte[] name, int place) {
    count(name, payloadBytes(old, place), -1);
    count(name, payloadBytes(next, place), 1);
    if (next == null) {
      edits.remove(name);
    } else {
      edits.put(name, next);
    }
  }

  private void count(byte[] name, int payloadBytes, int sign) {
    if (payloadBytes >= 0) {
      size += sign;
      bytes += (long) sign * Rows.bytesOf(name.length, payloadBytes);
    }
  }

  /** All rows in their order, as they are now. A command asks before it writes. */
  Rows rows() {
    Invariant.check(tentative.isEmpty(), "only whole commands are merged");
    if (!edits.isEmpty()) {
      work.add(Work.Step.ROW, rows.count);
      work.add(Work.Step.BYTE, bytes);
      rows = merged();
      edits.clear();
      nextOrder = size;
    }
    return rows;
  }

  private Rows merged() {
    var dropped = new BitSet();
    List<Edit> byName = new ArrayList<>();
    for (Edit edit : edits.values()) {
      if (edit.replaces >= 0) {
        dropped.set(edit.replaces);
      }
      if (edit.payload != null) {
        byName.add(edit);
      }
    }
    List<Edit> inOrder = new ArrayList<>(byName);
    inOrder.sort(type == ValueType.SORTED_SET ? BY_SCORE : BY_ARRIVAL); // Ties stay by name.

    var out = new Rows.Writer(size, valueBytes());
    int[] places = new int[rows.count];
    int copied = 0;
    for (Edit edit : inOrder) {
      int before = storedRowsBefore(edit);
      copyKept(copied, before, dropped, out, places);
      copied = before;
      edit.newPlace = out.add(edit.name, edit.livePayload());
    }
    copyKept(copied, rows.count, dropped, out, places);

    int listed = 0;
    for (Edit edit : byName) {
      int before = rows.namesBefore(edit.name);
      listKept(listed, before, dropped, out, places);
      listed = before;
      out.nextName(edit.newPlace);
    }
    listKept(listed, rows.count, dropped, out, places);
    return out.finish();
  }

  private int storedRowsBefore(Edit edit) {
    if (type != ValueType.SORTED_SET) {
      return Math.min(edit.order, rows.count);
    }
    double score = Rows.scoreOf(edit.livePayload());
    return rows.first(place -> rows.isAfter(place, score, edit.name));
  }

  private void copyKept(int from, int to, BitSet dropped, Rows.Writer out, int[] places) {
    for (int start = dropped.nextClearBit(from); start < to; ) {
      int gap = dropped.nextSetBit(start);
      int end = gap < 0 ? to : Math.min(gap, to);
      out.copy(rows, start, end, places);
      start = dropped.nextClearBit(end);
    }
  }

  private void listKept(int from, int to, BitSet dropped, Rows.Writer out, int[] places) {
    for (int nth = from; nth < to; nth++) {
      int place = rows.placeOfName(nth);
      if (!dropped.get(place)) {
        out.nextName(places[place]);
      }
    }
  }
}
