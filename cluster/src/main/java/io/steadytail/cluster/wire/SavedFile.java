package io.steadytail.cluster.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import java.io.IOException;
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
 *
 * <p>Each of the file's {@link Halves} has a copy. Those of a file {@link #withReserve} have room
 * to spare, so that the value can grow on a full disk.
 */
public final class SavedFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(SavedFile.class);

  /** Up to version 2, maps had a layout that could not grow. */
  private static final int FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 12;
  private static final int MAX_WAITING = 1024;

  /** While nodes are added, the Raft log gains about 100 KiB from one snapshot to the next. */
  private static final int LEAST_GROWTH_BYTES = 256 << 10;

  private static final int SMALL_GROWTH_BYTES = 8 << 10;

  private final Loop loop;
  private final Halves halves;
  private final String name;
  private final Class<T> type;
  private final boolean reserves;
  private final List<Runnable> waitingForThisWrite = new ArrayList<>();
  private final List<Runnable> waitingForNextWrite = new ArrayList<>();
  private @Nullable T unsaved;
  private boolean growsLittle;
  private boolean writing;
  private boolean failing;

  public SavedFile(Loop loop, Disk disk, String name, Class<T> type) {
    this(loop, disk, name, type, false);
  }

  private SavedFile(Loop loop, Disk disk, String name, Class<T> type, boolean reserves) {
    this.loop = loop;
    this.name = name;
    halves = new Halves(disk, name, SavedFile::soundLength);
    this.type = type;
    this.reserves = reserves;
  }

  /** One that can still be saved, and can grow to twice its size, once its disk is full. */
  public static <T> SavedFile<T> withReserve(Loop loop, Disk disk, String name, Class<T> type) {
    return new SavedFile<>(loop, disk, name, type, true);
  }

  /** The same, but it can grow only by some dozens of members. */
  public static <T> SavedFile<T> withSmallReserve(
      Loop loop, Disk disk, String name, Class<T> type) {
    SavedFile<T> file = withReserve(loop, disk, name, type);
    file.growsLittle = true;
    return file;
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
    halves.read(record -> secureLoaded(record, done), unreadable);
  }

  /** Whether it was loaded with one copy, as 0.4.0 wrote it. Only a save then makes its reserve. */
  public boolean hadOneCopy() {
    return !halves.foundSecond();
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

  /** If the disk takes no write the node still starts, but the value doesn't yet count as saved. */
  private void secureLoaded(byte @Nullable [] record, Consumer<@Nullable T> done) {
    failing = false;
    if (record == null) {
      done.accept(null);
      return;
    }
    T value = decode(ByteBuffer.wrap(record), name, type);
    halves.secure(
        () -> done.accept(value),
        cause -> {
          writing = true;
          retry(null, cause);
          done.accept(value);
        });
  }

  /** What a file's bytes hold, or null if they are damaged. */
  public static <T> @Nullable T decode(ByteBuffer in, String name, Class<T> type) {
    if (soundLength(in) == 0) {
      return null;
    } else if (in.getInt(4) < 1 || in.getInt(4) > FORMAT_VERSION) {
      throw new IllegalStateException(
          "the control file '%s' has format version %d, and this release reads versions 1 to %d"
              .formatted(name, in.getInt(4), FORMAT_VERSION));
    }
    byte[] json = new byte[in.getInt(8)];
    in.get(HEADER_BYTES, json);
    return in.getInt(4) < 3 ? Json.readOld(json, type) : Json.read(json, type);
  }

  private static int soundLength(ByteBuffer in) {
    int length = in.limit() < HEADER_BYTES ? -1 : in.getInt(8);
    boolean sound =
        length >= 0 && length <= in.limit() - HEADER_BYTES && in.getInt(0) == checksum(in, length);
    return sound ? HEADER_BYTES + length : 0;
  }

  private void write() {
    T value = unsaved;
    unsaved = null;
    waitingForThisWrite.addAll(waitingForNextWrite);
    waitingForNextWrite.clear();
    Consumer<IOException> retry = cause -> retry(value, cause);
    if (value == null) {
      halves.secure(this::saved, retry);
    } else {
      byte[] json = Json.write(value);
      int growth = growsLittle ? SMALL_GROWTH_BYTES : Math.max(json.length, LEAST_GROWTH_BYTES);
      halves.write(encode(json), reserves ? growth : 0, this::saved, retry);
    }
  }

  private static byte[] encode(byte[] json) {
    byte[] record = new byte[HEADER_BYTES + json.length];
    ByteBuffer out = ByteBuffer.wrap(record);
    out.putInt(4, FORMAT_VERSION).putInt(8, json.length).put(HEADER_BYTES, json);
    out.putInt(0, checksum(out, json.length));
    return record;
  }

  private void saved() {
    failing = false;
    List<Runnable> ready = List.copyOf(waitingForThisWrite);
    waitingForThisWrite.clear();
    writing = unsaved != null;
    if (writing) {
      write();
    }
    ready.forEach(Runnable::run);
  }

  private void retry(@Nullable T value, IOException cause) {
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

  private static int checksum(ByteBuffer file, int length) {
    CRC32C crc = new CRC32C();
    crc.update(file.slice(4, HEADER_BYTES - 4 + length));
    return (int) crc.getValue();
  }
}
