package io.steadytail.engine.log;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest.Checkpoint;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.MarkedWrite;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. One batch is in flight at a time, so changes become durable in order and only the
 * last batch can be torn. Each starts on a fresh block, so a synced one is never rewritten, and is
 * followed by a {@link CommitMark}.
 *
 * <p>After a failed write or sync, nothing more goes to that segment, and the batch is written
 * again from memory into the next (R9).
 */
public final class LogWriter {
  public static final int MAX_CHANGES_IN_A_BATCH = BatchEncoder.MAX_CHANGES;

  private record Waiter(long changes, Runnable task) {}

  private final ArrayDeque<Change> pending = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> removalWaiters = new ArrayDeque<>();
  private final Device device;
  private final EngineSettings settings;
  private final Catalog catalog;
  private final SegmentSupply supply;
  private final Space space;
  private final ObjIntConsumer<Iterator<Change>> prefetch;
  private final ObjLongConsumer<Change> onDurable;
  private final CommitTiming timing;
  private final int maxBatchBytes;
  private final BatchEncoder encoder = new BatchEncoder();

  private ToLongFunction<Change.Put> newestSequence = Change.Put::sequence;
  private HighWater highWater = new HighWater();
  private @Nullable Segment active;
  private int segmentNumber;
  private int sector;
  private long batchNumber;
  private boolean busy;

  private Loop.@Nullable Timer turn;
  private long loggedBytes;
  private long pendingBytes;
  private long finishedWrites;
  private long commitsAtProbe;
  private boolean probeDue;
  private Work backgroundWork = Work.COMPACTION;

  // Counts of changes.
  private long accepted;
  private long durable;
  private long lastForeground;
  private long lastRemoval;
  private long lastHurried;

  /**
   * @param prefetch sees a few changes just before {@code onDurable} does
   * @param onDurable hears of each logged change in order, with the location at which its bytes end
   */
  public LogWriter(
      Device device,
      EngineSettings settings,
      Catalog catalog,
      SegmentSupply supply,
      Space space,
      ObjIntConsumer<Iterator<Change>> prefetch,
      ObjLongConsumer<Change> onDurable) {
    this.prefetch = prefetch;
    this.device = device;
    this.settings = settings;
    this.catalog = catalog;
    this.supply = supply;
    this.space = space;
    this.onDurable = onDurable;
    timing = new CommitTiming(device.loop, settings.commitIntervalNanos());
    maxBatchBytes = 4 * settings.sliceBytes();
  }

  /** Continues after a recovered log, in a segment that is yet to be listed. */
  public void resume(long nextBatch) {
    segmentNumber = catalog.takeNumber();
    sector = Label.SECTORS;
    batchNumber = nextBatch;
  }

  /** Call it once the opening is durable. */
  public void keep(HighWater kept) {
    highWater = kept;
    catalog.noteEndReached(kept.openingEndedBy(mark()));
    raiseHighWater();
  }

  private void raiseHighWater() {
    highWater.raise(mark());
  }

  private HighWater.Mark mark() {
    return new HighWater.Mark(catalog.label().storeId(), batchNumber, catalog.opening());
  }

  /** Names who knows the sequence number of the newest put of a key that is not yet durable. */
  public void findNewestWith(ToLongFunction<Change.Put> finder) {
    newestSequence = finder;
  }

  public void append(Change change, Work work) {
    pending.add(change);
    pendingBytes += ChangeCodec.maxBytes(change);
    accepted++;
    timing.changeArrived();
    if (work == Work.FOREGROUND) {
      lastForeground = accepted;
      if (pendingBytes >= 5L * settings.maxPendingBytes() / 8) {
        device.reportFull(); // Hedges and background work must go before the first refusal.
      }
    } else {
      backgroundWork = work;
    }
    if (change instanceof Change.Remove) {
      lastRemoval = accepted;
    }
    schedule();
  }

  public void whenDurable(Runnable task) {
    if (durable == accepted && waiters.isEmpty()) {
      task.run();
    } else {
      waiters.add(new Waiter(accepted, task));
    }
  }

  /** Commits the changes made so far without waiting for others to join them. */
  public void hurry() {
    lastHurried = accepted;
    reschedule();
  }

  public void commitSoon() {
    if (timing.keepShort()) {
      reschedule();
    }
  }

  private void reschedule() {
    if (turn != null) {
      turn.cancel();
      turn = null;
      busy = false;
      schedule();
    }
  }

  /** It waits for no later change, for which only the task may make room. */
  public void whenRemovalsDurable(Runnable task) {
    if (durable >= lastRemoval) {
      task.run();
    } else {
      removalWaiters.add(new Waiter(lastRemoval, task));
    }
  }

  /** Background work backs off first, so that it never takes the room of a client's write. */
  public boolean isBackedUp(Work work) {
    return pendingBytes >= settings.maxPendingBytes() / (work == Work.FOREGROUND ? 1 : 2);
  }

  /**
   * Whether even a write that was admitted must be dropped, which leaves its outcome unknown. Many
   * are admitted before the first of them arrives, so there is room well past {@link #isBackedUp}.
   */
  public boolean isOverrun() {
    return pendingBytes >= 4L * settings.maxPendingBytes();
  }

  public long pendingBytes() {
    return pendingBytes;
  }

  public long loggedBytes() {
    return loggedBytes;
  }

  /** The end of the durable log. */
  public Checkpoint checkpoint(long sequence) {
    return new Checkpoint(segmentNumber, sector, batchNumber, sequence);
  }

  /** Whether a checkpoint now would let go of a segment. */
  public boolean isPast(Segment segment) {
    return segment.number < segmentNumber;
  }

  /** Moves on from a segment that has become suspect, or too large for what the store holds. */
  public void tick() {
    if (!busy && (active == null || supply.isUnfit(active))) {
      leaveSegment();
      busy = true;
      write();
    }
  }

  /** Commits and probes that have succeeded. */
  public long finishedWrites() {
    return finishedWrites;
  }

  /**
   * If nothing was committed since the last call, does what a commit would, but with blank sectors.
   * That needs no free space and leaves nothing to replay.
   *
   * @return whether a write is now owed
   */
  public boolean probeWriting() {
    probeDue = device.counters.commits == commitsAtProbe;
    commitsAtProbe = device.counters.commits;
    boolean owed = probeDue || busy;
    if (probeDue && !busy) {
      busy = true;
      write();
    }
    return owed;
  }

  /** Reads where the next batch will go, so that one bad sector is soon overwritten or passed. */
  public void probeReading(Consumer<Boolean> readable) {
    Segment segment = active;
    if (segment == null || sector == segment.sectors) {
      readable.accept(true);
      return;
    }
    segment.pins++;
    Objects.requireNonNull(segment.file)
        .read(
            sector * Sectors.PAYLOAD,
            1,
            Pace.atOnce(Work.SCRUB),
            span -> {
              segment.pins--;
              readable.accept(span.worst() != Sectors.Verdict.UNREADABLE);
            });
  }

  private void schedule() {
    if (busy || pending.isEmpty()) {
      return;
    }
    busy = true;
    long waitNanos = lastHurried > durable ? 0 : timing.waitNanos();
    if (waitNanos <= 0 || pendingBytes >= settings.sliceBytes()) {
      device.soon(this::write);
    } else {
      turn = device.after(waitNanos, this::write);
    }
  }

  private void write() {
    turn = null;
    int firstBytes = leastBytesOfABatch();
    Segment segment = segmentWithRoom(Batch.sectorsFor(device, Batch.HEADER_BYTES + firstBytes));
    if (segment == null) {
      return;
    }
    if (pending.isEmpty()) {
      busy = probeDue;
      if (probeDue) {
        writeBlanks(segment);
      }
      return;
    }
    int room = Math.min(maxBatchBytes, (segment.sectors - sector) * Sectors.PAYLOAD);
    int count =
        encoder.encode(pending, Math.max(room, Batch.HEADER_BYTES + firstBytes), newestSequence);
    int sectors = Batch.sectorsFor(device, encoder.payload.length());
    encoder.setHeader(new Batch(segment.stamp, batchNumber, encoder.payload.length(), sectors));
    timing.commitStarted();
    int end = sector + sectors;
    ByteBuffer mark = CommitMark.encode(catalog.label(), segment, end);
    Work work = lastForeground > durable ? Work.FOREGROUND : backgroundWork;
    new MarkedWrite(Objects.requireNonNull(segment.file), encoder.payload, mark, Label.STAMP, work)
        .start(sector, end, () -> committed(count, sectors), _ -> abandon(segment));
  }

  private int leastBytesOfABatch() {
    int bytes = 0;
    for (Change change : pending) {
      bytes += ChangeCodec.maxBytes(change);
      if (!change.joined()) {
        break;
      }
    }
    return bytes;
  }

  private void writeBlanks(Segment segment) {
    probeDue = false;
    new SectorFile(device, Objects.requireNonNull(segment.file).file(), 0)
        .fill(
            sector,
            sector + device.sectorsFor(1),
            Pace.atOnce(Work.SCRUB),
            () -> {
              finishedWrites++;
              busy = false;
              schedule();
            },
            _ -> abandon(segment));
  }

  private void abandon(Segment segment) {
    segment.markSuspect();
    leaveSegment();
    write();
  }

  private @Nullable Segment segmentWithRoom(int sectors) {
    if (active == null || sector + sectors > active.sectors) {
      leaveSegment();
      active = supply.takeHot((Label.SECTORS + sectors) * Sectors.BYTES, this::write);
      if (active != null) {
        segmentNumber = active.number;
      }
    }
    return active;
  }

  private void leaveSegment() {
    if (active != null) {
      active.open = false;
      active = null;
      segmentNumber++;
      sector = Label.SECTORS;
    }
  }

  private void committed(int count, int sectors) {
    // Before anyone hears of the changes, so that no acknowledged write lies past the mark.
    batchNumber++;
    raiseHighWater();
    long start = Location.of(segmentNumber, sector * Sectors.PAYLOAD);
    for (int i = 0; i < count; i++) {
      if (i % Lookups.MAX == 0) {
        prefetch.accept(pending.iterator(), Math.min(count - i, Lookups.MAX));
      }
      Change change = pending.removeFirst();
      pendingBytes -= ChangeCodec.maxBytes(change);
      if (encoder.endOf(i) != BatchEncoder.LEFT_OUT) {
        onDurable.accept(change, start + encoder.endOf(i));
      }
    }
    encoder.payload.clear();
    durable += count;
    sector += sectors;
    loggedBytes += (long) sectors * Sectors.BYTES;
    space.logged(sectors * Sectors.BYTES);
    device.counters.commits++;
    finishedWrites++;
    probeDue = false;
    busy = false;
    schedule();
    wake(waiters);
    wake(removalWaiters);
  }

  private void wake(ArrayDeque<Waiter> line) {
    while (!line.isEmpty() && line.getFirst().changes <= durable && !device.isClosed()) {
      line.removeFirst().task.run();
    }
  }
}
