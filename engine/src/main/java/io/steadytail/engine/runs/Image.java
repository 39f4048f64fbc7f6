package io.steadytail.engine.runs;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.SegmentSupply;
import io.steadytail.engine.log.Space;

/**
 * An image that is being written: the files that it has taken, and how fast it must go.
 *
 * <p>On a tight disk, deletes use up spare files that only its end brings back. So it keeps step
 * with them, and waits for no turn while it has more of its way to go than they have of theirs.
 */
final class Image {
  final long expectedBytes;

  private final Device device;
  private final SegmentSupply supply;
  private final Space space;
  private long takenBytes;
  private long writtenBytes;
  private boolean inNewFile;

  Image(Device device, SegmentSupply supply, Space space) {
    this.device = device;
    this.supply = supply;
    this.space = space;
    expectedBytes = space.imageFileBytes();
    supply.countImage(1, expectedBytes);
  }

  Pace pace() {
    return new Pace(Work.COMPACTION, this::step);
  }

  private void step(Cost cost, Runnable step) {
    writtenBytes += cost.writeBytes();
    double shareLeft = Math.max(0, 1 - (double) writtenBytes / Math.max(1, expectedBytes));
    // A merge begins when about half of the room for flushes is gone.
    if (supply.roomForDeletes() <= shareLeft * space.flushRoomBytes() / 2) {
      device.hurried().step(cost, step);
    } else {
      (space.isFull() ? device.pressing() : device.paced(Work.COMPACTION)).step(cost, step);
    }
  }

  /** Its next run goes into a blank file of this size, or into a new one if that is zero. */
  void borrowed(int fileBytes) {
    inNewFile = fileBytes == 0;
    took(fileBytes);
  }

  void wrote(Run run) {
    took(inNewFile ? run.sizeBytes() : 0);
  }

  private void took(long fileBytes) {
    takenBytes += fileBytes;
    supply.countImageFiles(fileBytes);
  }

  /** Its files have been released after a failure, or the runs that it replaces have. */
  void gaveBack() {
    took(-takenBytes);
    writtenBytes = 0;
  }

  void end() {
    gaveBack();
    supply.countImage(-1, expectedBytes);
  }
}
