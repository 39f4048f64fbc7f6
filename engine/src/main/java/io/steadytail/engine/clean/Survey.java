package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.ColdWriter;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Walks the index once to find the live values of some segments.
 *
 * <p>That is a sequential pass over memory in place of a lookup for each dead record. And when a
 * value turns out damaged, its key is known.
 */
final class Survey {
  /** Bounds the memory of a survey. At about so many, the walk waits until they are handed out. */
  static final int MAX_VALUES = 200_000;

  /** About a tenth of a millisecond, counted in entries that are passed over. */
  private static final int WORK_PER_SLICE = 8192;

  private static final int WORK_PER_STRETCH = 40;
  private static final int WORK_PER_VALUE = 16;
  private static final int FILTER_MASK = 4095;

  /** A segment's windows, by the stretch of it in which their values start. */
  private record Target(Segment segment, List<List<Window>> stretches) {}

  private final List<Target> targets = new ArrayList<>();
  private final Int2ObjectHashMap<Target> byNumber = new Int2ObjectHashMap<>();
  private final BitSet filter = new BitSet();
  private final Index index;
  private final Pace pace;
  private final int windowBytes;
  private final int[] found = new int[Lookups.MAX];
  private final int[] spare = new int[Lookups.MAX];
  private final ArrayDeque<Window> windows = new ArrayDeque<>();
  private int foundCount;
  private int heldValues;
  private long cursor = Index.FIRST_STRETCH;
  private int workLeft;

  Survey(Index index, List<Segment> segments, Pace pace, int sliceBytes) {
    this.index = index;
    this.pace = pace;
    windowBytes = sliceBytes / 8 * 7;
    for (Segment segment : segments) {
      targets.add(new Target(segment, new ArrayList<>()));
      byNumber.put(segment.number, targets.getLast());
      filter.set(segment.number & FILTER_MASK);
    }
  }

  /** Takes the next few segments that have live values, which are worth a survey together. */
  static List<Segment> takeGroup(ArrayDeque<Segment> segments) {
    var group = new ArrayList<Segment>();
    for (int values = 0; values < MAX_VALUES / 4 && !segments.isEmpty(); ) {
      Segment segment = segments.removeFirst();
      if (segment.liveValues() > 0) {
        group.add(segment);
        values += segment.liveValues();
      }
    }
    return group;
  }

  /**
   * Hands out the windows of each segment in turn, and then null. With more than {@link
   * #MAX_VALUES}, the segments get several turns. It may complete within the call.
   */
  void next(Consumer<@Nullable Window> done) {
    if (!windows.isEmpty() || cursor == Index.NO_STRETCH) {
      done.accept(windows.poll());
      return;
    }
    pace.step(
        Cost.CPU_ONLY,
        () -> {
          walkSlice();
          if (cursor == Index.NO_STRETCH || heldValues >= MAX_VALUES) {
            heldValues = 0;
            for (Target target : targets) {
              target.stretches.forEach(windows::addAll);
              target.stretches.clear();
            }
          }
          next(done);
        });
  }

  /** Whether the window that was just handed out ends its segment's turn. */
  boolean endsTurn(Window window) {
    return windows.isEmpty() || windows.getFirst().segment != window.segment;
  }

  private void walkSlice() {
    IntConsumer visitor = this::visit;
    for (workLeft = WORK_PER_SLICE; workLeft > 0 && cursor != Index.NO_STRETCH; ) {
      cursor = index.walkStretch(cursor, visitor);
      workLeft -= WORK_PER_STRETCH;
    }
    addFound();
  }

  private void visit(int ref) {
    int number = index.entries.segment(ref);
    if (filter.get(number & FILTER_MASK) && byNumber.containsKey(number)) {
      workLeft -= WORK_PER_VALUE;
      found[foundCount++] = ref;
      if (foundCount == found.length) {
        addFound();
      }
    }
  }

  /** A cached value keeps its own offset, so each is a cache miss. */
  private void addFound() {
    System.arraycopy(found, 0, spare, 0, foundCount);
    index.entries.touchValues(spare, foundCount);
    for (int i = 0; i < foundCount; i++) {
      add(StoredValue.of(index.entries.partition(found[i]), index.entries, found[i]));
    }
    heldValues += foundCount;
    foundCount = 0;
  }

  private void add(StoredValue value) {
    Target target = Objects.requireNonNull(byNumber.get(Location.segment(value.location())));
    int stretch = value.offset() / windowBytes;
    while (target.stretches.size() <= stretch) {
      target.stretches.add(new ArrayList<>(1));
    }
    List<Window> here = target.stretches.get(stretch);
    if (here.isEmpty() || here.getLast().count() == ColdWriter.MAX_VALUES) {
      here.add(new Window(target.segment));
    }
    here.getLast().add(value);
  }
}
