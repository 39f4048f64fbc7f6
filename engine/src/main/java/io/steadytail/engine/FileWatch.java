package io.steadytail.engine;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.format.ManifestFiles;
import io.steadytail.engine.log.Segment;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the files that were deleted under a running store, and has their contents written again.
 * Reads and writes of an open file would go on working, and only the next start would miss it.
 */
final class FileWatch {
  /** A larger folder is listed less often, so that the watch takes a fixed share of a core. */
  private static final int SEGMENTS_PER_TICK = 1024;

  private static final int SEGMENTS_PER_STEP = 128;

  private final Parts parts;
  private int restTicks;
  private boolean listing;
  private boolean lacksSegment;
  private boolean lacksManifest;

  FileWatch(Parts parts) {
    this.parts = parts;
  }

  /** Whether a start would miss a segment or the manifest. The runs keep their own account. */
  boolean missesFile() {
    return lacksSegment || lacksManifest;
  }

  void tick() {
    if (listing || restTicks-- > 0) {
      return;
    }
    listing = true;
    restTicks = parts.segments.count() / SEGMENTS_PER_TICK;
    // Only what is in use both before and after the listing must be in it.
    int segmentsBelow = parts.segments.newestNumber() + 1;
    List<Run> runs = List.copyOf(parts.catalog.runs);
    int[] blanks = parts.supply.blankFileIds();
    parts.device.disk.list(
        parts.device.then(
            names -> {
              Predicate<String> present = name -> Collections.binarySearch(names, name) >= 0;
              checkSegments(segmentsBelow, false, present);
              runs.stream()
                  .filter(run -> !present.test(run.name()))
                  .forEach(parts.runs::foundDamaged);
              checkBlanks(blanks, present);
              checkManifest(present);
            },
            _ -> listing = false));
  }

  /** A deleted file can still be read while it is open, so cleaning rescues its values. */
  private void checkSegments(int below, boolean lackedNewer, Predicate<String> present) {
    List<Segment> some = parts.segments.below(below).limit(SEGMENTS_PER_STEP).toList();
    List<Segment> missing =
        some.stream().filter(each -> each.file != null && !present.test(each.fileName())).toList();
    missing.forEach(Segment::markSuspect);
    boolean lacksAny = lackedNewer || !missing.isEmpty();
    lacksSegment |= lacksAny;
    if (some.size() == SEGMENTS_PER_STEP) {
      later(() -> checkSegments(some.getLast().number, lacksAny, present));
      return;
    }
    if (lacksSegment && !lacksAny) {
      // The manifest on the disk may still list the last of them.
      saveManifest();
    }
    lacksSegment = lacksAny;
    listing = false;
  }

  private void checkBlanks(int[] fileIds, Predicate<String> present) {
    int count = Math.min(fileIds.length, SEGMENTS_PER_STEP);
    Arrays.stream(fileIds, 0, count)
        .filter(id -> !present.test(SegmentInfo.name(id)))
        .forEach(parts.supply::dropBlank);
    if (count < fileIds.length) {
      later(() -> checkBlanks(Arrays.copyOfRange(fileIds, count, fileIds.length), present));
    }
  }

  private void checkManifest(Predicate<String> present) {
    if (!ManifestFiles.NAMES.stream().allMatch(present)) {
      saveManifest();
    }
  }

  private void later(Runnable step) {
    parts.device.pressing().step(Cost.CPU_ONLY, step);
  }

  private void saveManifest() {
    if (!lacksManifest) {
      lacksManifest = true;
      parts.catalog.save(() -> lacksManifest = false);
    }
  }
}
