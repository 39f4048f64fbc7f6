package io.steadytail.engine.clean;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.RawSectors;
import io.steadytail.engine.log.ColdWriter;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Moves the survivors of cleaning to cold segments.
 *
 * <p>The copy is synced before the log hears of the move. A move names one version by its sequence
 * number and is checked when it is applied, so it can't revive a key that went meanwhile.
 */
final class Mover {
  /** A move is a few dozen bytes, so these take little of the room for clients' writes. */
  private static final int MOST_PRESSING_MOVES = 16_384;

  private interface Source {
    /** Says whether it could. */
    boolean copy(byte[] into, int start);
  }

  private final ByteBuffer mark =
      ByteBuffer.allocate(Location.MARK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final Device device;
  private final ColdWriter cold;
  private final LogWriter log;
  private final Index index;
  private int movesInLog;

  // Of the write that is just ending.
  private @Nullable Segment written;
  private int writtenValues;

  /** A ring that holds values until they are written, with room for a write and a window. */
  private final byte[] stage;

  // Counts of the bytes that have entered and left it.
  private long staged;
  private long unstaged;

  /**
   * Whether to go on behind a backlog of writes. Other replicas may admit more than this log can
   * take, and it is slowest when cleaning gives it no files to reuse.
   */
  boolean pressing;

  Mover(Device device, Index index, ColdWriter cold, LogWriter log, int sliceBytes) {
    this.index = index;
    stage = new byte[sliceBytes / 8 * 15];
    this.device = device;
    this.cold = cold;
    this.log = log;
  }

  void add(StoredValue value, byte[] bytes) {
    cold.add(
        new ColdWriter.Value(
            (int) value.sequence(),
            bytes,
            (segment, location) -> logMove(value, segment, location)));
  }

  /** The same for a value that the cache has. */
  void addCached(StoredValue value, int ref) {
    add(
        value,
        (into, start) -> {
          index.cached.copy(ref, into, start);
          return true;
        });
  }

  /** The same for one in sectors that were just read. Says whether it was intact. */
  boolean addFrom(RawSectors sectors, StoredValue value) {
    int body = value.offset() + Location.MARK_BYTES;
    return sectors.copy(value.offset(), mark.array())
        && value.hasMark(mark.getInt(0))
        && add(value, (into, start) -> sectors.copy(body, into, start, value.valueBytes()));
  }

  private boolean add(StoredValue value, Source source) {
    int length = value.valueBytes();
    int left = stage.length - (int) (staged % stage.length);
    long wantedEnd = staged + (length > left ? left : 0) + length;
    boolean fits = wantedEnd - unstaged <= stage.length;
    byte[] into = fits ? stage : new byte[length];
    int start = fits ? (int) ((wantedEnd - length) % stage.length) : 0;
    if (!source.copy(into, start)) {
      return false;
    }
    long end = fits ? wantedEnd : staged;
    staged = end;
    cold.add(
        new ColdWriter.Value(
            (int) value.sequence(),
            into,
            start,
            length,
            (segment, location) -> {
              unstaged = end;
              logMove(value, segment, location);
            }));
    return true;
  }

  /** Writes what fills a slice, or with {@code all}, everything. */
  void drain(boolean all, Runnable done) {
    Runnable again = () -> drain(all, done);
    if (cold.waitingBytes() == 0 || !(all || cold.hasWholeWrite())) {
      done.run();
    } else if (log.isBackedUp(Work.COMPACTION) && !(pressing && movesInLog < MOST_PRESSING_MOVES)) {
      log.whenDurable(again);
    } else {
      Runnable next =
          () -> {
            pinUntilMoved();
            again.run();
          };
      cold.writeSome(device.paced(Work.COMPACTION), true, next, () -> device.retry(again));
    }
  }

  /** Call it between rounds. */
  void tidy() {
    cold.tidy();
  }

  private void logMove(StoredValue value, Segment into, long location) {
    log.append(
        new Move(value.partition(), value.tag(), value.sequence(), location), Work.COMPACTION);
    device.counters.movedBytes += value.valueBytes();
    written = into;
    writtenValues++;
  }

  /** The segment may look empty until the moves are applied. */
  private void pinUntilMoved() {
    Segment into = written;
    int moves = writtenValues;
    written = null;
    writtenValues = 0;
    if (into != null) {
      into.pins++;
      movesInLog += moves;
      log.whenDurable(
          () -> {
            into.pins--;
            movesInLog -= moves;
          });
    }
  }
}
