package io.steadytail.scheduler.model;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** One endless file with no contents, on a {@link Device}. */
record ModelDisk(Loop loop, Device device) implements Disk, DiskFile {
  @Override
  public void open(String name, Completion<DiskFile> done) {
    done.succeeded(this);
  }

  @Override
  public void read(long offset, MemorySegment into, Work work, Completion<Integer> done) {
    int bytes = (int) into.byteSize();
    device.start(false, bytes, () -> loop.execute(() -> done.succeeded(bytes)));
  }

  @Override
  public void write(
      long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
    device.start(true, from.byteSize(), () -> loop.execute(() -> done.succeeded(true)));
  }

  @Override
  public void commit(
      long offset,
      MemorySegment from,
      long markOffset,
      MemorySegment mark,
      Work work,
      Completion<Boolean> done) {
    write(
        offset, from, true, work, done.afterStep(() -> write(markOffset, mark, true, work, done)));
  }

  @Override
  public void sync(Work work, Completion<Boolean> done) {
    write(0, MemorySegment.NULL, true, work, done);
  }

  @Override
  public int alignmentBytes() {
    return 512;
  }

  @Override
  public long sizeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {}

  @Override
  public void truncate(long bytes, Work work, Completion<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void list(Completion<List<String>> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void rename(String from, String to, Completion<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void delete(String name, Completion<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void syncFolder(Completion<Boolean> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    throw new UnsupportedOperationException();
  }
}
