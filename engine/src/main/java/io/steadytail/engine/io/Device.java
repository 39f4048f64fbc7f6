package io.steadytail.engine.io;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's loop, disk and pacer. Once it is closed, none of the store's callbacks runs. */
public final class Device {
  private static final Logger LOG = LoggerFactory.getLogger(Device.class);
  private static final long RETRY_NANOS = 20_000_000;
  private static final int QUICK_READ_ATTEMPTS = 4;
  private static final int INSISTENT_READ_ATTEMPTS = 250;
  private static final long QUIET_NANOS = 10_000_000_000L;

  public final Loop loop;
  public final Disk disk;
  public final Counters counters = new Counters();

  public final Denials denials = new Denials();
  final Buffers buffers;
  final Sectors sectors = new Sectors();
  final int sectorsPerBlock;
  final int sectorsPerSlice;

  private final Pacer pacer;
  private final Map<DiskFile, String> openFiles = new LinkedHashMap<>();
  private @Nullable Consumer<IOException> onUnreadable;
  private long lastWarningNanos;
  private long answers;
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

  public void reportDebt(Work work, double urgency) {
    pacer.reportDebt(work, urgency);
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
          answers++;
          succeeded.accept(result);
        }
      }

      @Override
      public void failed(IOException cause) {
        if (!closed) {
          warn(cause);
          denials.onError(cause);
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
              openFiles.put(file, name);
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
    if (openFiles.remove(file) != null) {
      file.close();
    }
  }

  /** A file that can't be deleted now is deleted at the next opening. */
  public void delete(String name) {
    disk.delete(name, then(_ -> {}, _ -> {}));
  }

  /**
   * While a listener is set, no read ends in an error: it is tried for some seconds, and then the
   * listener hears of it instead. So recovery can't take an error for damage (R11).
   */
  public void insistOnReads(@Nullable Consumer<IOException> gaveUp) {
    onUnreadable = gaveUp;
  }

  /** Decides what follows a failed attempt to read. */
  void readFailed(DiskFile file, IOException cause, int attempts, Runnable again, Runnable accept) {
    if (attempts < QUICK_READ_ATTEMPTS) {
      again.run();
    } else if (onUnreadable == null) {
      accept.run();
    } else if (attempts < INSISTENT_READ_ATTEMPTS) {
      retry(again);
    } else {
      onUnreadable.accept(
          new IOException(
              "the disk fails to read %s (%s). Nothing was changed, so start again once it works"
                  .formatted(openFiles.get(file), cause.getMessage()),
              cause));
    }
  }

  /** How many operations have succeeded. */
  public long answers() {
    return answers;
  }

  public boolean isClosed() {
    return closed;
  }

  public void shutDown() {
    closed = true;
    openFiles.keySet().forEach(DiskFile::close);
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
