package io.steadytail.protocol.collection;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.Page.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A collection whose rows are spread over pages by their names. It is a stored version, of which
 * only some pages need have been read, and the pages that commands have changed since. Whatever
 * needs another page throws {@link PagesMissing}.
 *
 * <p>Each row keeps its place in the order, so commands answer just as on {@link PackedRows}.
 */
public final class PagedRows implements StoredRows {
  /** So that a patch fits an entry. It is more than any collection of 1 MiB has. */
  public static final int MOST_CHANGED_BYTES = 2 << 20;

  private static final int MOST_PAGES_SCANNED = 1024;

  /** Keeps the stored version's order between commands, since making it takes every page. */
  public interface Source {
    Source NONE =
        new Source() {
          @Override
          public @Nullable Order order() {
            return null;
          }

          @Override
          public void keep(Order order) {}
        };

    @Nullable Order order();

    void keep(Order order);
  }

  /** The version that it began as. */
  record Stored(
      ValueType type,
      Version version,
      long sum,
      int pageCount,
      Map<Integer, byte[]> pages,
      Source source,
      boolean mayGetMore) {
    boolean isAllRead() {
      return pages.size() == pageCount;
    }
  }

  /**
   * @param nextRank of the next name that a hash or a set takes
   */
  record Head(int count, long nextRank) {
    byte[] encode() {
      return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
          .putInt(count)
          .putLong(nextRank)
          .array();
    }

    static Head decode(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return new Head(in.getInt(), in.getLong());
    }
  }

  final Stored stored;
  final Head head;
  final SortedMap<Integer, byte[]> changed;

  /** What each change since the stored version did to the order. */
  final List<byte[]> moves;

  private final int packedBytes;

  /** The names that commands have found by their places, and may be about to remove. */
  private final List<byte[]> shown = new ArrayList<>(0);

  private @Nullable Order order;
  private int movesInOrder;

  private PagedRows(
      Stored stored,
      Head head,
      int packedBytes,
      SortedMap<Integer, byte[]> changed,
      List<byte[]> moves) {
    this.stored = stored;
    this.head = head;
    this.packedBytes = packedBytes;
    this.changed = changed;
    this.moves = moves;
  }

  /**
   * @param read the head of that version, and some or all of its pages
   */
  public static PagedRows of(ValueType type, Version version, Patch read, Source source) {
    var stored =
        new Stored(
            type.packed(), version, read.baseSum(), read.pageCount(), read.pages(), source, true);
    return new PagedRows(
        stored, Head.decode(read.head()), read.length(), new TreeMap<>(), List.of());
  }

  /** The item as clients get it. If it is in pages, it must have them all. */
  public static Item packed(Item item) {
    if (!item.type().isPaged()) {
      return item;
    }
    Patch whole = Patch.decode(Objects.requireNonNull(item.value()));
    PagedRows rows = of(item.type(), item.version(), whole, Source.NONE);
    return new Item(item.key(), item.version(), item.expiresAtMillis(), rows.packed(), rows.type());
  }

  /** Each of its pages counts as changed. */
  static PagedRows unstored(ValueType type, Patch whole) {
    var stored =
        new Stored(type, Version.ABSENT, 0, whole.pageCount(), whole.pages(), Source.NONE, true);
    return new PagedRows(
        stored, Head.decode(whole.head()), whole.length(), whole.pages(), List.of());
  }

  /** For commands that need more pages than can be read at once. They end as too much work. */
  public PagedRows withNoMoreToCome() {
    var last =
        new Stored(
            type(),
            stored.version,
            stored.sum,
            stored.pageCount,
            stored.pages,
            stored.source,
            false);
    return new PagedRows(last, head, packedBytes, changed, moves);
  }

  /** A collection that has shrunk can be small, and still have too many pages for that. */
  public boolean canBeReadWhole() {
    return stored.isAllRead() || (stored.mayGetMore && stored.pageCount <= Paging.MOST_PAGES_READ);
  }

  private RuntimeException lacking(BitSet numbers) {
    return stored.mayGetMore ? new PagesMissing(stored.source, numbers) : new Work.Exhausted();
  }

  public ValueType type() {
    return stored.type;
  }

  @Override
  public int count() {
    return head.count;
  }

  @Override
  public int packedBytes() {
    return packedBytes;
  }

  @Override
  public byte @Nullable [] payloadOf(byte[] name) {
    Row row = rowOf(name);
    return row == null ? null : payloadOf(row);
  }

  @Override
  public int payloadBytesOf(byte[] name) {
    int bytes = Page.valueBytesOf(page(numberOf(name)), name);
    return bytes >= 0 && isSorted() ? Double.BYTES : bytes;
  }

  @Override
  public PagedRows with(Edits edits, Work work) {
    record Change(List<byte[]> removed, List<Row> added) {}
    Map<Integer, Change> changes = new TreeMap<>();
    var moved = new Order.Moves();
    long nextRank = head.nextRank;
    for (Edit edit : edits.byName()) {
      int number = numberOf(edit.name());
      Row old = Page.find(page(number), edit.name());
      Row row = rowAfter(edit, old);
      Change change =
          changes.computeIfAbsent(
              number, unused -> new Change(new ArrayList<>(), new ArrayList<>()));
      boolean stays = old != null && row != null && old.rank() == row.rank();
      if (old != null) {
        change.removed.add(old.name());
        if (!stays) {
          moved.remove(old);
        }
      }
      if (row != null) {
        change.added.add(row);
        nextRank = isSorted() ? 0 : Math.max(nextRank, (long) row.rank() + 1);
        if (!stays) {
          moved.add(row);
        }
      }
    }
    SortedMap<Integer, byte[]> pages = new TreeMap<>(changed);
    changes.forEach(
        (number, change) -> {
          byte[] page = Page.edited(page(number), change.removed, change.added);
          work.add(Work.Step.BYTE, page.length);
          pages.put(number, page);
        });
    work.add(Work.Step.ROW, (long) pages.size() + moves.size());
    if (bytesOf(pages) > MOST_CHANGED_BYTES) {
      throw new Work.Exhausted();
    }
    List<byte[]> allMoves = new ArrayList<>(moves);
    allMoves.add(moved.bytes());
    var next =
        new PagedRows(
            stored, new Head(edits.count(), nextRank), edits.packedBytes(), pages, allMoves);
    next.order = order;
    next.movesInOrder = movesInOrder;
    return next;
  }

  /** Of the pages that commands have changed. */
  public long changedBytes() {
    return bytesOf(changed);
  }

  static long bytesOf(Map<Integer, byte[]> pages) {
    long bytes = 0;
    for (byte[] page : pages.values()) {
      bytes += page.length;
    }
    return bytes;
  }

  private @Nullable Row rowAfter(Edit edit, @Nullable Row old) {
    byte[] payload = edit.payload();
    if (payload == null) {
      return null;
    } else if (isSorted()) {
      return new Row(edit.name(), Scores.ofPayload(payload), Page.EMPTY);
    }
    double rank =
        edit.arrival() == Edit.STAYS
            ? Objects.requireNonNull(old).rank()
            : (double) (head.nextRank + edit.arrival());
    return new Row(edit.name(), rank, payload);
  }

  @Override
  public Rows inOrder(Work work) {
    if (order == null) {
      order = stored.source.order();
    }
    if (order == null) {
      if (!stored.isAllRead()) {
        throw new PagesMissing(stored.source, new BitSet());
      }
      order = Order.of(inOrder(stored.pages.values()));
      stored.source.keep(order);
    }
    order = order.after(moves.subList(movesInOrder, moves.size()));
    movesInOrder = moves.size();
    return new InOrder(order.reader());
  }

  @Override
  public byte[] packed() {
    return PackedRows.of(type(), rows(), packedBytes).packed();
  }

  /** Some whole pages of about so many rows. */
  Scan.Step scan(int cursor, long rows) {
    long pages = Math.ceilDiv(Math.min(rows, count()) * stored.pageCount, Math.max(1, count()));
    return scanPages(cursor, Math.clamp(pages, 1, MOST_PAGES_SCANNED));
  }

  Scan.Step scanPages(int cursor, int pages) {
    Scan.Stretch stretch = Scan.pagesFrom(cursor, pages, stored.pageCount);
    BitSet numbers = stretch.numbers();
    if (!numbers.stream().allMatch(n -> changed.containsKey(n) || stored.pages.containsKey(n))) {
      throw lacking(numbers);
    }
    List<Row> found = new ArrayList<>();
    numbers.stream().forEach(number -> Page.forEach(page(number), found::add));
    found.removeIf(
        row -> Integer.compareUnsigned(Integer.reverse(Page.hashOf(row.name())), cursor) < 0);
    return new Scan.Step(found, stretch.next());
  }

  /** All of them, in order. */
  List<Row> rows() {
    requireAll();
    return inOrder(IntStream.range(0, stored.pageCount).mapToObj(this::page).toList());
  }

  private static List<Row> inOrder(Iterable<byte[]> pages) {
    List<Row> rows = new ArrayList<>();
    pages.forEach(page -> Page.forEach(page, rows::add));
    return RowSort.byRank(rows);
  }

  byte[] payloadOf(Row row) {
    return isSorted() ? Scores.payloadOf(row.rank()) : row.value();
  }

  @Nullable Row rowOf(byte[] name) {
    return Page.find(page(numberOf(name)), name);
  }

  boolean isSorted() {
    return stored.type == ValueType.SORTED_SET;
  }

  private int numberOf(byte[] name) {
    return Page.numberOf(name, stored.pageCount);
  }

  private byte[] page(int number) {
    byte[] page = changed.get(number);
    page = page == null ? stored.pages.get(number) : page;
    if (page == null) {
      var wanted = new BitSet();
      wanted.set(number);
      shown.forEach(name -> wanted.set(numberOf(name)));
      throw lacking(wanted);
    }
    return page;
  }

  private void requireAll() {
    if (!stored.isAllRead()) {
      var all = new BitSet();
      all.set(0, stored.pageCount);
      throw lacking(all);
    }
  }

  private final class InOrder implements Rows {
    private final Order.Reader reader;

    InOrder(Order.Reader reader) {
      this.reader = reader;
    }

    @Override
    public int count() {
      return head.count;
    }

    @Override
    public byte[] name(int place) {
      byte[] name = reader.name(place);
      if (!stored.isAllRead()) {
        shown.add(name);
      }
      return name;
    }

    @Override
    public byte[] payload(int place) {
      return isSorted()
          ? Scores.payloadOf(score(place))
          : Objects.requireNonNull(payloadOf(reader.name(place)));
    }

    @Override
    public double score(int place) {
      return reader.rank(place);
    }

    @Override
    public int compareName(int place, byte[] name) {
      return reader.compareName(place, name);
    }

    @Override
    public int find(byte[] name) {
      Row row = rowOf(name);
      return row == null ? -1 : reader.placeOf(row.rank(), name);
    }
  }
}
