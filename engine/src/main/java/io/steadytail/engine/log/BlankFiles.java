package io.steadytail.engine.log;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Log files that hold nothing: recycled ones, or new ones written out in full. A write into one
 * changes no metadata, so its sync is quick and it can't run out of space.
 */
final class BlankFiles {
  record Blank(int fileId, DiskFile file, int sizeBytes) {
    String name() {
      return SegmentInfo.name(fileId);
    }
  }

  /** Cleaning frees files in rounds, so a surplus that is younger may yet be used. */
  private static final int SURPLUS_TICKS = 40;

  private final List<Blank> blanks = new ArrayList<>();
  private final Device device;
  private final Catalog catalog;
  private final Space space;
  private boolean making;
  private int surplusTicks;

  BlankFiles(Device device, Catalog catalog, Space space) {
    this.device = device;
    this.catalog = catalog;
    this.space = space;
  }

  int count() {
    return blanks.size();
  }

  Set<String> names() {
    return blanks.stream().map(Blank::name).collect(Collectors.toCollection(HashSet::new));
  }

  void drop(Set<String> names) {
    for (int i = blanks.size() - 1; i >= 0; i--) {
      if (names.contains(blanks.get(i).name())) {
        delete(removeAt(i));
      }
    }
  }

  int largestBytes() {
    return blanks.stream().mapToInt(Blank::sizeBytes).max().orElse(0);
  }

  void add(Blank blank) {
    blanks.add(blank);
    space.blankBytes += blank.sizeBytes;
  }

  @Nullable Blank take(int minBytes) {
    for (int i = 0; i < blanks.size(); i++) {
      int size = blanks.get(i).sizeBytes;
      // A file that was made for one large value is too large for anything else.
      boolean madeForIt = size == Space.wholeBlocks(minBytes);
      if (size >= minBytes && (space.isFull() || fits(size) || madeForIt)) {
        return removeAt(i);
      }
    }
    return null;
  }

  /**
   * Deletes the files of the wrong size, and those beyond what will soon be needed. Under a steady
   * load that should be none: a deleted file costs the disk a discard, and then a new file.
   */
  void trim() {
    surplusTicks = space.blankBytes > space.maxBlankBytes() ? surplusTicks + 1 : 0;
    long keptBytes =
        space.maxBlankBytes() * (surplusTicks > SURPLUS_TICKS || space.isNearlyFull() ? 1 : 3);
    for (int i = blanks.size() - 1; i >= 0; i--) {
      int size = blanks.get(i).sizeBytes;
      boolean surplus = blanks.size() > space.ballastFiles() && space.blankBytes > keptBytes;
      if (surplus || (!space.isFull() && !fits(size))) {
        delete(removeAt(i));
      }
    }
  }

  /** Takes over a file of any contents without giving its space away, by writing it out again. */
  void adopt(String name, int minBytes, Runnable then) {
    int fileId = catalog.takeNumber();
    Consumer<DiskFile> rewrite =
        file -> {
          int size = (int) file.sizeBytes() & -Space.wholeBlocks(1);
          var blank = new Blank(fileId, file, size);
          if (size < minBytes || file.sizeBytes() > Manifest.MAX_SEGMENT_BYTES) {
            delete(blank);
            return;
          }
          prewrite(
              blank,
              _ -> {
                add(blank);
                then.run();
              },
              then);
        };
    String renamed = SegmentInfo.name(fileId);
    rename(name, renamed, () -> device.open(renamed, rewrite, _ -> {}), () -> {});
  }

  /**
   * Gives the largest file another name and use. The task runs whether or not that could be done.
   */
  void lend(String name, int minBytes, Runnable then) {
    Blank blank = take(Math.max(minBytes, largestBytes()));
    if (blank == null) {
      then.run();
      return;
    }
    device.close(blank.file);
    rename(blank.name(), name, then, then);
  }

  /**
   * The old name may come from a rename that is not yet durable, even one of an earlier process. A
   * power cut could keep only the second, and the file would then be used under two names.
   */
  private void rename(String from, String to, Runnable done, Runnable failed) {
    Runnable rename =
        () -> device.disk.rename(from, to, device.then(_ -> done.run(), _ -> failed.run()));
    Runnable again = () -> rename(from, to, done, failed);
    device.disk.syncFolder(device.then(_ -> rename.run(), _ -> device.retry(again)));
  }

  /** Makes one more, unless that is under way. The task runs after success or failure. */
  void make(int minBytes, Runnable then) {
    if (making) {
      return;
    }
    making = true;
    int size = space.takeBlankBytes(minBytes);
    Runnable finish =
        () ->
            space.measure(
                () -> {
                  making = false;
                  then.run();
                });
    create(
        size,
        blank -> {
          add(blank);
          finish.run();
        },
        finish);
  }

  /** Makes a labelled file of some size, with a durable name. Failure is told after a pause. */
  void create(int sizeBytes, Consumer<Blank> done, Runnable failed) {
    int fileId = catalog.takeNumber();
    device.open(
        SegmentInfo.name(fileId),
        file -> prewrite(new Blank(fileId, file, sizeBytes), done, failed),
        _ -> device.retry(failed));
  }

  private void prewrite(Blank blank, Consumer<Blank> done, Runnable gaveUp) {
    Consumer<IOException> failed =
        _ -> {
          delete(blank);
          device.retry(gaveUp);
        };
    Pace pace = device.pressing();
    Runnable syncName = () -> device.disk.syncFolder(device.then(_ -> done.accept(blank), failed));
    Runnable fill =
        () ->
            new SectorFile(device, blank.file, 0)
                .fill(Label.SECTORS, blank.sizeBytes / Sectors.BYTES, pace, syncName, failed);
    catalog.label().forFile(blank.fileId).write(device, blank.file, pace, fill, failed);
  }

  void delete(Blank blank) {
    device.close(blank.file);
    device.delete(blank.name());
  }

  private boolean fits(int sizeBytes) {
    return !space.isTooSmall(sizeBytes) && !space.isTooLarge(sizeBytes);
  }

  private Blank removeAt(int index) {
    Blank blank = blanks.remove(index);
    space.blankBytes -= blank.sizeBytes;
    return blank;
  }
}
