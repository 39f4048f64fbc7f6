package io.steadytail.engine.log;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.Pieces;
import io.steadytail.engine.io.Sectors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends queued values to cold segments, which hold nothing else. One write is in flight at a
 * time.
 */
public final class ColdWriter {
  /** Bounds the time that acting on one write's values takes. */
  public static final int MAX_VALUES = 512;

  /**
   * A value on its way to a cold segment.
   *
   * @param written hears where it was synced. Only a pin or the index keeps that segment
   */
  public record Value(
      int mark, byte[] bytes, int start, int length, ObjLongConsumer<Segment> written) {
    public Value(int mark, byte[] bytes, ObjLongConsumer<Segment> written) {
      this(mark, bytes, 0, bytes.length, written);
    }
  }

  private final ArrayDeque<Value> waiting = new ArrayDeque<>();
  private final Device device;
  private final Segments segments;
  private final SegmentSupply supply;
  private final Space space;
  private final int writeBytes;
  private final Pieces payload = new Pieces();
  private final ByteBuffer marks =
      ByteBuffer.allocate(MAX_VALUES * Location.MARK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private @Nullable Segment segment;
  private int sector;
  private long waitingBytes;

  /**
   * @param syncBytes the most that one write takes, unless it is of a single value
   */
  public ColdWriter(
      Device device, Segments segments, SegmentSupply supply, Space space, int syncBytes) {
    this.device = device;
    this.segments = segments;
    this.supply = supply;
    this.space = space;
    writeBytes = syncBytes / Sectors.BYTES * Sectors.PAYLOAD;
  }

  public void add(Value value) {
    waiting.add(value);
    waitingBytes += storedBytes(value);
  }

  public long waitingBytes() {
    return waitingBytes;
  }

  public boolean hasWholeWrite() {
    return waitingBytes >= writeBytes || waiting.size() >= MAX_VALUES;
  }

  /**
   * Writes and syncs the oldest values. After a failure they are still waiting.
   *
   * @param cleaning whether the values are held elsewhere. One that fits in no file is left there
   */
  public void writeSome(Pace pace, boolean cleaning, Runnable done, Runnable failed) {
    int needed = device.sectorsFor(storedBytes(waiting.getFirst()));
    if (segment != null && hasRoom(segment, needed)) {
      write(segment, pace, done, failed);
      return;
    }
    int fileBytes = (Label.SECTORS + needed) * Sectors.BYTES;
    if (cleaning && supply.isTooLargeToMove(fileBytes)) {
      waitingBytes -= storedBytes(waiting.removeFirst());
      device.soon(done);
      return;
    }
    if (segment != null) {
      segment.slackBytes = (segment.sectors - sector) * Sectors.BYTES;
    }
    leaveSegment();
    supply.takeCold(
        fileBytes,
        cleaning,
        taken -> {
          segment = taken;
          sector = Label.SECTORS;
          write(taken, pace, done, failed);
        },
        failed);
  }

  /** Between writes, forgets what is waiting. */
  void clear() {
    waiting.clear();
    waitingBytes = 0;
  }

  /** Between writes, lets go of a segment that is unfit or holds nothing. */
  public void tidy() {
    if (segment != null
        && (supply.isUnfit(segment) || (segment.liveValues() == 0 && segment.pins == 0))) {
      leaveSegment();
    }
  }

  private boolean hasRoom(Segment in, int sectors) {
    return in.isGrowing()
        ? in.sizeBytes() < Math.max(space.coldSegmentBytes(), 3 * sectors * Sectors.BYTES)
        : sector + sectors <= in.sectors;
  }

  private void write(Segment into, Pace pace, Runnable done, Runnable failed) {
    int count = gather(Math.min(writeBytes, (into.listedSectors - sector) * Sectors.PAYLOAD));
    int bytes = payload.length();
    Objects.requireNonNull(into.file)
        .write(
            sector,
            sector + device.sectorsFor(bytes),
            payload,
            true,
            pace,
            () -> finish(into, count, bytes, done),
            _ -> {
              into.markSuspect();
              leaveSegment();
              failed.run();
            });
  }

  /** Takes the oldest values that fit in a length, and at least one. Says how many. */
  private int gather(int mostBytes) {
    payload.clear();
    marks.clear();
    int count = 0;
    for (Value value : waiting) {
      if (count == MAX_VALUES || (count > 0 && payload.length() + storedBytes(value) > mostBytes)) {
        break;
      }
      marks.putInt(value.mark);
      payload.add(marks.array(), marks.position() - Location.MARK_BYTES, marks.position());
      payload.add(value.bytes, value.start, value.start + value.length);
      count++;
    }
    return count;
  }

  private void finish(Segment into, int count, int bytes, Runnable done) {
    long location = Location.of(into.number, sector * Sectors.PAYLOAD);
    sector += device.sectorsFor(bytes);
    segments.grow(into, sector);
    payload.clear();
    for (int i = 0; i < count; i++) {
      Value value = waiting.removeFirst();
      waitingBytes -= storedBytes(value);
      value.written.accept(into, location);
      location += storedBytes(value);
    }
    done.run();
  }

  private void leaveSegment() {
    if (segment != null) {
      if (!segment.isSuspect()) {
        // Every sector so far is framed, so the file can be recycled like a prewritten one.
        segment.listedSectors = segment.sectors;
      }
      segment.open = false;
      segment = null;
    }
  }

  private static int storedBytes(Value value) {
    return Location.MARK_BYTES + value.length;
  }
}
