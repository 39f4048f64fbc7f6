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

/**
 * Walks the index once to find the live values of some segments.
 *
 * <p>That is a sequential pass over memory in place of a lookup for each dead record. And when a
 * value turns out damaged, its key is known.
 */
final class Survey {
  /** Bounds the memory of one survey. */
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
  private int foundCount;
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

  /** Completes with the windows of each segment in turn. */
  void run(Consumer<ArrayDeque<Window>> done) {
    pace.step(
        Cost.CPU_ONLY,
        () -> {
          if (walkSlice()) {
            var windows = new ArrayDeque<Window>();
            targets.forEach(target -> target.stretches.forEach(windows::addAll));
            done.accept(windows);
          } else {
            run(done);
          }
        });
  }

  private boolean walkSlice() {
    IntConsumer visitor = this::visit;
    for (workLeft = WORK_PER_SLICE; workLeft > 0 && cursor != Index.NO_STRETCH; ) {
      cursor = index.walkStretch(cursor, visitor);
      workLeft -= WORK_PER_STRETCH;
    }
    addFound();
    return cursor == Index.NO_STRETCH;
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
