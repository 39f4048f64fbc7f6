package io.steadytail.protocol.collection;

import io.steadytail.core.Invariant;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A collection that commands are changing: its {@link StoredRows}, and the edits since. Edits are
 * merged in only when the bytes or the order are needed, so a round copies a large value once,
 * however many commands it has.
 */
public final class Table {
  public static final int MAX_SIZE = PackedRows.MAX_COUNT;
  public static final String TOO_LARGE =
      "ERR a hash, set or sorted set holds at most 1 MiB and 65,535 members";

  public static final int MAX_PAGED_SIZE = 2_000_000;
  public static final String TOO_LARGE_IN_PAGES =
      "ERR a hash, set or sorted set holds at most 64 MiB and 2,000,000 members";

  private static final String MEMBER_TOO_LARGE = "ERR a member, with its value, has at most 1 MiB";

  public static final String NOT_READ_WHOLE =
      "ERR this needs the whole collection, which is over the limit of 1 MiB or 65,535 members";

  final Work work;

  private final ValueType type;
  private final TreeMap<byte[], Edit> edits = new TreeMap<>(Arrays::compareUnsigned);

  /** Those of the present command, which is taken back if it leaves too much. */
  private final List<Undo> tentative = new ArrayList<>();

  private StoredRows stored;
  private int size;
  private long bytes;
  private int arrivals;

  private record Edit(byte[] name, byte @Nullable [] payload, int arrival)
      implements StoredRows.Edit {
    int payloadBytes() {
      return payload == null ? -1 : payload.length;
    }
  }

  /** An edit, the one that it replaced, and the length of the name's payload before it. */
  private record Undo(Edit edit, @Nullable Edit previous, int oldBytes) {}

  public Table(ValueType type, byte @Nullable [] value) {
    this(type, value, Work.unlimited());
  }

  /** A null value gives an empty one. */
  public Table(ValueType type, byte @Nullable [] value, Work work) {
    this(type, work, value == null ? PackedRows.NONE : new PackedRows(value));
  }

  public Table(PagedRows rows, Work work) {
    this(rows.type(), work, rows);
  }

  Table(ValueType type, Work work, StoredRows stored) {
    this.type = type;
    this.work = work;
    this.stored = stored;
    size = stored.count();
    bytes = stored.packedBytes();
  }

  /** One that later commands leave as it is. It copies only the list of edits. */
  public Table copy() {
    Invariant.check(tentative.isEmpty(), "only whole commands are copied");
    work.add(Work.Step.ITEM, edits.size());
    var copy = new Table(type, work, stored);
    copy.edits.putAll(edits);
    copy.size = size;
    copy.bytes = bytes;
    copy.arrivals = arrivals;
    return copy;
  }

  /** Whether bytes from outside, as from a backup, are a value of this type. */
  public static boolean isValue(ValueType type, byte[] value) {
    return isValueOfAnySize(type, value) && !WholeValues.needsParts(type, value);
  }

  /** The same for a file, which may also hold a collection that {@link WholeValues#needsParts}. */
  public static boolean isValueOfAnySize(ValueType type, byte[] value) {
    return type == ValueType.STRING || (type.isPublic() && PackedRows.areSound(value, type));
  }

  public static boolean fitsInPages(long count, long bytes) {
    return count <= MAX_PAGED_SIZE && bytes <= Limits.MAX_PAGED_BYTES;
  }

  static boolean fitsAMember(byte[] name, byte[] payload) {
    return name.length + payload.length <= Limits.MAX_CHANGED_VALUE_BYTES;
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

  public boolean fitsAnArray() {
    return size <= MAX_SIZE && bytes <= Limits.MAX_CHANGED_VALUE_BYTES;
  }

  public byte[] value() {
    return merged().packed();
  }

  /** Its rows as they are now, or null if they are one array. */
  public @Nullable PagedRows pages() {
    return isPaged() ? (PagedRows) merged() : null;
  }

  /** Whether the present command has written anything. */
  public boolean isChanged() {
    return !tentative.isEmpty();
  }

  /** A command asks as it ends, since its later fields may make room for its earlier ones. */
  void checkBytes() {
    long most = isPaged() ? Limits.MAX_PAGED_BYTES : Limits.MAX_CHANGED_VALUE_BYTES;
    if (isChanged() && (bytes > most || (stored instanceof PackedRows array && array.isWide()))) {
      throw tooLarge();
    }
  }

  private boolean isPaged() {
    return stored instanceof PagedRows;
  }

  private OverLimit tooLarge() {
    return new OverLimit(isPaged() ? TOO_LARGE_IN_PAGES : TOO_LARGE);
  }

  /** Ends a command, and keeps what it wrote. */
  public void commit() {
    tentative.clear();
  }

  /** Ends a command, and takes back what it wrote. */
  public void rollBack() {
    for (Undo undo : tentative.reversed()) {
      byte[] name = undo.edit.name;
      recount(name, undo.edit.payloadBytes(), undo.oldBytes);
      if (undo.previous == null) {
        edits.remove(name);
      } else {
        edits.put(name, undo.previous);
      }
    }
    tentative.clear();
  }

  byte @Nullable [] get(byte[] name) {
    Edit edit = edits.get(name);
    return edit == null ? stored.payloadOf(name) : edit.payload;
  }

  /** The length of a name's payload, or -1. */
  int payloadBytes(byte[] name) {
    Edit edit = edits.get(name);
    return edit == null ? stored.payloadBytesOf(name) : edit.payloadBytes();
  }

  boolean has(byte[] name) {
    return payloadBytes(name) >= 0;
  }

  /** Returns whether the name is new. */
  boolean put(byte[] name, byte[] payload) {
    if (isPaged() && !fitsAMember(name, payload)) {
      throw new OverLimit(MEMBER_TOO_LARGE);
    }
    boolean isNew = !write(name, payload);
    if (size > (isPaged() ? MAX_PAGED_SIZE : MAX_SIZE)) {
      throw tooLarge(); // No command both adds and removes.
    }
    return isNew;
  }

  /** Returns whether the name was there. */
  boolean remove(byte[] name) {
    return write(name, null);
  }

  private boolean write(byte[] name, byte @Nullable [] payload) {
    Edit previous = edits.get(name);
    int oldBytes = previous == null ? stored.payloadBytesOf(name) : previous.payloadBytes();
    boolean existed = oldBytes >= 0;
    if (existed || payload != null) {
      work.add(Work.Step.EDIT, 1);
      int kept = previous == null ? Edit.STAYS : previous.arrival;
      var edit = new Edit(name, payload, existed ? kept : arrivals++);
      edits.put(name, edit);
      recount(name, oldBytes, edit.payloadBytes());
      tentative.add(new Undo(edit, previous, oldBytes));
    }
    return existed;
  }

  private void recount(byte[] name, int oldBytes, int newBytes) {
    count(name, oldBytes, -1);
    count(name, newBytes, 1);
  }

  private void count(byte[] name, int payloadBytes, int sign) {
    if (payloadBytes >= 0) {
      size += sign;
      bytes += (long) sign * PackedRows.bytesOf(name.length, payloadBytes);
    }
  }

  /** All rows in their order, as they are now. A command asks before it writes. */
  Rows rows() {
    return merged().inOrder(work);
  }

  private StoredRows merged() {
    Invariant.check(tentative.isEmpty(), "only whole commands are merged");
    if (!edits.isEmpty()) {
      stored = stored.with(new StoredRows.Edits(type, edits.values(), size, valueBytes()), work);
      edits.clear();
      arrivals = 0;
    }
    return stored;
  }
}
