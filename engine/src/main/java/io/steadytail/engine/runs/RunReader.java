package io.steadytail.engine.runs;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a run's blocks in order. Damage to one doesn't affect the others. */
public final class RunReader {
  /** A block as it was read. */
  public record Block(Span span, int length) {
    public boolean isIntact() {
      return span.worst() == Sectors.Verdict.INTACT;
    }

    /** Its encoded changes, or null if it is damaged. */
    @Nullable ByteBuffer changes() {
      ByteBuffer bytes = span.view(0, length);
      int used = bytes.getInt();
      return !isIntact() || used < 0 || used > bytes.remaining()
          ? null
          : bytes.limit(Integer.BYTES + used);
    }
  }

  private final Device device;
  private final Run run;
  private final SectorFile file;
  private int sector = Label.SECTORS;

  private RunReader(Device device, Run run, SectorFile file) {
    this.device = device;
    this.run = run;
    this.file = file;
  }

  public static void open(
      Device device, Run run, Consumer<RunReader> opened, Consumer<IOException> failed) {
    device.open(
        run.name(),
        file -> opened.accept(new RunReader(device, run, new SectorFile(device, file, run.stamp()))),
        failed);
  }

  public boolean hasNext() {
    return sector < run.endSector() && (long) sector * Sectors.BYTES < file.file().sizeBytes();
  }

  /** Several may be under way, and they may end in any order. */
  public void readNext(Pace pace, Consumer<Block> done) {
    int length = Math.min(run.blockSectors(), run.endSector() - sector) * Sectors.PAYLOAD;
    SectorFile block = file.from(sector);
    sector += run.blockSectors();
    block.read(0, length, pace, span -> done.accept(new Block(span, length)));
  }

  /** Says whether it came to the run's end, which it can't if the file is short. */
  public boolean close() {
    device.close(file.file());
    return sector >= run.endSector();
  }
}
