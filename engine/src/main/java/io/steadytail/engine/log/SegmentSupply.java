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
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns blank files into segments and back.
 *
 * <p>A segment is in the manifest before its first write, so a missing one is always noticed. Hot
 * ones are listed ahead of need and used in order of number, so the log doesn't wait for that.
 *
 * <p>A cold one takes a blank if there are plenty, and is otherwise a new file that grows as it is
 * written. Nothing is replayed from it and no commit waits for it, so prewriting would buy nothing.
 *
 * <p>On a tight disk nobody but a run may take the files that an image needs: see {@link Reserve}.
 */
public final class SegmentSupply {
  private static final int SPARES = 2;
  private static final int BEYOND_REACH = Manifest.MAX_SEGMENT_BYTES / Sectors.BYTES;

  /** The spare file that cleaning leaves to the log, which must take its moves. */
  private static final int KEPT_FROM_CLEANING = 1;

  /** A shortage that has lasted so long calls for an image, and one twice as long is starvation. */
  private static final int SHORT_TICKS = 2;

  /** One task recycles all that a save has freed. */
  private static final int MOST_RETIRING = 16;

  /** So many segments show how large any is, since a store with more has them all alike. */
  private static final int SAMPLE = 512;

  private final ArrayDeque<Segment> spares = new ArrayDeque<>();
  private final ArrayDeque<String> leftovers = new ArrayDeque<>();
  private final Device device;
  private final Catalog catalog;
  private final Segments segments;
  private final Space space;
  private final BlankFiles blanks;
  private boolean started;
  private int sparesComing;
  private int retiring;
  private int hotNeedBytes;
  private int runsUnderWay;
  private int imagesUnderWay;

  /** For how long cleaning has had no spare file. */
  private int shortTicks;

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
   * @param cleaning whether it will free more than it takes, so that it may draw on the reserve
   * @param noRoom runs where the request would have to wait for space
   */
  void takeCold(int minBytes, boolean cleaning, Consumer<Segment> done, Runnable noRoom) {
    Blank blank;
    if (!space.isNearlyFull()) {
      blank = blanks.takeSurplus(minBytes);
    } else {
      blank = cleaning ? takeForCleaning(minBytes) : blanks.take(minBytes, KEPT_FROM_CLEANING + 1);
    }
    if (blank != null) {
      list(blank, false, done);
      replenish();
    } else if (space.isNearlyFull() && (cleaning || !hasRoomToMake(minBytes))) {
      // Only a file that has its space already is sure to take what cleaning moves.
      if (cleaning && hasRoomToMake(minBytes)) {
        blanks.make(minBytes, this::replenish);
      }
      noRoom.run();
    } else {
      blanks.create(
          Label.SECTORS * Sectors.BYTES,
          empty -> list(empty, false, done),
          () -> space.measure(() -> takeCold(minBytes, cleaning, done, noRoom)));
    }
  }

  private @Nullable Blank takeForCleaning(int minBytes) {
    if (!isStarved()) {
      return blanks.take(minBytes, KEPT_FROM_CLEANING);
    }
    return imagesUnderWay == 0 && hotWaiter == null ? blanks.takeAny(minBytes) : null;
  }

  /**
   * Whether the disk filled before it had its reserve. Only cleaning can then gain files, so it
   * borrows those that an image would need.
   */
  public boolean isStarved() {
    return shortTicks >= 2 * SHORT_TICKS;
  }

  /** Whether an image should be written now, to find out what is left after one. */
  public boolean wantsImage() {
    return shortTicks == SHORT_TICKS && holdsImage();
  }

  /** Whether cleaning might wait for good for a file this large. */
  boolean isTooLargeToMove(int minBytes) {
    return minBytes > space.minSegmentBytes()
        && space.isNearlyFull()
        && !blanks.has(minBytes, KEPT_FROM_CLEANING)
        && !hasRoomToMake(minBytes);
  }

  /** The most that cleaning can move before it has freed anything. */
  public long movableBytes() {
    if (!space.isFull() || hasRoomToMake(0)) {
      return Long.MAX_VALUE;
    }
    return isStarved() ? space.blankBytes / 8 * 7 : blanks.reserve(0).spareBytes();
  }

  /** Whether a tight disk can take this much more, and still clean. */
  public boolean canSpare(long bytes) {
    return blanks.reserve(bytes).spareFiles() > KEPT_FROM_CLEANING;
  }

  /** Whether a tight disk can take a cold file of this size, and still clean. */
  boolean canSpareFile(int minBytes) {
    return hasRoomToMake(minBytes) || blanks.has(minBytes, KEPT_FROM_CLEANING + 1);
  }

  /** Whether an image would fit. */
  public boolean holdsImage() {
    return !space.isTight() || blanks.reserve(0).spareFiles() >= 0;
  }

  /** Counts a run whose writing begins (1) or ends (-1). The log waits for what it will free. */
  public void countRun(int sign) {
    runsUnderWay += sign;
  }

  /** Counts an image that begins (1), or that has released the runs that it replaces (-1). */
  public void countImage(int sign) {
    imagesUnderWay += sign;
  }

  /** Recycles the segments that nothing needs. */
  public void retireEmpty(LogWriter log) {
    List<Segment> empty =
        segments.settled().empty().stream()
            .filter(segment -> segment.pins == 0)
            .limit(MOST_RETIRING - retiring)
            .toList();
    retiring += empty.size();
    for (Segment segment : empty) {
      segments.retire(segment);
      // A removal shows at once. Until it is durable, a crash would bring its values back.
      log.whenRemovalsDurable(
          () -> {
            segments.remove(segment);
            catalog.save(
                () -> {
                  recycle(segment);
                  if (--retiring == 0) {
                    retireEmpty(log);
                  }
                });
          });
    }
  }

  /**
   * On a tight disk, puts a blank file under a name, so that writing there needs no free space.
   *
   * @param then hears its size, or zero if there is none
   */
  public void lendIfTight(String name, long wantedBytes, IntConsumer then) {
    if (space.isTight()) {
      blanks.lend(name, wantedBytes, then);
    } else {
      then.accept(0);
    }
  }

  /** Deletes a file, unless the disk is so full that its space might never be had again. */
  public void release(String name) {
    if (space.isTight()) {
      blanks.adopt(name, space.minSegmentBytes(), this::replenish);
    } else {
      device.delete(name);
    }
  }

  /**
   * Takes over the unlisted files that an opening found. They were the reserve, and another shard
   * or program could take their space if they were deleted and made anew.
   */
  public void start(List<String> names) {
    started = true;
    leftovers.addAll(names);
    adoptLeftovers();
  }

  /** Makes blank ones of such files before the start, for an image that an opening must write. */
  public void adoptAll(List<String> names, Runnable done) {
    if (names.isEmpty()) {
      done.run();
    } else {
      List<String> rest = List.copyOf(names.subList(1, names.size()));
      blanks.adopt(names.getFirst(), space.minSegmentBytes(), () -> adoptAll(rest, done));
    }
  }

  /** One at a time while there is room, since the first writes after a start need the disk. */
  private void adoptLeftovers() {
    if (space.isNearlyFull() || blanks.areTooFew()) {
      while (leftovers.size() > 1 && space.isNearlyFull()) {
        blanks.adopt(leftovers.remove(), space.minSegmentBytes(), this::replenish);
      }
      if (!leftovers.isEmpty()) {
        blanks.adopt(leftovers.remove(), space.minSegmentBytes(), this::afterLeftover);
      }
    } else {
      leftovers.forEach(device::delete);
      leftovers.clear();
    }
  }

  private void afterLeftover() {
    adoptLeftovers();
    replenish();
  }

  public int[] blankFileIds() {
    return blanks.fileIds();
  }

  /** Keeps a file from ever being used, if it is still blank. */
  public void dropBlank(int fileId) {
    blanks.drop(fileId);
  }

  /** How much the log can surely take, padding aside, before it has to wait for a flush. */
  public long assuredLogBytes() {
    return space.isFull()
        ? spares.stream().mapToLong(Segment::sizeBytes).sum() / 4
        : Long.MAX_VALUE;
  }

  /** Whether the log has no file to go on in. The rest of its present one is kept for states. */
  public boolean isSpent() {
    return space.isFull() && spares.size() + sparesComing == 0;
  }

  /** Whether the log waits for a file, and there is no room to make one. */
  public boolean isJammed() {
    return hotWaiter != null
        && sparesComing == 0
        && !space.hasRoomFor(Math.max(hotNeedBytes, space.leastBytes()));
  }

  public void tick() {
    for (Segment unfit : spares.stream().filter(this::isUnfit).toList()) {
      spares.remove(unfit);
      unfit.open = false;
      // It is empty, so it need not wait for the log to pass it, which an idle one never would.
      unfit.sealedAt = Label.SECTORS;
    }
    blanks.trim();
    if (device.denials.areForLackOfRoom() || device.denials.areLasting()) {
      blanks.make(space.segmentBytes(), this::replenish); // Only trying shows that it is over.
    }
    catalog.files.keepRoomForRows(blanks.count());
    replenish();
    boolean isShort = space.isFull() && !canSpare(0);
    shortTicks = !isShort ? 0 : shortTicks + (blanks.isAdopting() ? 0 : 1);
    // Nothing is about to free a file, so only more deletes can. The last one is left for a flush.
    boolean stuck = spares.size() + sparesComing == 0 && runsUnderWay == 0 && !blanks.isAdopting();
    if (stuck && space.isTight() && (blanks.count() > 1 || hotWaiter != null)) {
      addSpare(blanks.takeAny(hotNeedBytes));
    }
    if (space.isFull()) {
      long largest =
          segments
              .below(Integer.MAX_VALUE)
              .limit(SAMPLE)
              .mapToLong(Segment::liveBytes)
              .max()
              .orElse(0);
      blanks.shortenIfTooFew(largest, this::replenish);
    }
  }

  public boolean isUnfit(Segment segment) {
    return segment.isSuspect() || (space.isTooLarge(segment.sizeBytes()) && !space.isTight());
  }

  private void recycle(Segment segment) {
    device.counters.cleanedBytes += segment.sizeBytes();
    if (segment.file == null) {
      return;
    }
    var blank = new Blank(segment.fileId, segment.file.file(), segment.sizeBytes());
    if (segment.isSuspect() || segment.isGrowing()) {
      blanks.delete(blank);
    } else {
      blanks.add(blank);
      replenish();
    }
  }

  private void replenish() {
    if (!started) {
      return; // Listing a segment saves the manifest, which an opening may have half rewritten.
    }
    int wanted = space.isFull() ? 1 : SPARES;
    while (spares.size() + sparesComing < wanted && blanks.has(hotNeedBytes, 0)) {
      addSpare(blanks.take(hotNeedBytes, 0));
    }
    boolean lacksSpare = spares.size() + sparesComing < wanted;
    int minBytes = lacksSpare ? hotNeedBytes : 0;
    if (space.hasRoomFor(Math.max(minBytes, space.leastBytes()))
        && (lacksSpare || (leftovers.isEmpty() && blanks.areTooFew()))) {
      blanks.make(minBytes, this::replenish);
    }
  }

  private boolean hasRoomToMake(int minBytes) {
    return space.hasRoomFor(space.imageFileBytes() + Math.max(minBytes, space.leastBytes()));
  }

  private void addSpare(@Nullable Blank blank) {
    if (blank != null) {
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
