package io.steadytail.testkit;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One process's use of a {@link SimDisk}. Each operation takes effect after a random delay. */
final class SimMount implements Disk {
  private final SimDisk disk;
  private final Loop loop;
  private final List<Write> writesInFlight = new ArrayList<>();
  private final List<Runnable> hanging = new ArrayList<>();
  private boolean cutOff;

  SimMount(SimDisk disk, Loop loop) {
    this.disk = disk;
    this.loop = loop;
  }

  void cutOff() {
    cutOff = true;
    for (Write write : writesInFlight) {
      long sectors = write.from.byteSize() / SimFile.SECTOR_BYTES;
      long begun = disk.random.nextLong(sectors + 1) * SimFile.SECTOR_BYTES;
      if (begun > 0 && write.fits()) {
        write.file.write(write.offset, write.from.asSlice(0, begun));
      }
    }
    writesInFlight.clear();
  }

  void resume() {
    hanging.forEach(this::later);
    hanging.clear();
  }

  @Override
  public int alignmentBytes() {
    return SimFile.SECTOR_BYTES;
  }

  @Override
  public void list(Completion<List<String>> done) {
    later(() -> done.succeeded(disk.fileNames()));
  }

  @Override
  public void open(String name, Completion<DiskFile> done) {
    later(
        () -> {
          SimFile file = disk.files.get(name);
          if (disk.forbiddenPrefix != null && name.startsWith(disk.forbiddenPrefix)) {
            done.failed(new AccessDeniedException(name));
            return;
          } else if (file == null && disk.lacksInodes) {
            done.failed(new IOException("No space left on device"));
            return;
          } else if (file == null) {
            var created = new SimFile();
            disk.changeNames(names -> names.put(name, created));
            file = created;
          }
          done.succeeded(new OpenFile(file));
        });
  }

  @Override
  public void rename(String from, String to, Completion<Boolean> done) {
    later(
        () -> {
          if (!disk.files.containsKey(from)) {
            done.failed(new NoSuchFileException(from));
            return;
          }
          disk.rename(from, to);
          done.succeeded(true);
        });
  }

  @Override
  public void delete(String name, Completion<Boolean> done) {
    later(
        () -> {
          boolean existed = disk.files.containsKey(name);
          disk.changeNames(names -> names.remove(name));
          done.succeeded(existed);
        });
  }

  @Override
  public void syncFolder(Completion<Boolean> done) {
    later(
        () -> {
          if (disk.happens(disk.syncErrorRate)) {
            done.failed(new IOException("simulated sync error"));
          } else {
            disk.syncNames();
            done.succeeded(true);
          }
        });
  }

  @Override
  public void freeBytes(Completion<Long> done) {
    later(() -> done.succeeded(Math.max(0, disk.capacityBytes - disk.usedBytes())));
  }

  private void later(Runnable operation) {
    if (cutOff) {
      return;
    }
    loop.schedule(
        disk.drawLatencyNanos(),
        () -> {
          if (disk.hung) {
            hanging.add(operation);
          } else if (!cutOff) {
            operation.run();
          }
        });
  }

  private final class Write {
    final SimFile file;
    final long offset;
    final MemorySegment from;

    Write(SimFile file, long offset, MemorySegment from) {
      this.file = file;
      this.offset = offset;
      this.from = from;
    }

    boolean fits() {
      long growth = offset + from.byteSize() - file.size();
      long needed = disk.copiesOnWrite ? Math.max(growth, from.byteSize()) : growth;
      return needed <= 0
          || disk.usedBytes() + needed <= Math.min(disk.capacityBytes, disk.quotaBytes);
    }
  }

  private final class OpenFile implements DiskFile {
    private final SimFile file;
    private boolean closed;

    OpenFile(SimFile file) {
      this.file = file;
    }

    @Override
    public long sizeBytes() {
      return file.size();
    }

    @Override
    public void read(long offset, MemorySegment into, Work work, Completion<Integer> done) {
      checkUse(offset, into);
      later(
          () -> {
            if (disk.happens(disk.readErrorRate)) {
              done.failed(new IOException("simulated read error"));
            } else {
              done.succeeded(file.read(offset, into));
            }
          });
    }

    @Override
    public void write(
        long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
      checkUse(offset, from);
      start(offset, from, sync, work, done);
    }

    @Override
    public void commit(
        long offset,
        MemorySegment from,
        long markOffset,
        MemorySegment mark,
        Work work,
        Completion<Boolean> done) {
      checkUse(markOffset, mark);
      Completion<Boolean> thenMark =
          done.afterStep(() -> start(markOffset, mark, true, work, done));
      write(offset, from, true, work, thenMark);
    }

    private void start(
        long offset, MemorySegment from, boolean sync, Work work, Completion<Boolean> done) {
      var write = new Write(file, offset, from);
      writesInFlight.add(write);
      later(
          () -> {
            writesInFlight.remove(write);
            if (!write.fits()) {
              done.failed(new IOException("No space left on device"));
              return;
            }
            boolean fails = disk.happens(disk.writeErrorRate);
            if (!fails || disk.random.nextBoolean()) {
              file.write(offset, from);
            }
            if (fails) {
              done.failed(new IOException("simulated write error"));
            } else if (sync) {
              sync(work, done);
            } else {
              done.succeeded(true);
            }
          });
    }

    @Override
    public void sync(Work work, Completion<Boolean> done) {
      BitSet sectors = file.unsynced();
      later(
          () -> {
            if (disk.happens(disk.syncErrorRate)) {
              file.store(sectors, disk.random.nextInt(3) / 2.0, disk.random);
              done.failed(new IOException("simulated sync error"));
            } else {
              file.store(sectors, 1, disk.random);
              done.succeeded(true);
            }
          });
    }

    @Override
    public void truncate(long bytes, Work work, Completion<Boolean> done) {
      later(
          () -> {
            file.truncate((int) Math.min(bytes, file.size()));
            sync(work, done);
          });
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkUse(long offset, MemorySegment buffer) {
      Invariant.check(!closed, "a closed file is not used");
      Invariant.check(
          (offset | buffer.byteSize() | buffer.address()) % alignmentBytes() == 0,
          "offsets, lengths and addresses are aligned");
    }
  }
}
