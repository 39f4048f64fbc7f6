package io.steadytail.engine;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.format.ManifestFiles;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.log.HighWater;
import io.steadytail.engine.log.LogReplay;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.runs.RunLoader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a folder: checks whose its files are, loads the runs, replays the log, and records the new
 * opening. Nothing is changed until all of it has been read, or deleted before the last step.
 *
 * <p>Damage costs only what it hit: every intact item and state is kept (R11).
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final Pattern DATA_FILE = Pattern.compile("(?:log|run)-([0-9]{1,10})");

  /** A dense store has tens of thousands of files. */
  private static final int OPENED_AT_ONCE = 16;

  private record Found(DiskFile file, @Nullable Label label) {}

  private final Map<String, Found> unclaimed = new TreeMap<>();
  private final Set<Label> labels = new HashSet<>();
  private final Set<Label> sharedLabels = new HashSet<>();
  private final Parts parts;
  private final Device device;
  private final Catalog catalog;
  private final HighWater highWater;
  private final Runnable done;
  private final Consumer<IOException> failed;
  private int endedLines;
  private @Nullable String damagedFile;

  Recovery(Parts parts, HighWater highWater, Runnable done, Consumer<IOException> failed) {
    this.parts = parts;
    this.highWater = highWater;
    this.done = done;
    this.failed = failed;
    device = parts.device;
    catalog = parts.catalog;
  }

  void start() {
    device.insistOnReads(failed);
    device.disk.list(device.then(names -> checkLabels(new ArrayDeque<>(names), names), failed));
  }

  private void checkLabels(ArrayDeque<String> left, List<String> names) {
    left.removeIf(name -> !ManifestFiles.isCopy(name) && !DATA_FILE.matcher(name).matches());
    Runnable endLine =
        () -> {
          if (++endedLines == OPENED_AT_ONCE) {
            catalog.files.load(names, this::claimFiles, failed);
          }
        };
    for (int line = 0; line < OPENED_AT_ONCE; line++) {
      checkNextLabel(left, endLine);
    }
  }

  private void checkNextLabel(ArrayDeque<String> left, Runnable then) {
    String name = left.poll();
    if (name == null) {
      then.run();
      return;
    }
    device.open(
        name,
        file ->
            Label.read(
                device,
                file,
                label -> {
                  IOException refusal =
                      label == null ? null : label.refusal(name, catalog.label().clusterId());
                  if (refusal != null) {
                    failed.accept(refusal);
                    return;
                  }
                  if (ManifestFiles.isCopy(name)) {
                    device.close(file);
                  } else {
                    unclaimed.put(name, new Found(file, label));
                  }
                  checkNextLabel(left, then);
                }),
        failed);
  }

  private void claimFiles(@Nullable Manifest manifest) {
    if (manifest == null) {
      catalog.create(device.loop.random().nextLong());
      damagedFile = unclaimed.isEmpty() ? null : "the manifest";
    } else {
      catalog.restore(manifest);
      parts.index.beginLoading(manifest.keysPerPartition());
    }
    for (String name : unclaimed.keySet()) {
      Matcher matcher = DATA_FILE.matcher(name);
      if (matcher.matches()) {
        catalog.skipNumber((int) Math.min(Long.parseLong(matcher.group(1)), 1 << 30));
      }
    }
    unclaimed.values().forEach(this::countLabel);
    if (manifest != null) {
      manifest.segments().forEach(this::claimSegment);
    }
    unclaimed.values().forEach(found -> device.close(found.file));
    catalog.runs.forEach(run -> unclaimed.remove(run.name()));
    var loader = new RunLoader(device, parts.memtable, catalog.runs);
    int format = manifest == null ? Label.FORMAT : manifest.label().format();
    loader.run(() -> replayLog(format, loader.damagedFile()), failed);
  }

  private void countLabel(Found found) {
    if (found.label != null && !labels.add(found.label)) {
      sharedLabels.add(found.label);
    }
  }

  private void claimSegment(SegmentInfo info) {
    String name = SegmentInfo.name(info.fileId());
    Found found = unclaimed.get(name);
    Label expected = catalog.label().forFile(info.fileId());
    if (found != null && found.label != null && !found.label.upgraded().equals(expected)) {
      // Its sectors would pass for stale ones, and so for an unused segment.
      found = null;
    } else {
      unclaimed.remove(name);
    }
    var file = found == null ? null : new SectorFile(device, found.file, info.stamp());
    var segment = new Segment(info, file);
    if (found != null && !info.hot()) {
      // One that was still growing is short. Being suspect, it is emptied and never recycled.
      segment.cutTo(found.file.sizeBytes());
    }
    if (found == null
        || found.label == null
        || found.file.sizeBytes() < (long) info.sectors() * Sectors.BYTES) {
      segment.markSuspect();
    }
    parts.segments.add(segment);
  }

  private void replayLog(int format, @Nullable String damagedRun) {
    noteDamage(damagedRun);
    parts.memtable.advanceTo(catalog.checkpoint.sequence());
    parts.runs.loaded();
    var replay =
        new LogReplay(device, parts.segments, catalog.checkpoint, format, this::applyFromLog);
    replay.run(
        () -> {
          noteDamage(replay.damagedFile());
          resumeLog(replay.nextBatch());
          parts.runs.replayed(replay.replayedBytes());
          parts.space.measure(this::recordOpening);
        });
  }

  private void resumeLog(long nextBatch) {
    long reached = highWater.nextBatchOf(catalog.label().storeId());
    if (nextBatch < reached && damagedFile == null) {
      LOG.warn(
          "The log lacks its last {} commits. Older files were put back, or the disk lost synced"
              + " writes",
          reached - nextBatch);
      noteDamage("the end of the log");
    }
    // Damage starts the log over. Its numbers go on, so that one loss counts only once.
    parts.log.resume(Math.max(nextBatch, reached));
  }

  private boolean applyFromLog(Change change) {
    boolean tooOld =
        change instanceof Change.Indexed entry && entry.sequence() <= parts.memtable.sequence();
    return !tooOld && parts.memtable.apply(change);
  }

  private void recordOpening() {
    parts.index.endLoading();
    if (damagedFile != null) {
      LOG.warn("Keys are lost: {} is damaged or missing. Peers will restore them.", damagedFile);
      catalog.lostKeys = true;
      catalog.voidOpenings();
      removeEntriesWithoutSegment();
      new IncompleteValues(parts).drop();
    }
    catalog.beginOpening(device.loop.random().nextLong() | 1, parts.memtable.sequence());
    if (damagedFile == null) {
      catalog.save(this::finish);
    } else {
      // On a full disk, only the files that were the reserve have room for the image.
      List<String> reserve = parts.space.isNearlyFull() ? takeLeftovers() : List.of();
      parts.supply.adoptAll(reserve, () -> parts.runs.startOver(this::finish));
    }
  }

  /** Whatever replaced or moved these values was lost, and their segments were since recycled. */
  private void removeEntriesWithoutSegment() {
    Index index = parts.index;
    for (int p = index.nextPartition(0); p != Index.NONE; p = index.nextPartition(p + 1)) {
      var keys = new ArrayList<byte[]>();
      index.walk(p, 0, ref -> hasSegment(ref) || keys.add(index.entries.key(ref)));
      for (byte[] key : keys) {
        index.remove(p, key, Long.MAX_VALUE);
      }
    }
  }

  private boolean hasSegment(int ref) {
    return parts.index.entries.valueBytes(ref) == Entry.TOMBSTONE
        || parts.segments.get(Location.segment(parts.index.entries.location(ref))) != null;
  }

  private void noteDamage(@Nullable String file) {
    damagedFile = damagedFile == null ? file : damagedFile;
  }

  private boolean isAnotherStores(Found found) {
    return found.label != null && found.label.storeId() != catalog.label().storeId();
  }

  private void finish() {
    device.insistOnReads(null);
    parts.log.keep(highWater);
    parts.supply.start(takeLeftovers());
    done.run();
  }

  /** The files that the manifest doesn't list, and that may be used again. */
  private List<String> takeLeftovers() {
    // Without its manifest, nothing says that another store's file is not needed (R11).
    int unlisted = unclaimed.size();
    unclaimed.values().removeIf(this::isAnotherStores);
    if (unclaimed.size() < unlisted) {
      LOG.warn(
          "{} data files belong to a store whose manifest is lost. They are left unused.",
          unlisted - unclaimed.size());
    }
    var leftovers = new ArrayList<String>();
    unclaimed.forEach(
        (name, found) -> {
          // Without a journal, a rename that was cut off can leave one file under two names.
          if (found.label != null && sharedLabels.contains(found.label)) {
            device.delete(name);
          } else {
            leftovers.add(name);
          }
        });
    unclaimed.clear();
    return leftovers;
  }
}
