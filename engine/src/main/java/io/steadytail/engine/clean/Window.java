package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Live values that lie close enough together for one read.
 *
 * <p>They are packed until the window's turn comes. As objects, a round's values would be most of
 * what the collector has to trace, and it would take the loop's core for that long.
 */
final class Window {
  private static final int LONGS_PER_VALUE = 3;
  private static final int SEQUENCE_BITS = 48;

  final Segment segment;

  private long[] packed = new long[8 * LONGS_PER_VALUE];
  private int count;
  private @Nullable List<StoredValue> values;

  Window(Segment segment) {
    this.segment = segment;
  }

  int count() {
    return count;
  }

  void add(StoredValue value) {
    int at = LONGS_PER_VALUE * count++;
    if (at == packed.length) {
      packed = Arrays.copyOf(packed, 2 * at);
    }
    packed[at] = (long) value.partition() << SEQUENCE_BITS | value.sequence();
    packed[at + 1] = (long) value.tag() << Integer.SIZE | value.valueBytes();
    packed[at + 2] = value.location();
  }

  /** Those that are left to deal with. None is added after the first call. */
  List<StoredValue> values() {
    if (values == null) {
      values = new ArrayList<>(count);
      for (int at = 0; at < LONGS_PER_VALUE * count; at += LONGS_PER_VALUE) {
        values.add(
            new StoredValue(
                (int) (packed[at] >>> SEQUENCE_BITS),
                (int) (packed[at + 1] >>> Integer.SIZE),
                packed[at] & ChangeCodec.MAX_SEQUENCE,
                packed[at + 2],
                (int) packed[at + 1]));
      }
    }
    return values;
  }

  Cost cost() {
    return new Cost(1, end() - start(), 0, 0);
  }

  /** Takes out the values that the cache has, so that they need not be read. Gives their refs. */
  void takeCached(Index index, ObjIntConsumer<StoredValue> each) {
    var lookups = new Lookups();
    for (StoredValue value : values()) {
      lookups.add(value.partition(), value.tag(), Lookups.Use.VALUE);
      if (lookups.size() == Lookups.MAX) {
        index.prefetch(lookups);
        lookups.clear();
      }
    }
    index.prefetch(lookups);
    values()
        .removeIf(
            value -> {
              int ref = refIfLive(index, value);
              boolean cached = ref != Index.NONE && index.cached.holds(ref);
              if (cached) {
                each.accept(value, ref);
              }
              return cached;
            });
  }

  /**
   * Reads the values that the index still points to here.
   *
   * @param each gets a value's bytes, or null if they are damaged
   * @param done hears how many bytes were read
   */
  void read(
      Index index, Pace pace, BiConsumer<StoredValue, byte @Nullable []> each, IntConsumer done) {
    values().removeIf(value -> refIfLive(index, value) == Index.NONE);
    if (values().isEmpty() || segment.file == null) {
      values().forEach(value -> each.accept(value, null));
      done.accept(0);
      return;
    }
    int length = end() - start();
    segment.pins++;
    segment.file.read(
        start(),
        length,
        pace,
        span -> {
          segment.pins--;
          values().forEach(value -> each.accept(value, segment.valueIn(span, value)));
          done.accept(length);
        });
  }

  private int start() {
    return values().stream().mapToInt(StoredValue::offset).min().orElse(0);
  }

  private int end() {
    return values().stream()
        .mapToInt(value -> value.offset() + value.storedBytes())
        .max()
        .orElse(0);
  }

  static int refIfLive(Index index, StoredValue value) {
    int ref = index.find(value.partition(), value.tag(), value.sequence());
    return ref != Index.NONE && index.entries.location(ref) == value.location() ? ref : Index.NONE;
  }
}
