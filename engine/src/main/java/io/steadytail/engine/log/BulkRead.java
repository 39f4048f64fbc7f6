package io.steadytail.engine.log;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.RawSectors;
import io.steadytail.engine.io.Sectors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads many values in the order of the log, with one read for all that lie close together.
 *
 * <p>It gives what it can. A value that lies alone, is large, has been cleaned away or is not
 * intact is left to {@link ValueReads}, which alone judges damage. A location never gets other
 * bytes, so what it gives is the value that was added, even if its key has been written since.
 */
public final class BulkRead {
  /** Bounds the time that acting on one read takes. */
  public static final int MAX_VALUES_PER_READ = 512;

  private static final int MAX_VALUES_PER_STRETCH = 4 * MAX_VALUES_PER_READ;

  // What is noted about a value. As objects, the notes would be most of what the collector traces.
  private static final int NUMBER = 0;
  private static final int LENGTH = 1;
  private static final int SEQUENCE = 2;
  private static final int TAG = 3;
  private static final int FIELDS = 4;

  private final Long2ObjectHashMap<Stretch> byPlace = new Long2ObjectHashMap<>();
  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private final ByteBuffer mark =
      ByteBuffer.allocate(Location.MARK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final Device device;
  private final Segments segments;
  private final int stretchBytes;

  /** A read of its own costs about as much as this many more bytes of another. */
  private final int gapBytes;

  private final int maxValueBytes;

  private int size;

  public BulkRead(Device device, Segments segments, int sliceBytes) {
    this.device = device;
    this.segments = segments;
    gapBytes = Math.max(sliceBytes / 16, Sectors.BYTES);
    maxValueBytes = sliceBytes / 8;
    stretchBytes = sliceBytes - maxValueBytes;
  }

  /** How many have been added, which is the number that the next one gets. */
  public int size() {
    return size;
  }

  /** For a value that it is not to read. */
  public void skip() {
    size++;
  }

  /** A tombstone only takes a number. */
  public void add(StoredValue value) {
    int number = size++;
    if (value.valueBytes() < 0 || value.valueBytes() > maxValueBytes) {
      return;
    }
    int segment = Location.segment(value.location());
    long place = Location.of(segment, value.offset() / stretchBytes);
    Stretch stretch = byPlace.get(place);
    if (stretch == null || stretch.count == MAX_VALUES_PER_STRETCH) {
      stretch = new Stretch(place);
      byPlace.put(place, stretch);
      stretches.add(stretch);
    }
    stretch.add(number, value);
  }

  /** Null once all have been handed out. */
  public @Nullable Read next() {
    while (reads.isEmpty() && !stretches.isEmpty()) {
      Stretch stretch = stretches.remove();
      byPlace.remove(stretch.place);
      stretch.divide();
    }
    return reads.poll();
  }

  /** The values that start in one part of a segment. */
  private final class Stretch {
    final long place;

    /** Each value's offset, above where its notes start. */
    long[] order = new long[16];

    int[] notes = new int[16 * FIELDS];
    int count;

    Stretch(long place) {
      this.place = place;
    }

    void add(int number, StoredValue value) {
      if (count == order.length) {
        order = Arrays.copyOf(order, 2 * count);
        notes = Arrays.copyOf(notes, 2 * count * FIELDS);
      }
      int at = count * FIELDS;
      order[count++] = (long) value.offset() << Integer.SIZE | at;
      notes[at + NUMBER] = number;
      notes[at + LENGTH] = value.valueBytes();
      notes[at + SEQUENCE] = (int) value.sequence();
      notes[at + TAG] = value.tag();
    }

    void divide() {
      Arrays.sort(order, 0, count);
      for (int from = 0, to = 1; to <= count; to++) {
        if (to == count || to - from == MAX_VALUES_PER_READ || start(to) - end(to - 1) > gapBytes) {
          if (to - from > 1) {
            reads.add(new Read(this, from, to));
          }
          from = to;
        }
      }
    }

    int start(int i) {
      return (int) (order[i] >>> Integer.SIZE);
    }

    int end(int i) {
      return start(i) + Location.MARK_BYTES + note(i, LENGTH);
    }

    int note(int i, int field) {
      return notes[(int) order[i] + field];
    }
  }

  /** One operation on the disk, which has yet to start. */
  public final class Read {
    private final Stretch stretch;
    private final int from;
    private final int to;

    private Read(Stretch stretch, int from, int to) {
      this.stretch = stretch;
      this.from = from;
      this.to = to;
    }

    public int values() {
      return to - from;
    }

    public void forEachNumber(IntConsumer each) {
      for (int i = from; i < to; i++) {
        each.accept(stretch.note(i, NUMBER));
      }
    }

    /** With the sending of its values. */
    public Cost cost() {
      long valueBytes = 0;
      for (int i = from; i < to; i++) {
        valueBytes += stretch.note(i, LENGTH);
      }
      return new Cost(1, length(), 0, valueBytes);
    }

    /**
     * @param each gets a value and its number
     * @param done may run within this call
     */
    public void start(Work work, ObjIntConsumer<byte[]> each, Runnable done) {
      Segment segment = segments.get(Location.segment(stretch.place));
      if (segment == null || segment.file == null || segment.retiring) {
        done.run();
        return;
      }
      segment.pins++;
      device.counters.valueDiskReads++;
      segment.file.readInPlace(
          stretch.start(from),
          length(),
          work,
          sectors -> {
            segment.pins--;
            for (int i = from; i < to; i++) {
              byte[] value = new byte[stretch.note(i, LENGTH)];
              if (hasMark(sectors, i)
                  && sectors.copy(stretch.start(i) + Location.MARK_BYTES, value)) {
                device.counters.valueReads++;
                each.accept(value, stretch.note(i, NUMBER));
              }
            }
            done.run();
          });
    }

    private boolean hasMark(RawSectors sectors, int i) {
      return sectors.copy(stretch.start(i), mark.array())
          && StoredValue.isMark(mark.getInt(0), stretch.note(i, SEQUENCE), stretch.note(i, TAG));
    }

    private int length() {
      return stretch.end(to - 1) - stretch.start(from);
    }
  }
}
