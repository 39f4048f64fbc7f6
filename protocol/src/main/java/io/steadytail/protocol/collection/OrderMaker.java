package io.steadytail.protocol.collection;

import io.steadytail.protocol.collection.Page.Row;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Makes an {@link Order} in short steps, while its collection goes on changing. It scans the pages,
 * sorts each step's rows, and merges those runs.
 *
 * <p>Each name is then as it was at some moment of the scan. The moves of all that time, made again
 * where they are not yet made, give the order at its end.
 */
public final class OrderMaker {
  private final int rowsInAStep;
  private final PriorityQueue<Run> runs =
      new PriorityQueue<>((one, other) -> one.row.compareOrder(other.row));
  private final Order.Builder merged = new Order.Builder();
  private int cursor;
  private boolean hasScanned;

  /** Sorted rows, kept as an order since that is compact. */
  private static final class Run {
    private final Order.Reader reader;
    private final int count;
    private int place;
    Row row;

    Run(Order order) {
      reader = order.reader();
      count = order.count();
      row = rowAt(0);
    }

    boolean advance() {
      row = ++place < count ? rowAt(place) : row;
      return place < count;
    }

    private Row rowAt(int at) {
      return new Row(reader.name(at), reader.rank(at), Page.EMPTY);
    }
  }

  public OrderMaker(int rowsInAStep) {
    this.rowsInAStep = rowsInAStep;
  }

  public boolean hasScanned() {
    return hasScanned;
  }

  /** The pages of the scan's next step. */
  public BitSet nextPages(int pageCount, int most) {
    return Scan.pagesFrom(cursor, most, pageCount).numbers();
  }

  /** Takes a version of which those pages have been read. */
  public void scan(PagedRows rows, int pages) {
    Scan.Step step = rows.scanPages(cursor, pages);
    cursor = step.next();
    hasScanned = cursor == 0;
    if (!step.rows().isEmpty()) {
      runs.add(new Run(Order.of(RowSort.byRank(step.rows()))));
    }
  }

  /** Returns whether the merge has ended. */
  public boolean mergeSome() {
    for (int left = rowsInAStep; left > 0 && !runs.isEmpty(); left--) {
      Run first = runs.remove();
      merged.add(first.row);
      if (first.advance()) {
        runs.add(first);
      }
    }
    return runs.isEmpty();
  }

  /** With the moves from the scan's first version to its last. */
  public Order finish(List<byte[]> moves) {
    return merged.build().afterAnyOf(moves);
  }
}
