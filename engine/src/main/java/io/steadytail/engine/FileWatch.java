package io.steadytail.engine;

import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.format.ManifestFiles;
import io.steadytail.engine.log.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the files that were deleted under a running store, and has their contents written again.
 * Reads and writes of an open file would go on working, and only the next start would miss it.
 */
final class FileWatch {
  private final Parts parts;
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
    if (listing) {
      return;
    }
    listing = true;
    // Only what is in use both before and after the listing must be in it.
    List<Segment> segments = List.copyOf(parts.segments.all());
    List<Run> runs = List.copyOf(parts.catalog.runs);
    Set<String> blanks = parts.supply.blankNames();
    parts.device.disk.list(
        parts.device.then(
            names -> {
              listing = false;
              Set<String> present = new HashSet<>(names);
              checkSegments(segments, present);
              runs.stream()
                  .filter(run -> !present.contains(run.name()))
                  .forEach(parts.runs::foundDamaged);
              blanks.removeAll(present);
              parts.supply.dropBlanks(blanks);
              checkManifest(present);
            },
            _ -> listing = false));
  }

  /** A deleted file can still be read while it is open, so cleaning rescues its values. */
  private void checkSegments(List<Segment> segments, Set<String> present) {
    boolean lacked = lacksSegment;
    lacksSegment = false;
    for (Segment segment : segments) {
      if (segment.file != null
          && !present.contains(segment.fileName())
          && parts.segments.get(segment.number) != null) {
        segment.suspect = true;
        lacksSegment = true;
      }
    }
    if (lacked && !lacksSegment) {
      // The manifest on the disk may still list the last of them.
      saveManifest();
    }
  }

  private void checkManifest(Set<String> present) {
    if (!present.containsAll(ManifestFiles.NAMES)) {
      saveManifest();
    }
  }

  private void saveManifest() {
    if (!lacksManifest) {
      lacksManifest = true;
      parts.catalog.save(() -> lacksManifest = false);
    }
  }
}
