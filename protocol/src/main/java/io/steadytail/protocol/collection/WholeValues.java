package io.steadytail.protocol.collection;

import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Page.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For tools that copy whole collections, which may be larger than any command's reply. */
public final class WholeValues {
  /**
   * @param value a hash's, and otherwise empty
   * @param score a sorted set's, and otherwise zero
   */
  public record Member(byte[] name, byte[] value, double score) {}

  private WholeValues() {}

  /** In the order in which commands list them. */
  public static Stream<Member> membersOf(ValueType type, byte[] value) {
    var rows = new PackedRows(value);
    return IntStream.range(0, rows.count())
        .mapToObj(
            place ->
                type == ValueType.SORTED_SET
                    ? new Member(rows.name(place), Page.EMPTY, rows.score(place))
                    : new Member(rows.name(place), rows.payload(place), 0));
  }

  /**
   * The value that Redis has listed, or null if it is over the limits.
   *
   * @param words each name once, followed in a hash by its value and in a sorted set by its score
   */
  public static byte @Nullable [] pack(ValueType type, List<byte[]> words) {
    boolean isSorted = type == ValueType.SORTED_SET;
    List<Row> rows = new ArrayList<>();
    long bytes = PackedRows.HEADER_BYTES;
    for (Iterator<byte[]> word = words.iterator(); word.hasNext(); ) {
      byte[] name = word.next();
      byte[] value = type == ValueType.HASH ? word.next() : Page.EMPTY;
      // There is only one zero.
      rows.add(new Row(name, isSorted ? Scores.parseBound(word.next()) + 0.0 : 0, value));
      bytes += PackedRows.bytesOf(name.length, isSorted ? Double.BYTES : value.length);
      if (!Table.fitsInPages(rows.size(), bytes) || !Table.fitsAMember(name, value)) {
        return null;
      }
    }
    return PackedRows.of(type, isSorted ? RowSort.byRank(rows) : rows, (int) bytes).packed();
  }

  /** Whether no message can hold it, so that it is read and written in parts. */
  public static boolean needsParts(ValueType type, byte[] value) {
    return type != ValueType.STRING && new PackedRows(value).isWide();
  }

  /** Checks pages from outside, part by part, since commands rely on their layout. */
  public static final class Check {
    private final ValueType type;
    private final int pageCount;
    private final BitSet seen = new BitSet();
    private long count;
    private long length = PackedRows.HEADER_BYTES;
    private double highestRank;

    public Check(ValueType type, int pageCount) {
      this.type = type;
      this.pageCount = pageCount;
    }

    /** After a page that is not sound, this is of no more use. */
    public boolean areSound(Patch part) {
      try {
        return part.pageCount() == pageCount
            && part.pages().entrySet().stream().allMatch(e -> isSound(e.getKey(), e.getValue()))
            && Table.fitsInPages(count, length);
      } catch (IndexOutOfBoundsException | IllegalArgumentException cutShort) {
        return false;
      }
    }

    private boolean isSound(int number, byte[] page) {
      if (number < 0 || number >= pageCount || seen.get(number)) {
        return false;
      }
      seen.set(number);
      Set<ByteBuffer> names = new HashSet<>();
      return Page.rowsOf(page).stream()
          .allMatch(row -> names.add(ByteBuffer.wrap(row.name())) && isSound(number, row));
    }

    private boolean isSound(int number, Row row) {
      boolean isSorted = type == ValueType.SORTED_SET;
      count++;
      length += PackedRows.bytesOf(row.name().length, isSorted ? Double.BYTES : row.value().length);
      highestRank = Math.max(highestRank, row.rank());
      return Page.numberOf(row.name(), pageCount) == number
          && (type == ValueType.HASH || row.value().length == 0)
          && Double.compare(row.rank(), -0.0) != 0
          && (isSorted ? !Double.isNaN(row.rank()) : row.rank() >= 0);
    }

    /** Whether a head says what the pages hold. */
    public boolean agreesWith(Patch last) {
      long nextRank = type == ValueType.SORTED_SET ? 0 : (long) highestRank + 1;
      return count > 0
          && nextRank <= count
          && last.pageCount() == pageCount
          && last.length() == length
          && Arrays.equals(last.head(), new PagedRows.Head((int) count, nextRank).encode());
    }
  }
}
