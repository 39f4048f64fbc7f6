package io.steadytail.cluster.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One small value in one file, replaced atomically.
 *
 * <p>Layout: the CRC-32C of all that follows, the format version and the length, four bytes each,
 * and then JSON. A file that fails its check counts as missing, since peers can replace it.
 */
public final class SavedFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(SavedFile.class);

  /** Version 1 had fields that its releases insist on, and that are now ignored. */
  private static final int FORMAT_VERSION = 2;

  private static final int HEADER_BYTES = 12;
  private static final int MAX_BYTES = 16 << 20;
  private static final int MAX_WAITING = 1024;

  private final Loop loop;
  private final Disk disk;
  private final String name;
  private final String draft;
  private final Class<T> type;
  private final List<Runnable> waitingForThisWrite = new ArrayList<>();
  private final List<Runnable> waitingForNextWrite = new ArrayList<>();
  private MemorySegment buffer = MemorySegment.NULL;
  private @Nullable T unsaved;
  private boolean writing;
  private boolean failing;

  public SavedFile(Loop loop, Disk disk, String name, Class<T> type) {
    this.loop = loop;
    this.disk = disk;
    this.name = name;
    draft = name + ".new";
    this.type = type;
  }

  /** Hands over null if the file is missing or damaged. A read error is neither (R11). */
  public void load(Consumer<@Nullable T> done) {
    Consumer<IOException> unreadable =
        cause -> {
          if (!failing) {
            failing = true;
            LOG.warn(
                "Can't read the control file '{}', and will keep trying. If its disk won't recover,"
                    + " delete the file, and peers will replace it: {}",
                name,
                cause.toString());
          }
          loop.schedule(SECONDS.toNanos(1), () -> load(done));
        };
    Runnable open = () -> disk.open(name, step(file -> read(file, done, unreadable), unreadable));
    disk.list(step(names -> settleDraft(names, open, unreadable), unreadable));
  }

  /** Saves a value that won't change, unless a later one overtakes it. Failures are retried. */
  public void save(T value) {
    unsaved = value;
    if (!writing) {
      writing = true;
      loop.execute(this::write);
    }
  }

  /** Runs a task once the last value is durable. Tasks are dropped while the disk is stuck. */
  public void whenSaved(Runnable task) {
    List<Runnable> queue = unsaved == null ? waitingForThisWrite : waitingForNextWrite;
    if (!writing) {
      task.run();
    } else if (queue.size() + waitingForThisWrite.size() < MAX_WAITING) {
      queue.add(task);
    }
  }

  /** Without a journal, a rename that was cut off can leave the file both names, or the draft's. */
  private void settleDraft(List<String> names, Runnable then, Consumer<IOException> failed) {
    if (!names.contains(draft)) {
      then.run();
    } else if (names.contains(name)) {
      disk.delete(draft, step(_ -> then.run(), _ -> then.run()));
    } else {
      disk.rename(draft, name, step(_ -> then.run(), failed));
    }
  }

  private void read(DiskFile file, Consumer<@Nullable T> done, Consumer<IOException> unreadable) {
    if (file.sizeBytes() == 0) {
      file.close();
      done.accept(null);
      return;
    }
    MemorySegment into = aligned((int) Math.min(file.sizeBytes(), MAX_BYTES));
    Consumer<Integer> parse = bytes -> parse(into.asSlice(0, bytes).asByteBuffer(), done);
    file.read(0, into, Work.FOREGROUND, step(parse, unreadable));
    file.close();
  }

  private void parse(ByteBuffer in, Consumer<@Nullable T> done) {
    failing = false;
    T value = decode(in, name, type);
    if (value == null) {
      LOG.warn("The control file '{}' will be replaced from peers: its checksum is wrong", name);
    }
    done.accept(value);
  }

  /** What a file's bytes hold, or null if they are damaged. */
  public static <T> @Nullable T decode(ByteBuffer in, String name, Class<T> type) {
    int length = in.limit() < HEADER_BYTES ? -1 : in.getInt(8);
    if (length < 0 || length > in.limit() - HEADER_BYTES || in.getInt(0) != checksum(in, length)) {
      return null;
    } else if (in.getInt(4) < 1 || in.getInt(4) > FORMAT_VERSION) {
      throw new IllegalStateException(
          "the control file '%s' has format version %d, and this release reads versions 1 to %d"
              .formatted(name, in.getInt(4), FORMAT_VERSION));
    }
    byte[] json = new byte[length];
    in.get(HEADER_BYTES, json);
    return Json.read(json, type);
  }

  private void write() {
    T value = unsaved;
    if (value == null) {
      return;
    }
    unsaved = null;
    waitingForThisWrite.addAll(waitingForNextWrite);
    waitingForNextWrite.clear();
    byte[] json = Json.write(value);
    MemorySegment from = aligned(HEADER_BYTES + json.length);
    ByteBuffer out = from.asByteBuffer();
    out.putInt(4, FORMAT_VERSION).putInt(8, json.length).put(HEADER_BYTES, json);
    out.putInt(0, checksum(out, json.length));

    Consumer<IOException> retry = cause -> retry(value, cause);
    Completion<Boolean> renamed = step(_ -> disk.syncFolder(step(_ -> saved(), retry)), retry);
    Completion<Boolean> written = step(_ -> disk.rename(draft, name, renamed), retry);
    Consumer<DiskFile> fill =
        file -> {
          file.write(0, from, true, Work.FOREGROUND, written);
          file.close();
        };
    disk.open(draft, step(fill, retry));
  }

  private void saved() {
    failing = false;
    List<Runnable> ready = List.copyOf(waitingForThisWrite);
    waitingForThisWrite.clear();
    writing = unsaved != null;
    write();
    ready.forEach(Runnable::run);
  }

  private void retry(T value, IOException cause) {
    if (!failing) {
      failing = true;
      LOG.warn(
          "Can't save the control file '{}', and will keep trying: {}", name, cause.toString());
    }
    if (unsaved == null) {
      unsaved = value;
    }
    loop.schedule(SECONDS.toNanos(1), this::write);
  }

  private MemorySegment aligned(int bytes) {
    long size = (long) Math.ceilDiv(bytes, disk.alignmentBytes()) * disk.alignmentBytes();
    if (buffer.byteSize() < size) {
      buffer = Arena.ofAuto().allocate(size + size / 2, disk.alignmentBytes());
    }
    return buffer.asSlice(0, size);
  }

  private static int checksum(ByteBuffer file, int length) {
    CRC32C crc = new CRC32C();
    crc.update(file.slice(4, HEADER_BYTES - 4 + length));
    return (int) crc.getValue();
  }

  private static <R> Completion<R> step(Consumer<R> next, Consumer<IOException> onFailure) {
    return new Completion<>() {
      @Override
      public void succeeded(R result) {
        next.accept(result);
      }

      @Override
      public void failed(IOException cause) {
        onFailure.accept(cause);
      }
    };
  }
}
