package io.steadytail.scheduler;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Measures every operation, and does background ones piece by piece, so that a foreground read
 * never queues behind much. A write is never held: foreground writes may follow it in the log.
 */
final class MeteredFile implements DiskFile {
  private final DiskFile file;
  private final DiskMeter meter;
  private int transfers;
  private boolean closing;

  MeteredFile(DiskFile file, DiskMeter meter) {
    this.file = file;
    this.meter = meter;
  }

  @Override
  public long sizeBytes() {
    return file.sizeBytes();
  }

  @Override
  public int readUnitBytes() {
    return file.readUnitBytes();
  }

  @Override
  public void read(long offset, MemorySegment into, Work work, Completion<Integer> done) {
    if (work == Work.FOREGROUND) {
      file.read(offset, into, work, meter.timed(Direction.READ, work, into.byteSize(), done));
    } else {
      new Reading(offset, into, work, done).next();
    }
  }

  @Override
  public void write(
      long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
    if (work == Work.FOREGROUND) {
      file.write(
          offset, from, sync, work, meter.timed(Direction.WRITE, work, from.byteSize(), done));
    } else {
      new Writing(offset, from, sync, work, done).next();
    }
  }

  @Override
  public void commit(
      long offset,
      MemorySegment from,
      long markOffset,
      MemorySegment mark,
      Work work,
      Completion<Boolean> done) {
    if (work == Work.FOREGROUND) {
      file.commit(
          offset,
          from,
          markOffset,
          mark,
          work,
          meter.timedCommit(from.byteSize() + mark.byteSize(), done));
    } else {
      var marking = new Writing(markOffset, mark, true, work, done);
      new Writing(offset, from, true, work, marking.afterStep(marking::next)).next();
    }
  }

  @Override
  public void sync(Work work, Completion<Boolean> done) {
    file.sync(work, meter.timed(Direction.WRITE, work, 0, done));
  }

  @Override
  public void truncate(long bytes, Work work, Completion<Boolean> done) {
    file.truncate(bytes, work, done);
  }

  @Override
  public void close() {
    closing = true;
    if (transfers == 0) {
      file.close();
    }
  }

  /** A background operation. The file stays open until its last piece is done. */
  private abstract class Transfer<T> implements Completion<T> {
    final long offset;
    final MemorySegment buffer;
    final Work work;
    private final Completion<T> done;
    long doneBytes;
    long pieceBytes;

    Transfer(long offset, MemorySegment buffer, Work work, Completion<T> done) {
      this.offset = offset;
      this.buffer = buffer;
      this.work = work;
      this.done = done;
      transfers++;
    }

    MemorySegment nextPiece(long mostBytes) {
      pieceBytes = Math.min(mostBytes, buffer.byteSize() - doneBytes);
      return buffer.asSlice(doneBytes, pieceBytes);
    }

    Completion<T> end() {
      if (--transfers == 0 && closing) {
        file.close();
      }
      return done;
    }

    @Override
    public void failed(IOException cause) {
      end().failed(cause);
    }
  }

  private final class Reading extends Transfer<Integer> {
    Reading(long offset, MemorySegment into, Work work, Completion<Integer> done) {
      super(offset, into, work, done);
    }

    void next() {
      MemorySegment piece = nextPiece(meter.pieceBytes());
      meter.whenReadFits(
          work,
          pieceBytes,
          () ->
              file.read(
                  offset + doneBytes,
                  piece,
                  work,
                  meter.timed(Direction.READ, work, pieceBytes, this)));
    }

    @Override
    public void succeeded(Integer bytes) {
      doneBytes += bytes;
      if (bytes < pieceBytes || doneBytes == buffer.byteSize()) {
        end().succeeded((int) doneBytes);
      } else {
        next();
      }
    }
  }

  private final class Writing extends Transfer<Boolean> {
    private final boolean sync;

    Writing(long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
      super(offset, from, work, done);
      this.sync = sync;
    }

    void next() {
      // Like reads, of which two pieces may be under way.
      MemorySegment piece = nextPiece(2L * meter.pieceBytes());
      boolean last = doneBytes + pieceBytes == buffer.byteSize();
      Completion<Boolean> timed = meter.timed(Direction.WRITE, work, pieceBytes, this);
      file.write(offset + doneBytes, piece, sync && last, work, timed);
    }

    @Override
    public void succeeded(Boolean result) {
      doneBytes += pieceBytes;
      if (doneBytes == buffer.byteSize()) {
        end().succeeded(result);
      } else {
        next();
      }
    }
  }
}
