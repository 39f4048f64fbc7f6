package io.steadytail.engine.runs;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Manifest.Checkpoint;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.SegmentSupply;
import io.steadytail.engine.log.Space;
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
 */
public final class Runs {
  private static final int MAX_RUNS = 256;
  private static final int MAX_EDITS = 65_536;
  private static final double MAX_SIZE_OVER_IMAGE = 1.5;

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

  /** The newest run's, unless a merge covers it. */
  private @Nullable Interval newest;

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
    newest = count < 2 ? null : new Interval(catalog.runs.get(count - 2).sequence(), edits);
    flushedStates = memtable.copyOfStates();
  }

  public void replayed(long bytes) {
    flushedLogBytes = -bytes;
  }

  public long tailBytes() {
    return log.loggedBytes() - flushedLogBytes;
  }

  public long sizeBytes() {
    long bytes = 0;
    for (Run run : catalog.runs) {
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
    return Math.max(sizeBytes() / limit, (double) catalog.runs.size() / MAX_RUNS);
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
    flushing = true;
    Checkpoint next = log.checkpoint(memtable.sequence());
    long logBytes = log.loggedBytes();
    var fresh = new Interval(catalog.checkpoint.sequence(), memtable.takeEdits());
    // On a full disk a run takes a whole blank file, so it replaces the last while that has room.
    Interval last =
        space.isFull()
                && catalog.runs.size() > 1
                && catalog.runs.getLast().sizeBytes() < space.segmentBytes() / 2
            ? newest
            : null;
    Interval interval = last == null ? fresh : last.then(fresh);
    Run replaced = last == null ? null : catalog.runs.getLast();
    replacing = replaced != null;
    var states = memtable.copyOfStates();
    write(
        () -> new RunContents(index, interval.edits, interval.afterSequence, next.sequence()),
        device.pressing(),
        0,
        run -> {
          device.counters.flushedBytes += run.sizeBytes();
          catalog.runs.remove(replaced);
          catalog.runs.add(run);
          replacing = false;
          newest = interval;
          catalog.checkpoint = next;
          flushedStates = states;
          flushedLogBytes = logBytes;
          catalog.save(
              () -> {
                flushing = false;
                if (replaced != null) {
                  release(replaced);
                }
                done.run();
              });
        });
  }

  public void mergeIfDue() {
    boolean due = hasDamaged() || (catalog.runs.size() > 1 && mergePressure() >= 1);
    if (merging || replacing || !due || catalog.runs.isEmpty()) {
      return;
    }
    merging = true;
    replaceAll(device.paced(Work.COMPACTION), () -> merging = false);
  }

  /** Makes what recovery could read the whole of the store, so that no later one reads more. */
  public void startOver(Runnable done) {
    catalog.checkpoint = log.checkpoint(memtable.sequence());
    loaded();
    flushedLogBytes = 0;
    replaceAll(Pace.atOnce(Work.FOREGROUND), done);
  }

  private void replaceAll(Pace pace, Runnable done) {
    List<Run> replaced = List.copyOf(catalog.runs);
    newest = null;
    Map<Integer, byte[]> states = flushedStates;
    long sequence = catalog.checkpoint.sequence();
    write(
        () -> RunContents.image(index, states, sequence),
        pace,
        (long) (MAX_SIZE_OVER_IMAGE * space.imageBytes()),
        run -> {
          device.counters.mergedBytes += run.sizeBytes();
          catalog.runs.subList(0, replaced.size()).clear();
          catalog.runs.addFirst(run);
          catalog.save(
              () -> {
                replaced.forEach(this::release);
                done.run();
              });
        });
  }

  /** The saved manifest must no longer list it. */
  private void release(Run run) {
    damaged.remove(run);
    supply.release(run.name());
  }

  /**
   * Tries until it succeeds. A run shows removals early, so it counts only once they are durable.
   *
   * @param fileBytes the least size of a blank file that is worth borrowing for it
   */
  private void write(
      Supplier<RunContents> contents, Pace pace, long fileBytes, Consumer<Run> done) {
    int blockSectors = Math.max(4096, settings.sliceBytes() / 2) / Sectors.BYTES;
    var writer =
        new RunWriter(
            device,
            catalog,
            blockSectors,
            contents.get(),
            pace,
            run -> {
              if (run == null) {
                device.after(
                    settings.tickNanos() / 2, () -> write(contents, pace, fileBytes, done));
              } else {
                log.whenRemovalsDurable(() -> done.accept(run));
              }
            });
    supply.lendIfFull(writer.fileName(), fileBytes, writer::start);
  }
}
