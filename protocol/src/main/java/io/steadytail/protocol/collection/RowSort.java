package io.steadytail.protocol.collection;

import io.steadytail.protocol.collection.Page.Row;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Sorts rows as numbers where it can, which is several times quicker than comparing them. Each row
 * gives a number that orders it at least roughly, and only rows whose numbers tie are compared.
 */
final class RowSort {
  private static final Comparator<Row> BY_NAME =
      (one, other) -> Arrays.compareUnsigned(one.name(), other.name());

  private RowSort() {}

  static List<Row> byRank(List<Row> rows) {
    int[] places = sort(rows, row -> bitsOf(row.rank()), Row::compareOrder);
    return Arrays.stream(places).mapToObj(rows::get).toList();
  }

  /** The rows' places, in the order of their names. */
  static int[] placesByName(List<Row> rows) {
    int shared = rows.isEmpty() ? 0 : rows.getFirst().name().length;
    for (Row row : rows) {
      byte[] first = rows.getFirst().name();
      int differ = Arrays.mismatch(first, 0, shared, row.name(), 0, row.name().length);
      shared = differ < 0 ? shared : differ;
    }
    int from = shared;
    return sort(rows, row -> bytesOf(row.name(), from), BY_NAME);
  }

  private static int[] sort(List<Row> rows, ToLongFunction<Row> number, Comparator<Row> order) {
    long[] keys = rows.stream().mapToLong(number).toArray();
    long least = Arrays.stream(keys).min().orElse(0);
    long spread = Arrays.stream(keys).max().orElse(0) - least;
    int placeBits = Integer.SIZE - Integer.numberOfLeadingZeros(keys.length);
    int dropped = Math.max(0, placeBits + 1 - Long.numberOfLeadingZeros(spread));
    Arrays.setAll(keys, place -> ((keys[place] - least) >>> dropped) << placeBits | place);
    Arrays.sort(keys);
    int[] places = new int[keys.length];
    Arrays.setAll(places, i -> (int) (keys[i] & ((1L << placeBits) - 1)));
    for (int from = 0, to = 1; to <= keys.length; to++) {
      if (to == keys.length || keys[to] >>> placeBits != keys[from] >>> placeBits) {
        if (to - from > 1) {
          Integer[] tied = Arrays.stream(places, from, to).boxed().toArray(Integer[]::new);
          Arrays.sort(tied, Comparator.comparing(rows::get, order));
          for (int i = from; i < to; i++) {
            places[i] = tied[i - from];
          }
        }
        from = to;
      }
    }
    return places;
  }

  private static long bitsOf(double rank) {
    long bits = Double.doubleToRawLongBits(rank);
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  private static long bytesOf(byte[] name, int from) {
    long bytes = 0;
    for (int i = from; i < from + Long.BYTES; i++) {
      bytes = bytes << Byte.SIZE | (i < name.length ? name[i] & 0xFF : 0);
    }
    return bytes ^ Long.MIN_VALUE;
  }
}
