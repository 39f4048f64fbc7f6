package io.steadytail.protocol.collection;

import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.collection.Page.Row;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says when a collection is kept in pages, and in how many, and makes the patch of each change.
 * Only the replica that runs a change decides that, so replicas need not agree on these rules.
 *
 * @param pageBytes the mean that it aims for. A page that is next to be split has twice as much
 * @param pagesInAStep how many it takes at a stretch, of a job that needs them all
 */
public record Paging(int pageBytes, int pagesInAStep) {
  /** A change then logs about what a plain write of 1 KB does. See journal/pages.md. */
  public static final Paging DEFAULT = new Paging(640, 128);

  /** At one instant. They hold more than a reply can. */
  public static final int MOST_PAGES_READ = 16_000;

  private static final int FEWEST_PAGES = 4;

  /** Each needs two pages that the change itself may not. */
  private static final int MOST_MERGES_AT_ONCE = 4;

  /** Past this, making the order anew costs no more than following the change. */
  public static final int MOST_NOTE_BYTES = 256 << 10;

  /** Splits and merges stop short of this, so that a patch fits an entry. */
  private static final int MOST_PATCH_BYTES = PagedRows.MOST_CHANGED_BYTES + (256 << 10);

  /** With the key. For the pages of 64 MiB, that makes 24 MiB. */
  private static final int HEADER_BYTES_OF_USUAL_PAGES = 240;

  private static final byte HAS_MOVES = 1;

  /**
   * Each page repeats its key, so a long key gets larger pages, and fewer. Then all the pages that
   * a collection has ever had fit one batch, though it has shrunk and they are empty.
   */
  public Paging forKey(byte[] key) {
    int times = Math.ceilDiv(key.length + Patch.PAGE_HEADER_BYTES, HEADER_BYTES_OF_USUAL_PAGES);
    return times == 1 ? this : new Paging(times * pageBytes, pagesInAStep);
  }

  /** Whether a collection that is one array should go into pages. */
  public boolean isWorthPages(ValueType type, byte[] value) {
    return type != ValueType.STRING
        && value.length > (FEWEST_PAGES - 1) * pageBytes
        && new PackedRows(value).count() >= FEWEST_PAGES;
  }

  /**
   * Whether a copy of one in pages goes in parts, of which a peer needs only the newer. One that
   * has shrunk may be short, and still take a read for each of many pages.
   */
  public boolean isCopiedInParts(int length, int pageCount) {
    return length > partBytes() || pageCount > mostPagesFor(partBytes());
  }

  public int partBytes() {
    return 2 * pagesInAStep * pageBytes;
  }

  /** Whether one in pages should be one array again. It has shrunk well past that mark. */
  public boolean isWorthPacking(PagedRows rows) {
    return rows.packedBytes() <= pageBytes && rows.stored.isAllRead();
  }

  /**
   * Adds the pages without which a change could not split or merge any.
   *
   * @param addedBytes the most that it adds
   */
  public void addPagesToResize(int pageCount, int length, long addedBytes, BitSet numbers) {
    long most = Math.min(Math.ceilDiv(length + addedBytes, pageBytes), 2L * pageCount);
    // Rows that are larger than a page would never make the splits that this allows for.
    most = Math.min(most, pageCount + 1 + addedBytes / pageBytes);
    for (int next = pageCount; next < most; next++) {
      numbers.set(Page.parentOf(next));
    }
    if (length <= pageBytes) {
      numbers.set(0, Math.min(pageCount, 2 * FEWEST_PAGES));
    }
    int least = Math.max(pageCount - MOST_MERGES_AT_ONCE, mostPagesFor(length));
    for (int last = pageCount - 1; last >= least; last--) {
      numbers.set(last);
      numbers.set(Page.parentOf(last));
    }
  }

  /**
   * The patch that makes a value of an array, on the pages that the key had if they all are read.
   */
  public Patch patchOf(ValueType type, byte[] value, @Nullable PagedRows old) {
    return old != null && old.type() == type && old.stored.isAllRead()
        ? patchOf(changed(old, value))
        : wholePatchOf(type, value);
  }

  /** All the pages of an array of any size. */
  public Patch wholePatchOf(ValueType type, byte[] value) {
    var rows = new PackedRows(value);
    boolean isSorted = type == ValueType.SORTED_SET;
    int count = leastPagesFor(rows.packedBytes(), rows.count());
    SortedMap<Integer, byte[]> pages = new TreeMap<>();
    int[] numbers = new int[rows.count()];
    Arrays.setAll(numbers, place -> Page.numberOf(rows.name(place), count));
    // Each page's rows are chained, so that only one page's are objects at a time.
    int[] last = new int[count];
    int[] before = new int[numbers.length];
    Arrays.fill(last, -1);
    for (int place = 0; place < numbers.length; place++) {
      before[place] = last[numbers[place]];
      last[numbers[place]] = place;
    }
    for (int number = 0; number < count; number++) {
      List<Row> some = new ArrayList<>();
      for (int place = last[number]; place >= 0; place = before[place]) {
        some.add(rows.row(place, isSorted));
      }
      pages.put(number, Page.edited(Page.EMPTY, List.of(), some));
    }
    byte[] head = new PagedRows.Head(rows.count(), isSorted ? 0 : rows.count()).encode();
    return new Patch(Version.ABSENT, 0, count, rows.packedBytes(), head, pages, Patch.NO_NOTES);
  }

  /** The rows of an array, as a change of no stored version. */
  public PagedRows pagesOf(ValueType type, byte[] value) {
    return PagedRows.unstored(type, wholePatchOf(type, value));
  }

  private static PagedRows changed(PagedRows old, byte[] value) {
    var rows = new PackedRows(value);
    var edits = new StoredRows.Edits(old.type(), editsFrom(old, rows), rows.count(), value.length);
    return old.with(edits, Work.unlimited());
  }

  /** The patch from the stored version. It resizes as far as the pages that were read allow. */
  public Patch patchOf(PagedRows rows) {
    SortedMap<Integer, byte[]> pages = new TreeMap<>(rows.changed);
    Map<Integer, byte[]> read = rows.stored.pages();
    int count = rows.stored.pageCount();
    long room = MOST_PATCH_BYTES - rows.changedBytes();
    for (; count < leastPagesFor(rows.packedBytes(), rows.count()); count++) {
      room -= bytesToRewrite(Page.parentOf(count), pages, read);
      if (room < 0) {
        break;
      }
      split(count, pages, read);
    }
    for (; count > mostPagesFor(rows.packedBytes()); count--) {
      room -= bytesToRewrite(count - 1, pages, read);
      room -= bytesToRewrite(Page.parentOf(count - 1), pages, read);
      if (room < 0) {
        break;
      }
      merge(count - 1, pages, read);
    }
    return new Patch(
        rows.stored.version(),
        rows.stored.sum(),
        count,
        rows.packedBytes(),
        rows.head.encode(),
        pages,
        notesOf(rows));
  }

  /** What the patch does to its base's {@link Order}, or null if it does not say. */
  public static byte @Nullable [] movesIn(byte[] patch) {
    byte[] notes = Patch.notesOf(patch);
    return notes.length == 0 ? null : Arrays.copyOfRange(notes, 1, notes.length);
  }

  private static byte[] notesOf(PagedRows rows) {
    if (rows.stored.version().equals(Version.ABSENT)
        || rows.moves.stream().mapToLong(some -> some.length).sum() > MOST_NOTE_BYTES) {
      return Patch.NO_NOTES;
    }
    var out = new ByteArrayOutputStream();
    out.write(HAS_MOVES);
    rows.moves.forEach(out::writeBytes);
    return out.toByteArray();
  }

  private int leastPagesFor(int length, int rows) {
    return Math.clamp(Math.ceilDiv(length, pageBytes), 1, rows);
  }

  private int mostPagesFor(int length) {
    return 2 * Math.ceilDiv(length, pageBytes);
  }

  /** What a patch grows by if it takes a page. For one that was not read, that is too much. */
  private static long bytesToRewrite(
      int number, Map<Integer, byte[]> pages, Map<Integer, byte[]> read) {
    byte[] page = pages.containsKey(number) ? Page.EMPTY : read.get(number);
    return page == null ? Integer.MAX_VALUE : page.length;
  }

  private static void split(int next, Map<Integer, byte[]> pages, Map<Integer, byte[]> read) {
    int parent = Page.parentOf(next);
    byte[] page = pageOf(parent, pages, read);
    Page.rowsOf(page).stream()
        .collect(Collectors.partitioningBy(row -> Page.numberOf(row.name(), next + 1) == next))
        .forEach(
            (moves, some) ->
                pages.put(moves ? next : parent, Page.edited(Page.EMPTY, List.of(), some)));
  }

  private static void merge(int last, Map<Integer, byte[]> pages, Map<Integer, byte[]> read) {
    int parent = Page.parentOf(last);
    byte[] stays = pageOf(parent, pages, read);
    byte[] goes = pageOf(last, pages, read);
    byte[] both = Arrays.copyOf(stays, stays.length + goes.length);
    System.arraycopy(goes, 0, both, stays.length, goes.length);
    pages.put(parent, both);
    pages.remove(last);
  }

  private static byte[] pageOf(int number, Map<Integer, byte[]> pages, Map<Integer, byte[]> read) {
    return Objects.requireNonNull(pages.getOrDefault(number, read.get(number)));
  }

  private record Difference(byte[] name, byte @Nullable [] payload, int arrival)
      implements StoredRows.Edit {}

  /** A row of a hash or a set keeps its rank for as long as the array keeps the old order. */
  private static List<Difference> editsFrom(PagedRows old, PackedRows rows) {
    List<Difference> edits = new ArrayList<>();
    double lastRank = Double.NEGATIVE_INFINITY;
    int arrivals = 0;
    int kept = 0;
    for (int place = 0; place < rows.count(); place++) {
      byte[] name = rows.name(place);
      byte[] payload = rows.payload(place);
      Row was = old.rowOf(name);
      kept += was == null ? 0 : 1;
      if (was == null || (!old.isSorted() && (arrivals > 0 || was.rank() < lastRank))) {
        edits.add(new Difference(name, payload, arrivals++));
      } else {
        lastRank = was.rank();
        if (!Arrays.equals(payload, old.payloadOf(was))) {
          edits.add(new Difference(name, payload, StoredRows.Edit.STAYS));
        }
      }
    }
    if (kept < old.count()) {
      old.rows().stream()
          .filter(row -> rows.find(row.name()) < 0)
          .forEach(row -> edits.add(new Difference(row.name(), null, StoredRows.Edit.STAYS)));
    }
    return edits;
  }
}
