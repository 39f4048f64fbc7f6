package io.steadytail.engine.log;

import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Manifest;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.log.BlankFiles.Blank;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns blank files into segments and back.
 *
 * <p>A segment is in the manifest before its first write, so a missing one is always noticed. Hot
 * ones are listed ahead of need and used in order of number, so the log doesn't wait for that.
 *
 * <p>A cold one takes a blank if there are plenty, and is otherwise a new file that grows as it is
 * written. Nothing is replayed from it and no commit waits for it, so prewriting would buy nothing.
 */
public final class SegmentSupply {
  private static final int SPARES = 2;
  private static final int BEYOND_REACH = Manifest.MAX_SEGMENT_BYTES / Sectors.BYTES;

  private record ColdWaiter(int minBytes, Consumer<Segment> done) {}

  private final ArrayDeque<ColdWaiter> coldWaiters = new ArrayDeque<>();
  private final ArrayDeque<Segment> spares = new ArrayDeque<>();
  private final Device device;
  private final Catalog catalog;
  private final Segments segments;
  private final Space space;
  private final BlankFiles blanks;
  private int sparesComing;
  private int hotNeedBytes;

  private @Nullable Runnable hotWaiter;

  public SegmentSupply(Device device, Catalog catalog, Segments segments, Space space) {
    this.device = device;
    this.catalog = catalog;
    this.segments = segments;
    this.space = space;
    blanks = new BlankFiles(device, catalog, space);
  }

  /** The next hot segment of at least this size. If there is none yet, the task runs later. */
  @Nullable Segment takeHot(int minBytes, Runnable tryAgain) {
    space.needed(minBytes);
    Segment segment = spares.poll();
    while (segment != null && segment.sizeBytes() < minBytes) {
      segment.open = false;
      segment = spares.poll();
    }
    hotNeedBytes = segment == null ? minBytes : 0;
    hotWaiter = segment == null ? tryAgain : null;
    replenish();
    return segment;
  }

  /**
   * Each writer makes one request at a time.
   *
   * @param noRoom if given, it runs where the request would have to wait for space
   */
  void takeCold(int minBytes, Consumer<Segment> done, @Nullable Runnable noRoom) {
    Blank blank = blanks.count() > space.ballastFiles() ? blanks.take(minBytes) : null;
    if (blank != null) {
      list(blank, false, done);
    } else if (space.isNearlyFull() && noRoom != null) {
      noRoom.run();
    } else if (space.isNearlyFull()) {
      // Only a file that has its space already is sure to take what cleaning moves.
      coldWaiters.add(new ColdWaiter(minBytes, done));
      replenish();
    } else {
      blanks.create(
          Label.SECTORS * Sectors.BYTES,
          empty -> list(empty, false, done),
          () -> space.measure(() -> takeCold(minBytes, done, noRoom)));
    }
  }

  /** Recycles the segments that nothing needs. */
  public void retireEmpty(LogWriter log) {
    for (Segment segment : segments.all().stream().filter(this::isEmpty).toList()) {
      segment.retiring = true;
      // A removal shows at once. Until it is durable, a crash would bring its values back.
      log.whenRemovalsDurable(
          () -> {
            segments.remove(segment);
            catalog.save(() -> recycle(segment));
          });
    }
  }

  /** On a full disk, puts a blank file under a name, so that writing there needs no free space. */
  public void lendIfFull(String name, long minBytes, Runnable then) {
    if (space.isFull() && minBytes <= Manifest.MAX_SEGMENT_BYTES) {
      blanks.lend(name, (int) minBytes, then);
    } else {
      then.run();
    }
  }

  /** Deletes a file, unless the disk is so full that its space might never be had again. */
  public void release(String name) {
    if (space.isFull()) {
      blanks.adopt(name, space.minSegmentBytes(), this::replenish);
    } else {
      device.delete(name);
    }
  }

  /** A set of the caller's own. */
  public Set<String> blankNames() {
    return blanks.names();
  }

  /** Keeps these blank files from ever being used. */
  public void dropBlanks(Set<String> names) {
    blanks.drop(names);
  }

  /** Whether the log could come to wait for a flush. */
  public boolean isShort() {
    return space.isFull() && spares.isEmpty();
  }

  public void tick() {
    for (Segment unfit : spares.stream().filter(this::isUnfit).toList()) {
      spares.remove(unfit);
      unfit.open = false;
      // It is empty, so it need not wait for the log to pass it, which an idle one never would.
      unfit.sealedAt = Label.SECTORS;
    }
    blanks.trim();
    replenish();
  }

  public boolean isUnfit(Segment segment) {
    return segment.suspect || (space.isTooLarge(segment.sizeBytes()) && !space.isFull());
  }

  private boolean isEmpty(Segment segment) {
    return segment.liveValues == 0 && segment.pins == 0 && segments.isSettled(segment);
  }

  private void recycle(Segment segment) {
    device.counters.cleanedBytes += segment.sizeBytes();
    if (segment.file == null) {
      return;
    }
    var blank = new Blank(segment.fileId, segment.file.file(), segment.sizeBytes());
    if (segment.suspect || segment.isGrowing()) {
      blanks.delete(blank);
    } else {
      blanks.add(blank);
      replenish();
    }
  }

  private void replenish() {
    if (hotWaiter != null) {
      addSpares(1);
    }
    Blank cold =
        coldWaiters.isEmpty() || isShort() ? null : takeBlank(coldWaiters.getFirst().minBytes);
    if (cold != null) {
      list(cold, false, coldWaiters.removeFirst().done);
    }
    int wanted = space.isFull() ? 1 : SPARES;
    addSpares(wanted);
    if (!space.hasRoomForBlank()) {
      return;
    }
    if (spares.size() + sparesComing < wanted) {
      blanks.make(hotNeedBytes, this::replenish);
    } else if (!coldWaiters.isEmpty()) {
      blanks.make(coldWaiters.getFirst().minBytes, this::replenish);
    } else if (blanks.count() < space.ballastFiles() && !space.isFull()) {
      blanks.make(0, this::replenish);
    }
  }

  /** On a full disk the last one is kept for a flush, without which no log could be used again. */
  private @Nullable Blank takeBlank(int minBytes) {
    return space.isFull() && blanks.count() == 1 ? null : blanks.take(minBytes);
  }

  private void addSpares(int wanted) {
    while (spares.size() + sparesComing < wanted) {
      Blank blank = takeBlank(hotNeedBytes);
      if (blank == null) {
        return;
      }
      sparesComing++;
      list(blank, true, this::spareReady);
    }
  }

  private void spareReady(Segment segment) {
    sparesComing--;
    spares.add(segment);
    Runnable waiter = hotWaiter;
    if (waiter != null) {
      hotWaiter = null;
      waiter.run();
    }
  }

  private void list(Blank blank, boolean hot, Consumer<Segment> done) {
    long stamp = device.loop.random().nextLong();
    int sectors = blank.sizeBytes() / Sectors.BYTES;
    var info = new SegmentInfo(catalog.takeNumber(), blank.fileId(), stamp, sectors, hot, 0);
    var segment = new Segment(info, new SectorFile(device, blank.file(), stamp));
    segment.listedSectors = sectors == Label.SECTORS ? BEYOND_REACH : sectors;
    segment.open = true;
    segments.add(segment);
    catalog.save(() -> done.accept(segment));
  }
}
