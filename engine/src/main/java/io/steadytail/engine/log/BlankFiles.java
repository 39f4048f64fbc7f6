package io.steadytail.engine.log;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.Int2IntCounterMap;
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

  /** So many that suit the present write rate are kept ready for the log. */
  private static final int READY_FILES = 2;

  private static final int MOST_DELETED_PER_TICK = 32;

  /** Oldest first. */
  private final SequencedSet<Blank> blanks = new LinkedHashSet<>();

  // There may be a thousand files, but only of few sizes.
  private final NavigableSet<Integer> sizes = new TreeSet<>();
  private final Int2IntCounterMap countBySize = new Int2IntCounterMap(0);

  private final Device device;
  private final Catalog catalog;
  private final Space space;
  private boolean making;
  private int adopting;
  private int surplusTicks;

  BlankFiles(Device device, Catalog catalog, Space space) {
    this.device = device;
    this.catalog = catalog;
    this.space = space;
  }

  int count() {
    return blanks.size();
  }

  int[] fileIds() {
    return blanks.stream().mapToInt(Blank::fileId).toArray();
  }

  void drop(int fileId) {
    for (Blank blank : List.copyOf(blanks)) {
      if (blank.fileId == fileId) {
        remove(blank);
        delete(blank);
      }
    }
  }

  boolean isAdopting() {
    return adopting > 0;
  }

  void add(Blank blank) {
    blanks.add(blank);
    sizes.add(blank.sizeBytes);
    countBySize.incrementAndGet(blank.sizeBytes);
    space.blankBytes += blank.sizeBytes;
    noteLack();
  }

  /** What is spare beside an image and further runs. Free space counts towards those. */
  Reserve reserve(long furtherBytes) {
    return reserve(space.unplacedBytes(furtherBytes), countBySize::get);
  }

  /** Whether another should be made. */
  boolean areTooFew() {
    return !holdReserve(countBySize::get) || (!space.isTight() && readyFiles() < READY_FILES);
  }

  /** Takes one, if that leaves room for an image and so many spare files. */
  @Nullable Blank take(int minBytes, int keptFiles) {
    return remove(find(minBytes, keptFiles));
  }

  boolean has(int minBytes, int keptFiles) {
    return find(minBytes, keptFiles) != null;
  }

  /** Takes one that the reserve doesn't need. */
  @Nullable Blank takeSurplus(int minBytes) {
    Blank blank = find(minBytes);
    return blank != null && isSurplus(blank) ? remove(blank) : null;
  }

  /** Takes one whatever that leaves. */
  @Nullable Blank takeAny(int minBytes) {
    return remove(find(minBytes));
  }

  /**
   * Deletes the files of the wrong size, and those beyond what will soon be needed. Under a steady
   * load that should be none: a deleted file costs the disk a discard, and then a new file.
   */
  void trim() {
    noteLack();
    surplusTicks = space.blankBytes > space.keptBlankBytes(1) ? surplusTicks + 1 : 0;
    long keptBytes =
        space.keptBlankBytes(surplusTicks > SURPLUS_TICKS || space.isNearlyFull() ? 1 : 3);
    var neededSizes = new HashSet<Integer>();
    int fewest = blanks.size() - MOST_DELETED_PER_TICK;
    for (Blank blank : List.copyOf(blanks).reversed()) {
      boolean unwanted =
          space.isTight()
              ? space.blankBytes - blank.sizeBytes > keptBytes
              : space.blankBytes > keptBytes || !fits(blank.sizeBytes);
      if (!unwanted || blanks.size() == fewest || neededSizes.contains(blank.sizeBytes)) {
        continue;
      }
      if (isSurplus(blank)) {
        remove(blank);
        delete(blank);
      } else {
        neededSizes.add(blank.sizeBytes);
      }
    }
  }

  /**
   * The reserve needs a number of files. If its bytes are ample but lie in too few, this gives back
   * the end of a large one, so that more can be made.
   *
   * @param movedBytes what cleaning must still be able to move at once
   */
  void shortenIfTooFew(long movedBytes, Runnable then) {
    long cut = space.lackingBytes + space.leastBytes();
    if (space.lackingBytes == 0
        || space.hasRoomFor(space.lackingBytes)
        || making
        || isAdopting()
        || space.blankBytes - cut < space.keptBlankBytes(1)
        || reserve(0).spareBytes() - cut < movedBytes) {
      return;
    }
    // Those that an image needs are the largest, and stay as they are.
    blanks.stream()
        .sorted(Comparator.comparingInt(Blank::sizeBytes))
        .limit(Math.max(0, reserve(space.imageFileBytes(), countBySize::get).spareFiles()))
        .max(Comparator.comparingInt(Blank::sizeBytes))
        .filter(blank -> blank.sizeBytes - cut >= space.leastBytes())
        .ifPresent(blank -> shorten(blank, Space.wholeBlocks((int) (blank.sizeBytes - cut)), then));
  }

  private void shorten(Blank blank, int sizeBytes, Runnable then) {
    remove(blank);
    adopting++;
    Runnable end =
        () -> {
          adopting--;
          then.run();
        };
    blank.file.truncate(
        sizeBytes,
        Work.COMPACTION,
        device.then(
            _ -> {
              add(new Blank(blank.fileId, blank.file, sizeBytes));
              space.measure(end);
            },
            _ -> {
              device.close(blank.file);
              adopt(blank.name(), space.minSegmentBytes(), end);
            }));
  }

  /** Takes over a file of any contents without giving its space away, by writing it out again. */
  void adopt(String name, int minBytes, Runnable then) {
    adopting++;
    Runnable end =
        () -> {
          adopting--;
          then.run();
        };
    int fileId = catalog.takeNumber();
    Consumer<DiskFile> rewrite =
        file -> {
          int size = (int) file.sizeBytes() & -Space.wholeBlocks(1);
          var blank = new Blank(fileId, file, size);
          if (size < minBytes || file.sizeBytes() > Manifest.MAX_SEGMENT_BYTES) {
            delete(blank);
            end.run();
            return;
          }
          prewrite(
              blank,
              _ -> {
                add(blank);
                end.run();
              },
              end);
        };
    String renamed = SegmentInfo.name(fileId);
    rename(name, renamed, () -> device.open(renamed, rewrite, _ -> end.run()), end);
  }

  /**
   * Gives a file another name and use: the smallest of the wanted size, or else the largest.
   *
   * @param then hears its size, or zero if that could not be done
   */
  void lend(String name, long wantedBytes, IntConsumer then) {
    int largest = sizes.isEmpty() ? 0 : sizes.last();
    Blank blank = takeAny((int) Math.min(wantedBytes, largest));
    if (blank == null) {
      then.accept(0);
      return;
    }
    device.close(blank.file);
    rename(blank.name(), name, () -> then.accept(blank.sizeBytes), () -> then.accept(0));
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
          device.denials.clear();
          add(blank);
          finish.run();
        },
        finish);
  }

  /** Makes a labelled file of some size, with a durable name. Failure is told after a pause. */
  void create(int sizeBytes, Consumer<Blank> done, Runnable failed) {
    int fileId = catalog.takeNumber();
    Runnable denied =
        () -> {
          device.denials.onFileFailed();
          failed.run();
        };
    device.open(
        SegmentInfo.name(fileId),
        file -> prewrite(new Blank(fileId, file, sizeBytes), done, denied),
        _ -> device.retry(denied));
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

  /** The oldest that fits. On a tight disk any size does, and the largest are left for last. */
  private @Nullable Blank find(int minBytes) {
    var enough = blanks.stream().filter(blank -> blank.sizeBytes >= minBytes);
    if (space.isTight()) {
      return enough.min(Comparator.comparingInt(Blank::sizeBytes)).orElse(null);
    }
    // A file that was made for one large value is too large for anything else.
    return enough
        .filter(blank -> fits(blank.sizeBytes) || blank.sizeBytes == Space.wholeBlocks(minBytes))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Blank find(int minBytes, int keptFiles) {
    Blank blank = find(minBytes);
    return blank != null
            && reserve(space.unplacedBytes(0), countsWithout(blank)).spareFiles() >= keptFiles
        ? blank
        : null;
  }

  private boolean isSurplus(Blank blank) {
    return holdReserve(countsWithout(blank))
        && (space.isTight() || !fits(blank.sizeBytes) || readyFiles() > READY_FILES);
  }

  private IntUnaryOperator countsWithout(Blank blank) {
    return size -> countBySize.get(size) - (size == blank.sizeBytes ? 1 : 0);
  }

  private boolean holdReserve(IntUnaryOperator countOf) {
    IntUnaryOperator suiting = size -> space.suitsReserve(size) ? countOf.applyAsInt(size) : 0;
    return reserve(space.heldRunBytes(), suiting).spareFiles() >= space.workingFiles();
  }

  private long readyFiles() {
    return sizes.stream().mapToInt(size -> fits(size) ? countBySize.get(size) : 0).sum();
  }

  private Reserve reserve(long runBytes, IntUnaryOperator countOf) {
    return Reserve.of(sizes.reversed(), countOf, runBytes, space.leastBytes());
  }

  private void noteLack() {
    int spare = reserve(space.imageFileBytes(), countBySize::get).spareFiles();
    space.lackingBytes = (long) Math.max(0, space.workingFiles() - spare) * space.leastBytes();
  }

  private @Nullable Blank remove(@Nullable Blank blank) {
    if (blank != null) {
      blanks.remove(blank);
      if (countBySize.decrementAndGet(blank.sizeBytes) == 0) {
        sizes.remove(blank.sizeBytes);
      }
      space.blankBytes -= blank.sizeBytes;
      noteLack();
    }
    return blank;
  }
}
