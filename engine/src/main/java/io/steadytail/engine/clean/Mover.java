package io.steadytail.engine.clean;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change.Move;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.log.ColdWriter;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.StoredValue;
import java.util.Objects;

/**
 * Moves the survivors of cleaning to cold segments.
 *
 * <p>The copy is synced before the log hears of the move. A move names one version by its sequence
 * number and is checked when it is applied, so it can't revive a key that went meanwhile.
 */
final class Mover {
  /** A move is a few dozen bytes, so these take little of the room for clients' writes. */
  private static final int MOST_PRESSING_MOVES = 16_384;

  private final Device device;
  private final ColdWriter cold;
  private final LogWriter log;
  private final Index index;
  private int movesInLog;

  /** A ring that holds cached values until they are written, with room for a write and a window. */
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
    int length = value.valueBytes();
    int left = stage.length - (int) (staged % stage.length);
    long end = staged + (length > left ? left : 0) + length;
    if (end - unstaged > stage.length) {
      add(value, Objects.requireNonNull(index.cached.get(ref, false)));
      return;
    }
    staged = end;
    int start = (int) ((end - length) % stage.length);
    index.cached.copy(ref, stage, start);
    cold.add(
        new ColdWriter.Value(
            (int) value.sequence(),
            stage,
            start,
            length,
            (segment, location) -> {
              unstaged = end;
              logMove(value, segment, location);
            }));
  }

  /** Writes what fills a slice, or with {@code all}, everything. */
  void drain(boolean all, Runnable done) {
    Runnable again = () -> drain(all, done);
    if (cold.waitingBytes() == 0 || !(all || cold.hasWholeWrite())) {
      done.run();
    } else if (log.isBackedUp(Work.COMPACTION) && !(pressing && movesInLog < MOST_PRESSING_MOVES)) {
      log.whenDurable(again);
    } else {
      cold.writeSome(device.paced(Work.COMPACTION), true, again, () -> device.retry(again));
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
    into.pins++; // It may look empty until the move is applied.
    movesInLog++;
    log.whenDurable(
        () -> {
          into.pins--;
          movesInLog--;
        });
  }
}
