package io.steadytail.protocol.collection;

import io.steadytail.core.Invariant;
import io.steadytail.protocol.collection.Page.Row;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The names of a paged collection in order of rank, which its pages don't show. It lives only in
 * memory, and never changes: the next version shares all its chunks but those that were touched.
 */
public final class Order {
  private static final int MOST_ROWS_IN_A_CHUNK = 128;
  private static final int CHUNK_OVERHEAD_BYTES = 80;

  private final Chunk[] chunks;

  /** The place of each chunk's first row, and then the count. */
  private final int[] starts;

  private final long bytes;

  /** Notes what a change does to the order, so that {@link #after} can do the same. */
  static final class Moves {
    private static final byte REMOVED = 0;
    private static final byte ADDED = 1;

    private final ByteArrayOutputStream out = new ByteArrayOutputStream(64);

    void remove(Row row) {
      note(REMOVED, row);
    }

    void add(Row row) {
      note(ADDED, row);
    }

    private void note(byte kind, Row row) {
      ByteBuffer move = ByteBuffer.allocate(1 + Double.BYTES + Integer.BYTES + row.name().length);
      move.put(kind).putDouble(row.rank()).putInt(row.name().length).put(row.name());
      out.writeBytes(move.array());
    }

    byte[] bytes() {
      return out.toByteArray();
    }
  }

  private Order(List<Chunk> all) {
    chunks = all.toArray(Chunk[]::new);
    starts = new int[chunks.length + 1];
    long sum = 0;
    for (int i = 0; i < chunks.length; i++) {
      starts[i + 1] = starts[i] + chunks[i].count();
      sum += CHUNK_OVERHEAD_BYTES + chunks[i].names.length;
    }
    bytes = sum + (long) count() * (Double.BYTES + Integer.BYTES);
  }

  /** The rows must be in order. */
  static Order of(List<Row> rows) {
    var builder = new Builder();
    rows.forEach(builder::add);
    return builder.build();
  }

  /** Takes rows in order. */
  static final class Builder {
    private final List<Chunk> chunks = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();

    void add(Row row) {
      if (rows.size() == MOST_ROWS_IN_A_CHUNK * 3 / 4) {
        chunks.add(Chunk.of(rows));
        rows.clear();
      }
      rows.add(row);
    }

    Order build() {
      chunks.add(Chunk.of(rows));
      return new Order(chunks);
    }
  }

  /** About what it takes in memory. */
  public long bytes() {
    return bytes;
  }

  /** The order after some {@link Moves}. */
  public Order after(List<byte[]> moves) {
    return after(moves, false);
  }

  /** The same, if some of them may have been made already. */
  Order afterAnyOf(List<byte[]> moves) {
    return after(moves, true);
  }

  private Order after(List<byte[]> moves, boolean mayRepeat) {
    if (moves.stream().allMatch(some -> some.length == 0)) {
      return this;
    }
    List<Chunk> changed = new ArrayList<>(Arrays.asList(chunks));
    for (byte[] some : moves) {
      for (ByteBuffer in = ByteBuffer.wrap(some); in.hasRemaining(); ) {
        boolean adds = in.get() == Moves.ADDED;
        double rank = in.getDouble();
        byte[] name = new byte[in.getInt()];
        in.get(name);
        boolean isNews = move(changed, adds, rank, name);
        Invariant.check(isNews || mayRepeat, "moves follow the order that they were made on");
      }
    }
    return new Order(changed);
  }

  /** Only an empty order has an empty chunk. */
  private static boolean move(List<Chunk> all, boolean adds, double rank, byte[] name) {
    int at = Rows.first(all.size() - 1, i -> all.get(i + 1).compare(0, rank, name) > 0);
    Chunk old = all.get(at);
    int row = Rows.first(old.count(), i -> old.compare(i, rank, name) >= 0);
    boolean isThere = row < old.count() && old.compare(row, rank, name) == 0;
    if (isThere == adds) {
      return false;
    }
    Chunk chunk =
        adds
            ? old.spliced(row, row, new Chunk(new double[] {rank}, new int[] {name.length}, name))
            : old.spliced(row, row + 1, Chunk.NONE);
    if (chunk.count() < MOST_ROWS_IN_A_CHUNK / 4 && all.size() > 1) {
      boolean joinsNext = at == 0;
      int edge = joinsNext ? chunk.count() : 0;
      chunk = chunk.spliced(edge, edge, all.remove(joinsNext ? 1 : --at));
    }
    if (chunk.count() > MOST_ROWS_IN_A_CHUNK) {
      int half = chunk.count() / 2;
      all.add(at + 1, chunk.spliced(0, half, Chunk.NONE));
      chunk = chunk.spliced(half, chunk.count(), Chunk.NONE);
    }
    all.set(at, chunk);
    return true;
  }

  int count() {
    return starts[chunks.length];
  }

  Reader reader() {
    return new Reader();
  }

  /** Reads rows by their places. It is quickest if each lies near the last. */
  final class Reader {
    private Chunk chunk = chunks[0];
    private int start;

    double rank(int place) {
      int row = seek(place);
      return chunk.ranks[row];
    }

    byte[] name(int place) {
      int row = seek(place);
      return Arrays.copyOfRange(chunk.names, chunk.start(row), chunk.ends[row]);
    }

    int compareName(int place, byte[] name) {
      int row = seek(place);
      return chunk.compareName(row, name);
    }

    /** How many rows come before this one. */
    int placeOf(double rank, byte[] name) {
      return Rows.first(
          count(),
          place -> {
            int row = seek(place);
            return chunk.compare(row, rank, name) >= 0;
          });
    }

    private int seek(int place) {
      if (place < start || place >= start + chunk.count()) {
        int found = Arrays.binarySearch(starts, place);
        int at = found >= 0 ? found : -found - 2;
        chunk = chunks[at];
        start = starts[at];
      }
      return place - start;
    }
  }

  /** Some rows, with their names end to end. */
  private record Chunk(double[] ranks, int[] ends, byte[] names) {
    static final Chunk NONE = of(List.of());

    static Chunk of(List<Row> rows) {
      int bytes = 0;
      for (Row row : rows) {
        bytes += row.name().length;
      }
      var chunk = new Chunk(new double[rows.size()], new int[rows.size()], new byte[bytes]);
      for (int i = 0; i < rows.size(); i++) {
        byte[] name = rows.get(i).name();
        chunk.ranks[i] = rows.get(i).rank();
        chunk.ends[i] = chunk.start(i) + name.length;
        System.arraycopy(name, 0, chunk.names, chunk.start(i), name.length);
      }
      return chunk;
    }

    int count() {
      return ranks.length;
    }

    int start(int row) {
      return row == 0 ? 0 : ends[row - 1];
    }

    int compare(int row, double rank, byte[] name) {
      return ranks[row] == rank ? compareName(row, name) : Double.compare(ranks[row], rank);
    }

    int compareName(int row, byte[] name) {
      return Arrays.compareUnsigned(names, start(row), ends[row], name, 0, name.length);
    }

    /** With another chunk's rows in the place of some of its own. */
    Chunk spliced(int from, int to, Chunk other) {
      int count = count() - (to - from) + other.count();
      int bytes = names.length - (start(to) - start(from)) + other.names.length;
      var out = new Chunk(new double[count], new int[count], new byte[bytes]);
      out.copy(0, this, 0, from);
      out.copy(from, other, 0, other.count());
      out.copy(from + other.count(), this, to, count());
      return out;
    }

    private void copy(int at, Chunk source, int from, int to) {
      int first = source.start(from);
      int shift = start(at) - first;
      System.arraycopy(source.ranks, from, ranks, at, to - from);
      System.arraycopy(source.names, first, names, first + shift, source.start(to) - first);
      for (int row = from; row < to; row++) {
        ends[at + row - from] = source.ends[row] + shift;
      }
    }
  }
}
