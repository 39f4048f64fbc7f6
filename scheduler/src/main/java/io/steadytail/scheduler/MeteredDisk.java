package io.steadytail.scheduler;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import java.util.List;

/** A disk whose files are {@link MeteredFile}s. */
record MeteredDisk(Disk disk, DiskMeter meter) implements Disk {
  @Override
  public void open(String name, Completion<DiskFile> done) {
    disk.open(
        name, Completion.of(file -> done.succeeded(new MeteredFile(file, meter)), done::failed));
  }

  @Override
  public int alignmentBytes() {
    return disk.alignmentBytes();
  }

  @Override
  public void list(Completion<List<String>> done) {
    disk.list(done);
  }

  @Override
  public void rename(String from, String to, Completion<Boolean> done) {
    disk.rename(from, to, done);
  }

  @Override
  public void delete(String name, Completion<Boolean> done) {
    disk.delete(name, done);
  }

  @Override
  public void syncFolder(Completion<Boolean> done) {
    disk.syncFolder(done);
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    disk.freeBytes(done);
  }
}
