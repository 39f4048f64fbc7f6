package io.steadytail.engine.io;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's loop, disk and pacer. Once it is closed, none of the store's callbacks runs. */
public final class Device {
  private static final Logger LOG = LoggerFactory.getLogger(Device.class);
  private static final long RETRY_NANOS = 20_000_000;
  private static final long QUIET_NANOS = 10_000_000_000L;

  public final Loop loop;
  public final Disk disk;
  public final Counters counters = new Counters();

  final Buffers buffers;
  final Sectors sectors = new Sectors();
  final int sectorsPerBlock;
  final int sectorsPerSlice;

  private final Pacer pacer;
  private final Set<DiskFile> openFiles = new LinkedHashSet<>();
  private long lastWarningNanos;
  private boolean closed;

  public Device(Loop loop, Disk disk, Pacer pacer, int sliceBytes) {
    this.loop = loop;
    this.disk = disk;
    this.pacer = pacer;
    int alignment = Math.max(Sectors.BYTES, disk.alignmentBytes());
    Invariant.check(Sectors.MAX_ALIGNMENT % alignment == 0, "the alignment divides 4 KiB");
    buffers = new Buffers(alignment);
    sectorsPerBlock = alignment / Sectors.BYTES;
    sectorsPerSlice = sliceBytes / Sectors.BYTES;
  }

  /** The sectors that a write of this much takes, with its padding. */
  public int sectorsFor(int payloadBytes) {
    return Math.ceilDiv(payloadBytes, Sectors.PAYLOAD * sectorsPerBlock) * sectorsPerBlock;
  }

  /** Steps that wait their turn in the pacer's queue for one kind of work. */
  public Pace paced(Work work) {
    return new Pace(work, (cost, step) -> pacer.submit(work, cost, guarded(step)));
  }

  /** Steps that writes will soon wait for: paced, but never held back. */
  public Pace pressing() {
    return new Pace(Work.COMPACTION, paced(Work.FOREGROUND).gate());
  }

  public void reportDebt(double urgency) {
    pacer.reportDebt(Work.COMPACTION, urgency);
  }

  public void reportFull() {
    pacer.reportFull();
  }

  public boolean isCompactionHeld() {
    return pacer.isCompactionHeld();
  }

  public void soon(Runnable task) {
    loop.execute(guarded(task));
  }

  public Loop.Timer after(long nanos, Runnable task) {
    return loop.schedule(nanos, guarded(task));
  }

  public void retry(Runnable task) {
    after(RETRY_NANOS, task);
  }

  public <T> Completion<T> then(Consumer<T> succeeded, Consumer<IOException> failed) {
    return new Completion<>() {
      @Override
      public void succeeded(T result) {
        if (!closed) {
          succeeded.accept(result);
        }
      }

      @Override
      public void failed(IOException cause) {
        if (!closed) {
          warn(cause);
          failed.accept(cause);
        }
      }
    };
  }

  public void open(String name, Consumer<DiskFile> opened, Consumer<IOException> failed) {
    disk.open(
        name,
        new Completion<>() {
          @Override
          public void succeeded(DiskFile file) {
            if (closed) {
              file.close();
            } else {
              openFiles.add(file);
              opened.accept(file);
            }
          }

          @Override
          public void failed(IOException cause) {
            then(opened, failed).failed(cause);
          }
        });
  }

  public void close(DiskFile file) {
    if (openFiles.remove(file)) {
      file.close();
    }
  }

  /** A file that can't be deleted now is deleted at the next opening. */
  public void delete(String name) {
    disk.delete(name, then(_ -> {}, _ -> {}));
  }

  public boolean isClosed() {
    return closed;
  }

  public void shutDown() {
    closed = true;
    openFiles.forEach(DiskFile::close);
    openFiles.clear();
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      if (!closed) {
        task.run();
      }
    };
  }

  private void warn(IOException cause) {
    if (counters.diskErrors++ == 0 || loop.nowNanos() - lastWarningNanos > QUIET_NANOS) {
      lastWarningNanos = loop.nowNanos();
      LOG.warn("Disk error ({} so far): {}", counters.diskErrors, cause.toString());
    }
  }
}
