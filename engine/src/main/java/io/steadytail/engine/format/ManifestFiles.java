package io.steadytail.engine.format;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Sectors.Verdict;
import io.steadytail.engine.io.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the manifest in two files, overwritten one after the other.
 *
 * <p>Nothing relies on a change until both hold it. So either copy will do at opening, losing one
 * costs nothing, and saving needs no free space.
 */
public final class ManifestFiles {
  public static final List<String> NAMES = List.of("manifest-a", "manifest-b");

  /** A file is lengthened before it has to be, since by then the disk may be full. */
  private static final int SLACK_SECTORS = 8;

  /** How many rows of runs or segments fit in half of that. */
  private static final int ROWS_PER_SLACK = 64;

  private static final Pace PACE = Pace.atOnce(Work.COMPACTION);

  private final Device device;
  private final LongFunction<Manifest> contents;
  private List<Runnable> waiting = new ArrayList<>();
  private @Nullable Manifest loaded;
  private long copyBytes;
  private int slackSectors = SLACK_SECTORS;
  private int firstCopy;
  private long generation;
  private boolean saving;

  /**
   * @param contents describes the store as it is now, under a generation number
   */
  public ManifestFiles(Device device, LongFunction<Manifest> contents) {
    this.device = device;
    this.contents = contents;
  }

  public static boolean isCopy(String name) {
    return NAMES.contains(name);
  }

  public long sizeBytes() {
    return NAMES.size() * copyBytes;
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
      device.soon(this::saveBoth);
    }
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
      if (loaded == null || manifest.generation() > generation) {
        loaded = manifest;
        generation = manifest.generation();
        firstCopy = 1 - copy; // The copy that we rely on is overwritten last.
      }
    } catch (MalformedException _) {
      // The other copy will do.
    }
  }

  private void saveBoth() {
    List<Runnable> served = waiting;
    waiting = new ArrayList<>();
    ByteBuffer bytes = contents.apply(++generation).encode();
    Runnable finish =
        () -> {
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
    saveCopy(firstCopy, bytes, false, () -> saveCopy(1 - firstCopy, bytes, false, finish));
  }

  /** Opening by name each time brings back a copy that has gone missing. */
  private void saveCopy(int copy, ByteBuffer bytes, boolean isRetry, Runnable done) {
    Consumer<IOException> again = _ -> device.retry(() -> saveCopy(copy, bytes, true, done));
    device.open(
        NAMES.get(copy),
        file -> {
          boolean nameMayBeUnsynced = isRetry || file.sizeBytes() == 0;
          Runnable written =
              () -> {
                copyBytes = file.sizeBytes();
                device.close(file);
                if (nameMayBeUnsynced) {
                  device.disk.syncFolder(device.then(_ -> done.run(), again));
                } else {
                  done.run();
                }
              };
          int needed = device.sectorsFor(bytes.limit());
          boolean isTight = file.sizeBytes() < (long) (needed + slackSectors / 2) * Sectors.BYTES;
          int end = needed + (isTight && !isRetry ? slackSectors : 0);
          new SectorFile(device, file, Label.STAMP)
              .write(0, end, bytes, true, PACE, written, again.andThen(_ -> device.close(file)));
        },
        again);
  }
}
