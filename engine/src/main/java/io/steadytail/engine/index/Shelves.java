package io.steadytail.engine.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Room for the entries of all partitions. A shelf holds those of one shape, end to end.
 *
 * <p>A shelf grows and shrinks only at its end: its last entry takes the place of one that goes. So
 * there are no holes, whatever the order of removals and the lengths of keys.
 */
final class Shelves {
  private static final class Shelf {
    final int entryRefs;
    final int perPage;
    int[] pageRefs = new int[1];
    int count;

    Shelf(int entryBytes) {
      entryRefs = entryBytes / Integer.BYTES;
      perPage = Pages.REFS / entryRefs;
    }

    int ref(int position) {
      return pageRefs[position / perPage] + position % perPage * entryRefs;
    }
  }

  private final BitSet shapes = new BitSet();
  private final Pages pages;
  private final IntUnaryOperator bytesOfShape;
  private @Nullable Shelf[] byShape = new Shelf[0];
  private char[] shapeOfPage = new char[0];

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  Shelves(Pages pages, IntUnaryOperator bytesOfShape) {
    this.pages = pages;
    this.bytesOfShape = bytesOfShape;
  }

  int shapeOf(int ref) {
    return shapeOfPage[ref >>> Integer.numberOfTrailingZeros(Pages.REFS)];
  }

  /** Loads the shapes of some entries. */
  void touch(int[] refs, int count) {
    char[] known = shapeOfPage;
    int sum = 0;
    for (int i = 0; i < count && known.length > 0; i++) {
      sum += known[refs[i] / Pages.REFS];
    }
    touched = sum;
  }

  int add(int shape) {
    if (!shapes.get(shape)) {
      byShape = Arrays.copyOf(byShape, Math.max(byShape.length, shape + 1));
      byShape[shape] = new Shelf(bytesOfShape.applyAsInt(shape));
      shapes.set(shape);
    }
    Shelf shelf = shelf(shape);
    if (shelf.count % shelf.perPage == 0) {
      addPage(shelf, shape);
    }
    return shelf.ref(shelf.count++);
  }

  int last(int shape) {
    Shelf shelf = shelf(shape);
    return shelf.ref(shelf.count - 1);
  }

  void removeLast(int shape) {
    Shelf shelf = shelf(shape);
    if (--shelf.count % shelf.perPage == 0) {
      pages.free(shelf.ref(shelf.count));
    }
  }

  /**
   * Visits up to a page of entries, and says where to go on, or zero at the end. Going backward
   * from {@link Long#MAX_VALUE}, it misses none that is moved meanwhile, though it may repeat one.
   */
  long visitBefore(long cursor, IntConsumer visitor) {
    int from = (int) (cursor >>> Integer.SIZE);
    int shape = shapes.previousSetBit(from);
    if (shape < 0) {
      return 0;
    }
    Shelf shelf = shelf(shape);
    int end = shape == from ? (int) Math.min(shelf.count, cursor & 0xFFFF_FFFFL) : shelf.count;
    int start = Math.max(0, end - 1) / shelf.perPage * shelf.perPage;
    for (int i = start, ref = shelf.ref(start); i < end; i++, ref += shelf.entryRefs) {
      visitor.accept(ref);
    }
    long next = (long) shape << Integer.SIZE | start;
    return start > 0 ? next : Math.max(0, next - 1);
  }

  private Shelf shelf(int shape) {
    return Objects.requireNonNull(byShape[shape]);
  }

  private void addPage(Shelf shelf, int shape) {
    int position = shelf.count / shelf.perPage;
    if (position == shelf.pageRefs.length) {
      shelf.pageRefs = Arrays.copyOf(shelf.pageRefs, 2 * position);
    }
    shelf.pageRefs[position] = pages.allocate();
    int page = shelf.pageRefs[position] / Pages.REFS;
    if (page >= shapeOfPage.length) {
      shapeOfPage = Arrays.copyOf(shapeOfPage, page + page / 2 + 8);
    }
    shapeOfPage[page] = (char) shape;
  }
}
