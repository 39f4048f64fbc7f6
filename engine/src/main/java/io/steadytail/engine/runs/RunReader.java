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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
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

  /** By sector, the blocks that wait for an earlier one. */
  private final Map<Integer, Block> arrived = new HashMap<>();

  private BooleanSupplier wanted = () -> true;
  private int nextToRead = Label.SECTORS;
  private int nextToTake = Label.SECTORS;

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

  /**
   * Has it end early, as at a short file, if this is false when a read's turn comes. Read one block
   * at a time.
   */
  public RunReader onlyWhile(BooleanSupplier condition) {
    wanted = condition;
    return this;
  }

  /**
   * @param inFlight how many blocks it reads at once
   */
  public void start(int inFlight, Consumer<IOException> failed) {
    device.open(
        run.name(), file -> readMore(new SectorFile(device, file, run.stamp()), inFlight), failed);
  }

  private void readMore(SectorFile file, int count) {
    for (int i = 0; i < count && hasBlockAt(file, nextToRead); i++) {
      int sector = nextToRead;
      nextToRead += run.blockSectors();
      int length = Math.min(run.blockSectors(), run.endSector() - sector) * Sectors.PAYLOAD;
      file.from(sector)
          .read(0, length, paceFor(file), span -> take(file, sector, new Block(span, length)));
    }
    if (nextToTake == nextToRead) {
      end(file, nextToRead >= run.endSector());
    }
  }

  private Pace paceFor(SectorFile file) {
    return new Pace(
        pace.work(),
        (cost, step) ->
            pace.step(
                cost,
                () -> {
                  if (wanted.getAsBoolean()) {
                    step.run();
                  } else {
                    end(file, false);
                  }
                }));
  }

  private void end(SectorFile file, boolean whole) {
    device.close(file.file());
    device.soon(() -> done.accept(whole));
  }

  /** A read leaves for the disk only once its task has ended, so a block gets a later one. */
  private void take(SectorFile file, int sector, Block block) {
    arrived.put(sector, block);
    int taken = 0;
    for (; arrived.containsKey(nextToTake); nextToTake += run.blockSectors(), taken++) {
      Block next = Objects.requireNonNull(arrived.remove(nextToTake));
      device.soon(() -> each.accept(next));
    }
    readMore(file, taken);
  }

  private boolean hasBlockAt(SectorFile file, int sector) {
    return sector < run.endSector() && (long) sector * Sectors.BYTES < file.file().sizeBytes();
  }
}
