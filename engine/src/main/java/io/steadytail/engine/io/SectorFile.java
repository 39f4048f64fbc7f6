package io.steadytail.engine.io;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.io.Buffers.Buffer;
import io.steadytail.engine.io.Sectors.Verdict;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * One use of a file, read and written a slice at a time so that other requests get in between.
 * Sector n carries {@code stamp + n}, which ties it to this use and to its place.
 */
public record SectorFile(Device device, DiskFile file, long stamp, long originBytes) {

  public SectorFile(Device device, DiskFile file, long stamp) {
    this(device, file, stamp, 0);
  }

  /** The part from a sector onward, which reaches places too far for an offset. */
  public SectorFile from(int sector) {
    return new SectorFile(
        device, file, stamp + sector, originBytes + (long) sector * Sectors.BYTES);
  }

  /** Reads payload. Errors end up in the span's verdicts. */
  public void read(int offset, int length, Pace pace, Consumer<Span> done) {
    var span = new Span(offset, length);
    int block = sectorsPerRead();
    new Read(span, pace, done, span.firstSector / block * block).next();
  }

  /**
   * Makes one attempt to read about a slice. The sectors are only lent, and an error gives none.
   */
  public void readInPlace(int offset, int length, Work work, Consumer<RawSectors> done) {
    int block = sectorsPerRead();
    int first = offset / Sectors.PAYLOAD / block * block;
    int end = Math.ceilDiv(offset + length, Sectors.PAYLOAD * block) * block;
    int bytes = (end - first) * Sectors.BYTES;
    Buffer buffer = device.buffers.take(bytes);
    Consumer<Integer> lend =
        got -> {
          done.accept(
              new RawSectors(device.sectors, buffer.bytes(), stamp, first, got / Sectors.BYTES));
          device.buffers.give(buffer);
        };
    file.read(
        originBytes + (long) first * Sectors.BYTES,
        buffer.memory().asSlice(0, bytes),
        work,
        device.then(lend, _ -> lend.accept(0)));
  }

  /**
   * Writes a buffer, from 0 to its limit, at the start of a sector. It must not change meanwhile.
   */
  public void write(
      int sector,
      ByteBuffer payload,
      boolean sync,
      Pace pace,
      Runnable done,
      Consumer<IOException> failed) {
    write(sector, sector + device.sectorsFor(payload.limit()), payload, sync, pace, done, failed);
  }

  /** The same, padded up to a sector. */
  public void write(
      int sector,
      int end,
      ByteBuffer payload,
      boolean sync,
      Pace pace,
      Runnable done,
      Consumer<IOException> failed) {
    write(sector, end, Pieces.of(payload), sync, pace, done, failed);
  }

  public void write(
      int sector,
      int end,
      Pieces payload,
      boolean sync,
      Pace pace,
      Runnable done,
      Consumer<IOException> failed) {
    new Write(payload, sector, end, sync, pace, done, failed).next();
  }

  /** Writes empty sectors, and syncs. */
  public void fill(int sector, int end, Pace pace, Runnable done, Consumer<IOException> failed) {
    new Write(new Pieces(), sector, end, true, pace, done, failed).next();
  }

  private int sectorsPerRead() {
    return Math.clamp(file.readUnitBytes() / Sectors.BYTES, 1, device.sectorsPerBlock);
  }

  private final class Read {
    private final Span span;
    private final Pace pace;
    private final Consumer<Span> done;
    private int sector;
    private int attempts;

    Read(Span span, Pace pace, Consumer<Span> done, int sector) {
      this.span = span;
      this.pace = pace;
      this.done = done;
      this.sector = sector;
    }

    void next() {
      int block = sectorsPerRead();
      int left = Math.ceilDiv(span.endSector() - sector, block) * block;
      if (left <= 0) {
        done.accept(span);
        return;
      }
      int bytes = Math.min(left, device.sectorsPerSlice) * Sectors.BYTES;
      pace.step(new Cost(1, bytes, 0, 0), () -> start(bytes));
    }

    private void start(int bytes) {
      Buffer buffer = device.buffers.take(bytes);
      span.diskReads++;
      long offset = originBytes + (long) sector * Sectors.BYTES;
      file.read(
          offset,
          buffer.memory().asSlice(0, bytes),
          pace.work(),
          device.then(
              got -> {
                if (got < bytes && offset + got < file.sizeBytes()) {
                  // Linux reports an error in the middle of a read in this way.
                  failed(buffer, bytes, new IOException("a read ended early"));
                } else {
                  take(buffer, bytes, got, Verdict.DAMAGED);
                }
              },
              cause -> failed(buffer, bytes, cause)));
    }

    private void failed(Buffer buffer, int bytes, IOException cause) {
      device.readFailed(
          file,
          cause,
          ++attempts,
          () -> {
            device.buffers.give(buffer);
            next();
          },
          () -> take(buffer, bytes, 0, Verdict.UNREADABLE));
    }

    private void take(Buffer buffer, int bytes, int got, Verdict ofTheRest) {
      int end = Math.min(sector + bytes / Sectors.BYTES, span.endSector());
      for (int s = Math.max(sector, span.firstSector); s < end; s++) {
        int at = (s - sector) * Sectors.BYTES;
        span.verdicts[s - span.firstSector] =
            at + Sectors.BYTES > got
                ? ofTheRest
                : device.sectors.judge(buffer.bytes(), at, stamp + s);
        int start = s * Sectors.PAYLOAD;
        int from = Math.max(start, span.offset);
        int to = Math.min(start + Sectors.PAYLOAD, span.offset + span.bytes.length);
        buffer.bytes().get(at + from - start, span.bytes, from - span.offset, to - from);
      }
      device.buffers.give(buffer);
      sector += bytes / Sectors.BYTES;
      attempts = 0;
      next();
    }
  }

  private final class Write {
    private final Pieces payload;
    private final int end;
    private final boolean sync;
    private final Pace pace;
    private final Runnable done;
    private final Consumer<IOException> failed;
    private int sector;

    Write(
        Pieces payload,
        int sector,
        int end,
        boolean sync,
        Pace pace,
        Runnable done,
        Consumer<IOException> failed) {
      this.payload = payload;

      this.sector = sector;
      this.end = end;
      this.sync = sync;
      this.pace = pace;
      this.done = done;
      this.failed = failed;
    }

    void next() {
      if (sector == end) {
        done.run();
        return;
      }
      // Each step is a trip to another thread. Clients wait for the last, and copies are many.
      int slices =
          switch (pace.work()) {
            case FOREGROUND -> 2;
            case REPAIR, REBALANCE -> 4;
            case COMPACTION, SCRUB -> 1;
          };
      int bytes = Math.min(end - sector, slices * device.sectorsPerSlice) * Sectors.BYTES;
      pace.step(new Cost(0, 0, bytes, 0), () -> start(bytes));
    }

    private void start(int bytes) {
      Buffer buffer = device.buffers.take(bytes);
      long offset = originBytes + (long) sector * Sectors.BYTES;
      for (int at = 0; at < bytes; at += Sectors.BYTES) {
        device.sectors.frame(buffer.bytes(), at, payload, stamp + sector++);
      }
      device.counters.writtenBytes += bytes;
      file.write(
          offset,
          buffer.memory().asSlice(0, bytes),
          sync && sector == end,
          pace.work(),
          device.then(
              _ -> {
                device.buffers.give(buffer);
                next();
              },
              cause -> {
                device.buffers.give(buffer);
                failed.accept(cause);
              }));
    }
  }
}
