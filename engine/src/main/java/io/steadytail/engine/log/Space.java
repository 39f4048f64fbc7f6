package io.steadytail.engine.log;

import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.index.Tally;
import io.steadytail.engine.io.Device;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/** How large segments should be, and whether the disk has room to spare. */
public final class Space {
  private static final int WORKING_FILES = 6;
  private static final int MOST_SURPLUS_FILES = 128;
  private static final int BLOCK_BYTES = 4096;
  private static final int RUN_BYTES_PER_ENTRY = 36;

  private final Device device;
  private final EngineSettings settings;
  private final Tally live;
  private final LongSupplier stateBytes;
  private long freeBytes = Long.MAX_VALUE / 2;
  private long recentBytes;
  private long recentAheadBytes;
  private int largestWriteBytes;
  private int refusedValueBytes;

  /** The least that an image has been since the disk filled, which the reserve was made for. */
  private long imageBytesWhenFull = Long.MAX_VALUE;

  private final Set<Runnable> awaitingMeasure = new LinkedHashSet<>();
  private boolean measuring;

  /** Caps new files just after opening, when writes may be waiting for the very first one. */
  private int rampBytes;

  /** Prewritten files that hold nothing. */
  long blankBytes;

  /** What they lack for an image and {@link #workingFiles}. */
  long lackingBytes;

  public Space(Device device, EngineSettings settings, Tally live, LongSupplier stateBytes) {
    this.stateBytes = stateBytes;
    this.device = device;
    this.settings = settings;
    this.live = live;
    rampBytes = 2 * settings.minSegmentBytes();
  }

  /** Small for a small, idle store; large enough to make changing segments rare in a busy one. */
  public int segmentBytes() {
    long wanted = Math.max(Math.max(live.liveBytes() / 64, imageBytes() / 16), recentBytes / 2);
    int usual = Math.clamp(wanted, leastBytes(), settings.maxSegmentBytes());
    return wholeBlocks(Math.max(usual, 2 * largestWriteBytes));
  }

  /** The length at which a growing cold segment has grown enough. */
  int coldSegmentBytes() {
    return Math.max(
        segmentBytes(), (int) Math.min(recentAheadBytes / 2, settings.maxSegmentBytes()));
  }

  /** The blank files beside those for an image: two each for the log, small runs and cleaning. */
  int workingFiles() {
    return live.entries() == 0 ? WORKING_FILES - 2 : WORKING_FILES;
  }

  /** The most that an image takes in files. */
  public long imageFileBytes() {
    return imageBytes() / 4 * 5;
  }

  /** What is held for runs: an image, and the flushes that come before the next one. */
  long heldRunBytes() {
    return imageFileBytes() + Math.min(imageBytes() / 2, settings.maxTailBytes());
  }

  /** The part of an image and of further runs for which there is no free space. */
  long unplacedBytes(long furtherBytes) {
    return imageFileBytes() + furtherBytes - freeBytes;
  }

  /** Smaller files would make too many runs, and larger ones hold too much of the disk. */
  boolean suitsReserve(int sizeBytes) {
    long least = Math.clamp(imageBytes() / 48, leastBytes(), settings.maxSegmentBytes());
    long most = Math.min(4L * segmentBytes(), segmentBytes() * 5L / 4 + 4 * recentBytes);
    return isTight() || (sizeBytes >= least / 4 * 3 && sizeBytes <= most);
  }

  int minSegmentBytes() {
    return settings.minSegmentBytes();
  }

  public long blankBytes() {
    return blankBytes;
  }

  /** About the size of a run that holds every entry. */
  public long imageBytes() {
    return live.keyBytes() + RUN_BYTES_PER_ENTRY * live.entries() + stateBytes.getAsLong();
  }

  /** What is left is kept for tombstones, states, cleaning and merging. */
  public boolean isFull() {
    return freeBytes + blankBytes < reserveBytes()
        || (lackingBytes > 0 && !hasRoomFor(lackingBytes));
  }

  /** Whether the store lives in the files that it owns, since no new one is sure to fit. */
  public boolean isTight() {
    return freeBytes < reserveBytes() || isFull();
  }

  /** The last free bytes are left to the manifest and to the node's other files. */
  boolean hasRoomFor(long bytes) {
    return freeBytes >= bytes + leastBytes();
  }

  /** What the blank files may add up to before any is given back. */
  long keptBlankBytes(int surplusFactor) {
    long kept =
        heldRunBytes() + (workingFiles() - 2L) * segmentBytes() + surplusFactor * maxBlankBytes();
    return isTight() ? Math.max(kept, reserveBytes() + 3L * segmentBytes()) : kept;
  }

  /**
   * Whether the log may take a value. It must not if it might get no file that is large enough,
   * since every later change would wait behind it.
   */
  public boolean admitsToLog(int valueBytes) {
    if (isTooFullToLog(valueBytes)) {
      refusedValueBytes = Math.max(refusedValueBytes, valueBytes);
      return false;
    }
    return true;
  }

  /**
   * Whether the disk counts as full: it is, or a value that it refused would still not fit. Such
   * refusals could otherwise keep it just short of full for good, while it drops every large value.
   */
  public boolean refusesValues() {
    return isFull() || refusedValueBytes > 0;
  }

  /**
   * Whether a full disk's image may grow by this much more. Clients get half of the allowance, so
   * that what they were admitted for, and copies of it, find room.
   */
  public boolean letsImageGrow(long bytes, boolean forClient) {
    long allowance = Math.max(leastBytes() / 2, (heldRunBytes() - imageFileBytes()) / 4);
    long grown = Math.max(0, imageBytes() - imageBytesWhenFull);
    return grown + bytes < (forClient ? allowance / 2 : allowance);
  }

  public boolean isNearlyFull() {
    return freeBytes + blankBytes < 2 * reserveBytes() || isTight();
  }

  /**
   * What a passing file of each of so many stores may take, without making their disk nearly full.
   */
  public long spareBytes(int stores) {
    return Math.max(0, freeBytes / stores - 3 * reserveBytes());
  }

  /** The store is full only for as long as this finds it so. */
  public void measure(Runnable done) {
    awaitingMeasure.add(done);
    if (!measuring) {
      measureNow();
    }
  }

  public void tick() {
    recentBytes /= 2;
    recentAheadBytes /= 2;
    raiseRamp(rampBytes / 16);
    largestWriteBytes -= Math.ceilDiv(largestWriteBytes, 64);
  }

  void logged(int bytes) {
    recentBytes += bytes;
  }

  void wroteAhead(long bytes) {
    recentAheadBytes += bytes;
  }

  /** A segment of this size was needed for a single write, and probably will be again. */
  void needed(int bytes) {
    largestWriteBytes = Math.max(largestWriteBytes, bytes);
  }

  /** The size for the next new file. */
  int takeBlankBytes(int neededBytes) {
    int usual = Math.max(Math.min(segmentBytes(), rampBytes), 2 * largestWriteBytes);
    raiseRamp(rampBytes / 2);
    int size = isTight() ? (int) Math.max(leastBytes(), Math.min(usual, freeBytes / 4)) : usual;
    return wholeBlocks(Math.max(size, neededBytes));
  }

  boolean isTooSmall(int sizeBytes) {
    int fitting = Math.max(segmentBytes() / 4, leastBytes() / 4 * 3);
    return sizeBytes < Math.max(Math.min(fitting, rampBytes / 4), largestWriteBytes);
  }

  /** An empty store is stricter, since it has no load whose swings would have files remade. */
  public boolean isTooLarge(int sizeBytes) {
    return sizeBytes > (live.entries() == 0 ? 2L : 4L) * segmentBytes();
  }

  private long maxBlankBytes() {
    return Math.max(
        2L * segmentBytes() + 2 * recentBytes,
        Math.min(live.liveBytes() / 10, (long) MOST_SURPLUS_FILES * segmentBytes()));
  }

  /** Every state may be saved at once, which should not take many files. */
  int leastBytes() {
    return Math.clamp(
        4 * stateBytes.getAsLong(), settings.minSegmentBytes(), settings.maxSegmentBytes());
  }

  /** Whoever asks meanwhile gets the next, since this one may be from before its write failed. */
  private void measureNow() {
    measuring = true;
    List<Runnable> served = List.copyOf(awaitingMeasure);
    awaitingMeasure.clear();
    Runnable finish =
        () -> {
          measuring = false;
          if (!awaitingMeasure.isEmpty()) {
            measureNow();
          }
          served.forEach(Runnable::run);
        };
    device.disk.freeBytes(
        device.then(
            bytes -> {
              freeBytes = Math.min(bytes, Long.MAX_VALUE / 2);
              if (!hasRoomFor(segmentBytes())) {
                device.denials.clear(); // The free bytes explain them.
              } else if (device.denials.areForLackOfRoom()) {
                freeBytes = 0;
              }
              refusedValueBytes = isTooFullToLog(refusedValueBytes) ? refusedValueBytes : 0;
              imageBytesWhenFull =
                  isFull() ? Math.min(imageBytesWhenFull, imageBytes()) : Long.MAX_VALUE;
              finish.run();
            },
            _ -> finish.run()));
  }

  boolean isTooFullToLog(long valueBytes) {
    return valueBytes > leastBytes() / 2 && freeBytes < 2 * reserveBytes() + 4L * valueBytes;
  }

  private void raiseRamp(int bytes) {
    rampBytes = Math.min(rampBytes + bytes, settings.maxSegmentBytes());
  }

  private long reserveBytes() {
    return (WORKING_FILES + 2L) * segmentBytes() + 2 * imageBytes();
  }

  static int wholeBlocks(int bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
