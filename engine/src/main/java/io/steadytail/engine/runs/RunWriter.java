package io.steadytail.engine.runs;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Cost;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one run: a label, then blocks of one size, each a length and whole changes. What doesn't
 * fit in its file is left in the contents, for a further run.
 */
final class RunWriter {
  /** With buffered I/O, this keeps the final sync short. */
  private static final int BLOCKS_PER_SYNC = 16;

  /** Filling a block at once would keep the loop from clients for over a millisecond. */
  private static final int STEPS_PER_BLOCK = 6;

  private final Device device;
  private final RunContents contents;
  private final Pace pace;
  private final Consumer<@Nullable Run> done;
  private final Label label;
  private final ByteBuffer block;
  private Run run;
  private int blocks;
  private int fileSectors;

  /**
   * @param done gets null after a disk error
   */
  RunWriter(
      Device device,
      Catalog catalog,
      int blockSectors,
      RunContents contents,
      Pace pace,
      Consumer<@Nullable Run> done) {
    this.device = device;
    this.contents = contents;
    this.pace = pace;
    this.done = done;
    label = catalog.label().forFile(catalog.takeNumber());
    block = ByteBuffer.allocate(blockSectors * Sectors.PAYLOAD).order(ByteOrder.LITTLE_ENDIAN);
    long stamp = device.loop.random().nextLong();
    run = new Run(label.fileId(), stamp, blockSectors, Label.SECTORS, contents.upToSequence);
  }

  String fileName() {
    return run.name();
  }

  void start(int fileBytes) {
    fileSectors = fileBytes / Sectors.BYTES;
    device.open(
        run.name(),
        file -> label.write(device, file, pace, () -> nextBlock(file), failure(file)),
        _ -> done.accept(null));
  }

  private void nextBlock(DiskFile file) {
    block.clear().position(Integer.BYTES);
    fillBlock(file, 1);
  }

  private void fillBlock(DiskFile file, int step) {
    Cost write = new Cost(0, 0, (long) run.blockSectors() * Sectors.BYTES, 0);
    pace.step(
        step == 1 ? write : Cost.CPU_ONLY,
        () -> {
          int limit = roomBytes() * step / STEPS_PER_BLOCK;
          contents.fill(block.limit(limit));
          if (step == STEPS_PER_BLOCK || contents.isDone()) {
            writeBlock(file);
          } else {
            fillBlock(file, step + 1);
          }
        });
  }

  private int roomBytes() {
    return Math.min(run.blockSectors(), fileSectors - run.endSector()) * Sectors.PAYLOAD;
  }

  private void writeBlock(DiskFile file) {
    block.putInt(0, block.position() - Integer.BYTES);
    boolean last = contents.isDone() || run.endSector() + run.blockSectors() >= fileSectors;
    int length = last ? block.position() : block.capacity();
    int sector = run.endSector();
    int end = sector + device.sectorsFor(length);
    run = new Run(run.fileId(), run.stamp(), run.blockSectors(), end, run.sequence());
    new SectorFile(device, file, run.stamp())
        .write(
            sector,
            block.limit(length),
            last || ++blocks % BLOCKS_PER_SYNC == 0,
            Pace.atOnce(pace.work()),
            last ? () -> finish(file) : () -> nextBlock(file),
            failure(file));
  }

  private void finish(DiskFile file) {
    device.close(file);
    device.disk.syncFolder(device.then(_ -> done.accept(run), failure(file)));
  }

  private Consumer<IOException> failure(DiskFile file) {
    return _ -> {
      device.close(file);
      device.delete(run.name());
      done.accept(null);
    };
  }
}
