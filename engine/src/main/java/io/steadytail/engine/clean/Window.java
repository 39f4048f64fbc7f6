package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Live values that lie close enough together for one read. */
final class Window {
  final Segment segment;
  final List<StoredValue> values = new ArrayList<>();
  private int from = Integer.MAX_VALUE;
  private int to;

  Window(Segment segment) {
    this.segment = segment;
  }

  void add(StoredValue value) {
    values.add(value);
    from = Math.min(from, value.offset());
    to = Math.max(to, value.offset() + value.storedBytes());
  }

  Cost cost() {
    return new Cost(1, to - from, 0, 0);
  }

  /**
   * Reads the values that the index still points to here.
   *
   * @param each gets a value's stored bytes, or null if they are damaged
   * @param done hears how many bytes were read
   */
  void read(
      Index index,
      Pace pace,
      BiConsumer<StoredValue, @Nullable ByteBuffer> each,
      IntConsumer done) {
    values.removeIf(value -> !isLive(index, value));
    if (values.isEmpty() || segment.file == null) {
      values.forEach(value -> each.accept(value, null));
      done.accept(0);
      return;
    }

    int length = to - from;
    segment.pins++;
    segment.file.read(
        from,
        length,
        pace,
        span -> {
          segment.pins--;
          for (StoredValue value : values) {
            each.accept(
                value,
                segment.storedValue(span, value.offset(), value.valueBytes(), value.sequence()));
          }
          done.accept(length);
        });
  }

  private static boolean isLive(Index index, StoredValue value) {
    int ref = index.find(value.partition(), value.tag(), value.sequence());
    return ref != Index.NONE && index.entries.location(ref) == value.location();
  }
}
