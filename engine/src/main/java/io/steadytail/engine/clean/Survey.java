package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.ColdWriter;
import io.steadytail.engine.log.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Walks the index once to find the live values of some segments.
 *
 * <p>That is a sequential pass over memory in place of a lookup for each dead record. And when a
 * value turns out damaged, its key is known. A survey may find a fixed share of the index, so the
 * walk costs each value the same in a store of any size (journal/dense-nodes.md).
 */
final class Survey {
  static final int MAX_SEGMENTS = 256;

  private static final int LEAST_VALUES = 200_000;

  /** A value takes 8 bytes here, so a survey takes about a hundredth as much as the index. */
  private static final int ENTRIES_PER_VALUE = 16;

  /** About a tenth of a millisecond, counted in entries that are passed over. */
  private static final int WORK_PER_SLICE = 8192;

  private static final int WORK_PER_STRETCH = 40;
  private static final int WORK_PER_VALUE = 16;
  private static final int FILTER_MASK = 16_383;

  /** A segment's windows, by the stretch of it in which their values start. */
  private record Target(
      Segment segment, int stretchBytes, Int2ObjectHashMap<Window> filling, List<Window> windows) {}

  private final List<Target> targets = new ArrayList<>();
  private final Int2ObjectHashMap<Target> byNumber = new Int2ObjectHashMap<>();
  private final byte[] filter = new byte[FILTER_MASK + 1];
  private final Index index;
  private final Pace pace;
  private final int[] found = new int[Lookups.MAX];
  private final int[] spare = new int[Lookups.MAX];
  private final ArrayDeque<Window> windows = new ArrayDeque<>();
  private final ArrayDeque<Target> inTurn = new ArrayDeque<>();
  private final int mostValues;
  private int foundCount;
  private int heldValues;
  private long cursor = Index.FIRST_STRETCH;
  private int workLeft;

  Survey(Index index, List<Segment> segments, Pace pace, int sliceBytes) {
    this.index = index;
    this.pace = pace;
    mostValues = mostValues(index);
    int windowBytes = Math.min(sliceBytes / 8 * 7, Window.MAX_STRETCH_BYTES);
    for (Segment segment : segments) {
      // Windows that share a stretch would each read all of it.
      long spacing = segment.sizeBytes() / Math.max(1, segment.liveValues());
      int stretchBytes = Math.clamp(spacing * ColdWriter.MAX_VALUES * 7 / 8, 1, windowBytes);
      targets.add(new Target(segment, stretchBytes, new Int2ObjectHashMap<>(), new ArrayList<>()));
      byNumber.put(segment.number, targets.getLast());
      filter[segment.number & FILTER_MASK] = 1;
    }
  }

  /** Bounds the memory of a survey. At about so many, the walk waits until they are handed out. */
  static int mostValues(Index index) {
    return (int) Math.max(LEAST_VALUES, index.tally.entries() / ENTRIES_PER_VALUE);
  }

  /** The first few segments, which are worth a survey together. */
  static List<Segment> group(Index index, Stream<Segment> segments) {
    var group = new ArrayList<Segment>();
    Iterator<Segment> next = segments.limit(MAX_SEGMENTS).iterator();
    for (int values = 0; values < mostValues(index) / 4 && next.hasNext(); ) {
      group.add(next.next());
      values += group.getLast().liveValues();
    }
    return group;
  }

  /**
   * Hands out the windows of each segment in turn, and then null. With more than {@link
   * #mostValues}, the segments get several turns. It may complete within the call.
   */
  void next(Consumer<@Nullable Window> done) {
    while (windows.isEmpty() && !inTurn.isEmpty()) {
      Target target = inTurn.remove();
      target.windows.sort(Comparator.comparingInt(window -> window.stretchStart));
      windows.addAll(target.windows);
      target.windows.clear();
      target.filling.clear();
    }
    if (!windows.isEmpty() || cursor == Index.NO_STRETCH) {
      done.accept(windows.poll());
      return;
    }
    pace.step(
        Cost.CPU_ONLY,
        () -> {
          walkSlice();
          if (cursor == Index.NO_STRETCH || heldValues >= mostValues) {
            heldValues = 0;
            inTurn.addAll(targets);
          }
          next(done);
        });
  }

  /** Whether the window that was just handed out ends its segment's turn. */
  boolean endsTurn() {
    return windows.isEmpty();
  }

  /** Whether that was also the segment's last turn. */
  boolean endsSegment() {
    return endsTurn() && cursor == Index.NO_STRETCH;
  }

  private void walkSlice() {
    IntConsumer visitor = this::visit;
    for (workLeft = WORK_PER_SLICE; workLeft > 0 && cursor != Index.NO_STRETCH; ) {
      cursor = index.walkStretch(cursor, visitor);
      workLeft -= WORK_PER_STRETCH;
    }
    addFound();
  }

  /** It has no branch that can't be predicted, so the loads of many entries overlap. */
  private void visit(int ref) {
    found[foundCount] = ref;
    foundCount += filter[index.entries.segment(ref) & FILTER_MASK];
    if (foundCount == found.length) {
      addFound();
    }
  }

  /** A cached value keeps its own offset, so each is a cache miss. */
  private void addFound() {
    System.arraycopy(found, 0, spare, 0, foundCount);
    index.entries.touchValues(spare, foundCount);
    for (int i = 0; i < foundCount; i++) {
      add(found[i]);
    }
    workLeft -= foundCount * WORK_PER_VALUE;
    foundCount = 0;
  }

  private void add(int ref) {
    Target target = byNumber.get(index.entries.segment(ref));
    if (target == null) {
      return;
    }
    heldValues++;
    int offset = Location.offset(index.entries.location(ref));
    int start = offset - offset % target.stretchBytes;
    Window window = target.filling.get(start);
    if (window == null || window.count() == ColdWriter.MAX_VALUES) {
      window = new Window(index, target.segment, start);
      target.filling.put(start, window);
      target.windows.add(window);
    }
    window.add(index.entries.partition(ref), index.entries.tag(ref), offset);
  }
}
