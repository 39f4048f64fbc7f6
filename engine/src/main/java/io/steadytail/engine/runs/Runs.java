package io.steadytail.engine.runs;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.Checkpoint;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.SegmentSupply;
import io.steadytail.engine.log.Space;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Flushes the memtable to a new run, and merges all runs into one.
 *
 * <p>Only a restart reads runs, so their number never slows a lookup. A merge reads none either:
 * the index already is their merged form. Flushes go on while a merge is held back.
 *
 * <p>Either may write several runs in a row, with one sequence number, so that on a full disk it
 * can use whatever blank files there are.
 */
public final class Runs {
  private static final int MAX_RUNS = 256;
  private static final int MAX_EDITS = 65_536;
  private static final double MAX_SIZE_OVER_IMAGE = 1.5;

  /** A larger file could not become a blank one. */
  private static final int MAX_FILE_BYTES = Manifest.MAX_SEGMENT_BYTES;

  /** What a run was made from: edits, and the entries past a sequence number. */
  private record Interval(long afterSequence, Edits edits) {
    Interval then(Interval next) {
      edits.addAll(next.edits);
      return this;
    }
  }

  private final Device device;
  private final EngineSettings settings;
  private final Catalog catalog;
  private final Index index;
  private final Memtable memtable;
  private final LogWriter log;
  private final SegmentSupply supply;
  private final Space space;
  private Map<Integer, byte[]> flushedStates = Map.of();

  /** The newest run's, unless a merge covers it or it is one of several. */
  private @Nullable Interval newest;

  private long failedWrites;
  private int imageRuns = 1;
  private long flushedLogBytes;
  private boolean flushing;
  private boolean replacing;
  private boolean merging;
  private final Set<Run> damaged = new HashSet<>();

  public Runs(
      Device device,
      EngineSettings settings,
      Catalog catalog,
      Index index,
      Memtable memtable,
      LogWriter log,
      SegmentSupply supply,
      Space space) {
    this.device = device;
    this.settings = settings;
    this.catalog = catalog;
    this.index = index;
    this.memtable = memtable;
    this.log = log;
    this.supply = supply;
    this.space = space;
  }

  /** Memory now holds exactly what the runs do. */
  public void loaded() {
    var edits = memtable.takeEdits();
    int count = catalog.runs.size();
    long before = count < 2 ? 0 : catalog.runs.get(count - 2).sequence();
    boolean standsAlone = count >= 2 && before < catalog.runs.getLast().sequence();
    newest = standsAlone ? new Interval(before, edits) : null;
    flushedStates = memtable.copyOfStates();
  }

  public void replayed(long bytes) {
    flushedLogBytes = -bytes;
  }

  public long tailBytes() {
    return log.loggedBytes() - flushedLogBytes;
  }

  public long sizeBytes() {
    return sizeOf(catalog.runs);
  }

  private static long sizeOf(List<Run> runs) {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.sizeBytes();
    }
    return bytes;
  }

  public boolean isFlushDue() {
    long share = Math.max(index.tally.liveBytes() / 8, 2L * space.segmentBytes());
    return tailBytes() >= Math.min(settings.maxTailBytes(), share)
        || memtable.editCount() >= MAX_EDITS
        || (space.isFull() && log.checkpoint(0).segment() > catalog.checkpoint.segment());
  }

  /** The size of the runs over that at which they are merged. */
  public double mergePressure() {
    double limit =
        MAX_SIZE_OVER_IMAGE * space.imageBytes() + settings.minSegmentBytes() + spareBytes();
    return Math.max(sizeBytes() / limit, (catalog.runs.size() - imageRuns + 1.0) / MAX_RUNS);
  }

  /**
   * Beside large values runs are small, and letting them grow saves most merges. This much adds
   * little to the disk's use, and well under a second to a restart.
   */
  private long spareBytes() {
    return space.isNearlyFull()
        ? 0
        : Math.min(index.tally.liveBytes() / 32, 2 * settings.maxTailBytes());
  }

  /** Memory has all that the runs held, so a merge heals them. */
  public void foundDamaged(Run run) {
    if (catalog.runs.contains(run)) {
      damaged.add(run);
    }
  }

  /** Whether a start would meet a damaged run. */
  public boolean hasDamaged() {
    return !damaged.isEmpty();
  }

  public void flush(Runnable done) {
    if (flushing) {
      return;
    }
    // On a tight disk a run takes a whole blank file, so it replaces the last while that has room.
    boolean replaces =
        space.isTight()
            && newest != null
            && catalog.runs.getLast().sizeBytes() < space.segmentBytes() / 2;
    long mostBytes = tailBytes() + (replaces ? catalog.runs.getLast().sizeBytes() : 0);
    boolean isShort = space.isTight() && !supply.canSpare(mostBytes);
    if (isShort && merging) {
      return; // The merge needs the blank files, and will free more.
    }
    if (isShort && supply.holdsImage()) {
      flushImage(done);
    } else {
      flushChanges(replaces, done);
    }
  }

  private void flushChanges(boolean replacesLast, Runnable done) {
    var fresh = new Interval(catalog.checkpoint.sequence(), memtable.takeEdits());
    Interval last = replacesLast ? newest : null;
    Interval interval = last == null ? fresh : last.then(fresh);
    long sequence = memtable.sequence();
    flush(
        () -> new RunContents(index, interval.edits, interval.afterSequence, sequence),
        last == null ? List.of() : List.of(catalog.runs.getLast()),
        0,
        runs -> newest = runs.size() == 1 ? interval : null,
        done);
  }

  /** A flush and a merge in one, which needs room for the image alone. */
  private void flushImage(Runnable done) {
    memtable.takeEdits();
    newest = null;
    var states = memtable.copyOfStates();
    long sequence = memtable.sequence();
    flush(
        () -> RunContents.image(index, states, sequence),
        List.copyOf(catalog.runs),
        space.imageFileBytes(),
        runs -> imageRuns = runs.size(),
        countingImage(done));
  }

  private void flush(
      Supplier<RunContents> contents,
      List<Run> replaced,
      long expectedBytes,
      Consumer<List<Run>> listed,
      Runnable done) {
    flushing = true;
    replacing = !replaced.isEmpty();
    Checkpoint next = log.checkpoint(memtable.sequence());
    long logBytes = log.loggedBytes();
    var states = memtable.copyOfStates();
    write(
        contents,
        device.pressing(),
        expectedBytes,
        runs -> {
          device.counters.flushedBytes += sizeOf(runs);
          catalog.runs.removeAll(replaced);
          catalog.runs.addAll(runs);
          replacing = false;
          listed.accept(runs);
          catalog.checkpoint = next;
          flushedStates = states;
          flushedLogBytes = logBytes;
          catalog.save(
              () -> {
                flushing = false;
                replaced.forEach(this::release);
                done.run();
              });
        });
  }

  public void mergeIfDue() {
    boolean due = hasDamaged() || (catalog.runs.size() > imageRuns && mergePressure() >= 1);
    // On a tight disk, a flush that is under way may yet take the files that were counted on.
    boolean fits = !(flushing && space.isTight()) && due && supply.holdsImage();
    if (merging || replacing || !fits || catalog.runs.isEmpty()) {
      return;
    }
    merging = true;
    replaceAll(
        space.isFull() ? device.pressing() : device.paced(Work.COMPACTION), () -> merging = false);
  }

  /** Makes what recovery could read the whole of the store, so that no later one reads more. */
  public void startOver(Runnable done) {
    catalog.checkpoint = log.checkpoint(memtable.sequence());
    loaded();
    flushedLogBytes = 0;
    replaceAll(Pace.atOnce(Work.FOREGROUND), done);
  }

  /** How many runs in a row could not be written. Each is tried until it is. */
  public long failedWrites() {
    return failedWrites;
  }

  private void replaceAll(Pace pace, Runnable done) {
    List<Run> replaced = List.copyOf(catalog.runs);
    Runnable end = countingImage(done);
    newest = null;
    Map<Integer, byte[]> states = flushedStates;
    long sequence = catalog.checkpoint.sequence();
    write(
        () -> RunContents.image(index, states, sequence),
        pace,
        space.imageFileBytes(),
        runs -> {
          device.counters.mergedBytes += sizeOf(runs);
          catalog.runs.subList(0, replaced.size()).clear();
          catalog.runs.addAll(0, runs);
          imageRuns = runs.size();
          catalog.save(
              () -> {
                replaced.forEach(this::release);
                end.run();
              });
        });
  }

  private Runnable countingImage(Runnable done) {
    supply.countImage(1);
    return () -> {
      supply.countImage(-1);
      done.run();
    };
  }

  /** The saved manifest must no longer list it. */
  private void release(Run run) {
    damaged.remove(run);
    supply.release(run.name());
  }

  /**
   * Tries until it succeeds. A run shows removals early, so it counts only once they are durable.
   *
   * @param expectedBytes chooses among the blank files
   */
  private void write(
      Supplier<RunContents> contents, Pace pace, long expectedBytes, Consumer<List<Run>> done) {
    supply.countRun(1);
    var written = new ArrayList<Run>();
    writeRest(
        contents.get(),
        pace,
        expectedBytes,
        written,
        whole -> {
          supply.countRun(-1);
          failedWrites = whole ? 0 : failedWrites + 1;
          if (whole) {
            log.whenRemovalsDurable(() -> done.accept(written));
          } else {
            written.forEach(this::release);
            device.after(
                settings.tickNanos() / 2, () -> write(contents, pace, expectedBytes, done));
          }
        });
  }

  private void writeRest(
      RunContents contents,
      Pace pace,
      long expectedBytes,
      List<Run> written,
      Consumer<Boolean> done) {
    int blockSectors = Math.max(4096, settings.sliceBytes() / 2) / Sectors.BYTES;
    var writer =
        new RunWriter(
            device,
            catalog,
            blockSectors,
            contents,
            pace,
            run -> {
              if (run != null) {
                written.add(run);
              }
              if (run == null || contents.isDone()) {
                done.accept(run != null);
              } else {
                writeRest(contents, pace, expectedBytes - run.sizeBytes(), written, done);
              }
            });
    supply.lendIfTight(
        writer.fileName(),
        Math.max(0, expectedBytes),
        lentBytes -> writer.start(lentBytes == 0 ? MAX_FILE_BYTES : lentBytes));
  }
}
