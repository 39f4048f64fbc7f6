package io.steadytail.engine.format;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Sectors.Verdict;
import io.steadytail.engine.io.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the manifest in two files, overwritten one after the other.
 *
 * <p>Nothing relies on a change until both hold it. So either copy will do at opening, losing one
 * costs nothing, and saving needs no free space.
 *
 * <p>A save writes only the blocks that changed. One checksum covers them all, so a copy that got
 * only some is not sound. A copy that may not hold the last save is written whole.
 *
 * <p>Invariant: a copy is changed only while the other is sound on the disk itself.
 */
public final class ManifestFiles {
  public static final List<String> NAMES = List.of("manifest-a", "manifest-b");

  /** A file is lengthened before it has to be, since by then the disk may be full. */
  private static final int SLACK_SECTORS = 8;

  /** How many rows of runs or segments fit in half of that. */
  private static final int ROWS_PER_SLACK = 64;

  /** So many unchanged blocks are written too, in turn, so that damage to one doesn't last. */
  private static final int REFRESHED_BLOCKS = 4;

  private static final Pace PACE = Pace.atOnce(Work.COMPACTION);

  private final Device device;
  private final LongFunction<Manifest> contents;
  private List<Runnable> waiting = new ArrayList<>();
  private @Nullable Manifest loaded;

  /** The loaded copy's bytes, until the first save. */
  private @Nullable ByteBuffer loadedBytes;

  private int soundCopies;
  private final ManifestImage image;
  private final int blockSectors;

  /** The length of each copy after its last save. */
  private final long[] copyBytes = new long[NAMES.size()];

  private boolean savesWhole = true;
  private int nextRefreshed;
  private int slackSectors = SLACK_SECTORS;
  private int firstCopy;
  private long generation;
  private boolean saving;
  private boolean failing;

  /**
   * @param contents describes the store under a generation number. Its segments are ignored
   */
  public ManifestFiles(Device device, LongFunction<Manifest> contents) {
    this.device = device;
    this.contents = contents;
    blockSectors = device.sectorsFor(1);
    image = new ManifestImage(blockSectors * Sectors.PAYLOAD);
  }

  public static boolean isCopy(String name) {
    return NAMES.contains(name);
  }

  public long sizeBytes() {
    return copyBytes[0] + copyBytes[1];
  }

  /** Whether the save that is under way has met an error. */
  public boolean isFailing() {
    return failing;
  }

  /** Says how many more files may have to be listed on a full disk. */
  public void keepRoomForRows(int rows) {
    slackSectors = SLACK_SECTORS * (1 + rows / ROWS_PER_SLACK);
  }

  /** Completes with the newer sound copy, or null if there is none. */
  public void load(
      List<String> present, Consumer<@Nullable Manifest> done, Consumer<IOException> failed) {
    Runnable decide = () -> done.accept(loaded);
    loadCopy(0, present, () -> loadCopy(1, present, decide, failed), failed);
  }

  /** Runs a task once the store's present shape is durable. Errors only delay it. */
  public void save(Runnable done) {
    waiting.add(done);
    if (!saving) {
      saving = true;
      device.soon(() -> secureLoadedCopy(this::saveBoth));
    }
  }

  /** The same, but it trusts nothing that the files hold. */
  public void saveWhole(Runnable done) {
    savesWhole = true;
    save(done);
  }

  /** Adds a segment to the next save, or replaces its row. */
  public void list(SegmentInfo segment) {
    image.edit(segment.number(), segment);
  }

  public void unlist(int segmentNumber) {
    image.edit(segmentNumber, null);
  }

  private void loadCopy(
      int copy, List<String> present, Runnable next, Consumer<IOException> failed) {
    if (!present.contains(NAMES.get(copy))) {
      next.run();
      return;
    }
    device.open(
        NAMES.get(copy),
        file -> {
          // The other copy is about to be overwritten, so this one must not be in memory only.
          Runnable read = () -> read(copy, file, next);
          file.sync(Work.FOREGROUND, device.then(_ -> read.run(), _ -> read.run()));
        },
        failed);
  }

  private void read(int copy, DiskFile file, Runnable next) {
    int sectors = (int) (Math.min(file.sizeBytes(), Manifest.MAX_BYTES) / Sectors.BYTES);
    new SectorFile(device, file, Label.STAMP)
        .read(
            0,
            sectors * Sectors.PAYLOAD,
            Pace.atOnce(Work.FOREGROUND),
            span -> {
              device.close(file);
              consider(copy, span);
              next.run();
            });
  }

  private void consider(int copy, Span span) {
    int intact = 0;
    while (intact < span.endSector() && span.verdict(intact) == Verdict.INTACT) {
      intact++;
    }
    try {
      Manifest manifest = Manifest.decode(span.view(0, intact * Sectors.PAYLOAD));
      soundCopies++;
      if (loaded == null || manifest.generation() > generation) {
        loaded = manifest;
        loadedBytes = span.view(0, intact * Sectors.PAYLOAD);
        generation = manifest.generation();
        firstCopy = 1 - copy; // The copy that we rely on is overwritten last.
      }
    } catch (MalformedException _) {
      // The other copy will do.
    }
  }

  /**
   * After a failed sync, a copy can be sound in the page cache and torn on the disk. Only writing
   * it again mends that, and the same bytes tear nothing. A torn copy shows that the other was
   * durable.
   */
  private void secureLoadedCopy(Runnable then) {
    ByteBuffer bytes = loadedBytes;
    loadedBytes = null;
    if (bytes == null || soundCopies < NAMES.size()) {
      then.run();
    } else {
      writeAgain(NAMES.get(1 - firstCopy), bytes, then);
    }
  }

  private void writeAgain(String name, ByteBuffer bytes, Runnable then) {
    Consumer<IOException> again =
        _ -> {
          failing = true;
          device.retry(() -> writeAgain(name, bytes, then));
        };
    device.open(
        name,
        file -> {
          Runnable written =
              () -> {
                device.close(file);
                then.run();
              };
          new SectorFile(device, file, Label.STAMP)
              .write(0, bytes, true, PACE, written, again.andThen(_ -> device.close(file)));
        },
        again);
  }

  private void saveBoth() {
    List<Runnable> served = waiting;
    waiting = new ArrayList<>();
    BitSet blocks = image.update(contents.apply(++generation));
    int from = savesWhole || nextRefreshed >= image.blocks() ? 0 : nextRefreshed;
    nextRefreshed = savesWhole ? image.blocks() : Math.min(from + REFRESHED_BLOCKS, image.blocks());
    blocks.set(from, nextRefreshed);
    savesWhole = false;
    Runnable finish =
        () -> {
          failing = false;
          saving = !waiting.isEmpty();
          if (saving) {
            device.soon(this::saveBoth);
          }
          for (Runnable task : served) {
            if (!device.isClosed()) {
              task.run();
            }
          }
        };
    saveCopy(firstCopy, blocks, false, () -> saveCopy(1 - firstCopy, blocks, false, finish));
  }

  /** Opening by name each time brings back a copy that has gone missing. */
  private void saveCopy(int copy, BitSet changed, boolean isRetry, Runnable done) {
    Consumer<IOException> again =
        _ -> {
          failing = true;
          device.retry(() -> saveCopy(copy, changed, true, done));
        };
    device.open(
        NAMES.get(copy),
        file -> {
          boolean nameMayBeUnsynced = isRetry || file.sizeBytes() == 0;
          Runnable written =
              () -> {
                copyBytes[copy] = file.sizeBytes();
                device.close(file);
                if (nameMayBeUnsynced) {
                  device.disk.syncFolder(device.then(_ -> done.run(), again));
                } else {
                  done.run();
                }
              };
          int needed = image.blocks() * blockSectors;
          boolean isTight = file.sizeBytes() < (long) (needed + slackSectors / 2) * Sectors.BYTES;
          int end = needed + (isTight && !isRetry ? slackSectors : 0);
          // After a failed sync, nothing is known of what any earlier write left.
          boolean whole = isRetry || file.sizeBytes() != copyBytes[copy];
          var blocks = (BitSet) changed.clone();
          blocks.set(whole ? 0 : image.blocks(), end / blockSectors);
          var into = new SectorFile(device, file, Label.STAMP);
          write(into, blocks, written, again.andThen(_ -> device.close(file)));
        },
        again);
  }

  /** Writes each stretch of the blocks, and syncs with the last. */
  private void write(SectorFile file, BitSet blocks, Runnable done, Consumer<IOException> failed) {
    int from = blocks.nextSetBit(0);
    int to = blocks.nextClearBit(from);
    blocks.clear(from, to);
    boolean last = blocks.isEmpty();
    Runnable next = last ? done : () -> write(file, blocks, done, failed);
    file.write(
        from * blockSectors, to * blockSectors, image.slice(from, to), last, PACE, next, failed);
  }
}
