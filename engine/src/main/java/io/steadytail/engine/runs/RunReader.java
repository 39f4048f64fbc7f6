package io.steadytail.engine.runs;

import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a run's blocks in order. Damage to one doesn't affect the others. */
public final class RunReader {
  /** A block as it was read. */
  public record Block(Span span, int length) {
    public boolean isIntact() {
      return span.worst() == Sectors.Verdict.INTACT;
    }

    /** Null if it is damaged. */
    @Nullable List<Change> changes() {
      ByteBuffer bytes = span.view(0, length);
      int used = bytes.getInt();
      if (!isIntact() || used < 0 || used > bytes.remaining()) {
        return null;
      }
      try {
        return ChangeCodec.readAll(bytes.limit(Integer.BYTES + used), 0);
      } catch (MalformedException _) {
        return null;
      }
    }
  }

  private final Device device;
  private final Run run;
  private final Pace pace;
  private final Consumer<Block> each;
  private final Consumer<Boolean> done;

  /**
   * @param done hears whether the file had its full length
   */
  public RunReader(
      Device device, Run run, Pace pace, Consumer<Block> each, Consumer<Boolean> done) {
    this.device = device;
    this.run = run;
    this.pace = pace;
    this.each = each;
    this.done = done;
  }

  public void start(Consumer<IOException> failed) {
    device.open(
        run.name(), file -> read(new SectorFile(device, file, run.stamp()), Label.SECTORS), failed);
  }

  private void read(SectorFile file, int sector) {
    if (!hasBlockAt(file, sector)) {
      device.close(file.file());
      device.soon(() -> done.accept(sector >= run.endSector()));
      return;
    }
    int length = Math.min(run.blockSectors(), run.endSector() - sector) * Sectors.PAYLOAD;
    file.from(sector).read(0, length, pace, span -> take(file, sector, new Block(span, length)));
  }

  /** A read leaves for the disk only once its task has ended, so the block gets a later one. */
  private void take(SectorFile file, int sector, Block block) {
    int next = sector + run.blockSectors();
    boolean more = hasBlockAt(file, next);
    if (more) {
      read(file, next);
    }
    device.soon(
        () -> {
          each.accept(block);
          if (!more) {
            read(file, next);
          }
        });
  }

  private boolean hasBlockAt(SectorFile file, int sector) {
    return sector < run.endSector() && (long) sector * Sectors.BYTES < file.file().sizeBytes();
  }
}
