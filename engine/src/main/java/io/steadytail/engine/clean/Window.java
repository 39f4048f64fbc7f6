package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.RawSectors;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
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
  // A value is packed as its partition, its tag, and its offset in the stretch.
  private static final int OFFSET_BITS = 17;
  private static final int TAG_BITS = 31;

  static final int MAX_STRETCH_BYTES = 1 << OFFSET_BITS;

  final Segment segment;
  final int stretchStart;
  private final Index index;
  private long[] packed = new long[8];
  private int count;
  private @Nullable List<StoredValue> values;

  Window(Index index, Segment segment, int stretchStart) {
    this.index = index;
    this.segment = segment;
    this.stretchStart = stretchStart;
  }

  int count() {
    return count;
  }

  void add(int partition, int tag, int offset) {
    if (count == packed.length) {
      packed = Arrays.copyOf(packed, 2 * count);
    }
    packed[count++] = ((long) partition << TAG_BITS | tag) << OFFSET_BITS | (offset - stretchStart);
  }

  /** Those that are left to deal with. None is added after the first call. */
  List<StoredValue> values() {
    return values == null ? unpack(null) : values;
  }

  Cost cost() {
    return new Cost(1, end() - start(), 0, 0);
  }

  /**
   * Takes out the values that the cache has, so that they need not be read. Gives their refs. Call
   * it before anything that needs the values.
   */
  void takeCached(ObjIntConsumer<StoredValue> each) {
    unpack(each);
  }

  /** Looks up those that are still live. */
  private List<StoredValue> unpack(@Nullable ObjIntConsumer<StoredValue> ifCached) {
    var left = new ArrayList<StoredValue>();
    var lookups = new Lookups();
    for (int first = 0; first < count; first += Lookups.MAX) {
      lookups.clear();
      for (int i = first; i < Math.min(count, first + Lookups.MAX); i++) {
        int tag = (int) (packed[i] >>> OFFSET_BITS) & Integer.MAX_VALUE;
        lookups.add((int) (packed[i] >>> (OFFSET_BITS + TAG_BITS)), tag, Lookups.Use.VALUE);
      }
      index.prefetch(lookups);
      for (int i = 0; i < lookups.size(); i++) {
        int offset = stretchStart + ((int) packed[first + i] & (MAX_STRETCH_BYTES - 1));
        long location = Location.of(segment.number, offset);
        int ref = index.findAt(lookups.partition(i), lookups.tag(i), location);
        if (ref == Index.NONE) {
          continue;
        }
        var value =
            new StoredValue(
                lookups.partition(i),
                lookups.tag(i),
                index.entries.sequence(ref),
                location,
                index.entries.valueBytes(ref));
        if (ifCached != null && index.cached.holds(ref)) {
          ifCached.accept(value, ref);
        } else {
          left.add(value);
        }
      }
    }
    values = left;
    return left;
  }

  /**
   * Offers the values in the buffer that the disk filled, and takes out those that are accepted.
   * That spares two copies, and the checksums of dead sectors. Only {@link #read} judges damage.
   */
  void takeInPlace(Pace pace, BiPredicate<RawSectors, StoredValue> accepts, Runnable done) {
    SectorFile file = segment.file;
    int start = start();
    int length = end() - start;
    if (length == 0 || length > MAX_STRETCH_BYTES || file == null) {
      done.run();
      return;
    }
    segment.pins++;
    Consumer<RawSectors> offer =
        sectors -> {
          segment.pins--;
          values().removeIf(value -> accepts.test(sectors, value));
          done.run();
        };
    pace.step(new Cost(1, length, 0, 0), () -> file.readInPlace(start, length, pace.work(), offer));
  }

  /**
   * Reads the values that the index still points to here.
   *
   * @param each gets a value's bytes, or null if they are damaged
   * @param done hears how many bytes were read
   */
  void read(Pace pace, BiConsumer<StoredValue, byte @Nullable []> each, IntConsumer done) {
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
