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
 *
 * <p>A save writes a draft and renames it, which takes free blocks. A file {@link #withReserve} is
 * padded with zeros, so that if the draft fails, each half can take a copy in place. If the value
 * fits no half, a draft without padding is tried.
 *
 * <p>Invariant: a half is overwritten only while the other is durable and no older than the last
 * finished save. A save ends once both have it, so damage to one never brings back an old value.
 */
public final class SavedFile<T> {
  private static final Logger LOG = LoggerFactory.getLogger(SavedFile.class);

  /** Up to version 2, maps had a layout that could not grow. */
  private static final int FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 12;
  private static final int MAX_BYTES = 64 << 20;
  private static final int MAX_WAITING = 1024;

  /** While nodes are added, the Raft log gains about 100 KiB from one snapshot to the next. */
  private static final int LEAST_GROWTH_BYTES = 256 << 10;

  private static final int SMALL_GROWTH_BYTES = 8 << 10;

  private final Loop loop;
  private final Disk disk;
  private final String name;
  private final String draft;
  private final Class<T> type;
  private final boolean reserves;
  private final List<Runnable> waitingForThisWrite = new ArrayList<>();
  private final List<Runnable> waitingForNextWrite = new ArrayList<>();
  private MemorySegment buffer = MemorySegment.NULL;
  private @Nullable T unsaved;
  private boolean growsLittle;
  private boolean writing;
  private boolean failing;

  /** Zero unless the file is known to have a sound value that lies within one half. */
  private long halfBytes;

  /** Where that value starts. */
  private long soundOffset;

  public SavedFile(Loop loop, Disk disk, String name, Class<T> type) {
    this(loop, disk, name, type, false);
  }

  private SavedFile(Loop loop, Disk disk, String name, Class<T> type, boolean reserves) {
    this.loop = loop;
    this.disk = disk;
    this.name = name;
    draft = name + ".new";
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
    MemorySegment into = aligned(Math.min(file.sizeBytes(), MAX_BYTES));
    Consumer<Integer> parse = bytes -> parse(into.asSlice(0, bytes).asByteBuffer(), done);
    file.read(0, into, Work.FOREGROUND, step(parse, unreadable));
    file.close();
  }

  private void parse(ByteBuffer in, Consumer<@Nullable T> done) {
    failing = false;
    int half = in.limit() % (2 * disk.alignmentBytes()) == 0 ? in.limit() / 2 : 0;
    int offset = 0;
    T value = decode(in, name, type);
    if (value == null && reserves) {
      offset = half;
      value = decode(in.slice(half, half), name, type);
    }
    if (value == null) {
      LOG.warn("The control file '{}' will be replaced from peers: its checksum is wrong", name);
    } else if (reserves && HEADER_BYTES + in.getInt(offset + 8) <= half) {
      halfBytes = half;
      soundOffset = offset;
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
    return in.getInt(4) < 3 ? Json.readOld(json, type) : Json.read(json, type);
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
    Consumer<IOException> retry = cause -> retry(value, cause);
    Consumer<IOException> noDraft =
        cause -> {
          if (HEADER_BYTES + json.length <= halfBytes) {
            Completion<DiskFile> opened = step(file -> overwrite(file, json, retry), retry);
            // A draft that stayed would grow old, and yet stand in for a file that went missing.
            disk.delete(draft, step(_ -> disk.open(name, opened), retry));
          } else if (reserves) {
            disk.delete(draft, step(_ -> writeDraft(json, false, retry, retry), retry));
          } else {
            retry.accept(cause);
          }
        };
    writeDraft(json, reserves, noDraft, retry);
  }

  private void writeDraft(
      byte[] json, boolean padded, Consumer<IOException> noDraft, Consumer<IOException> retry) {
    Consumer<DiskFile> fill =
        file -> {
          long half = padded ? halfFor(json, file) : 0;
          MemorySegment from = encode(json, 2 * half);
          file.write(0, from, true, Work.FOREGROUND, step(_ -> rename(half, retry), noDraft));
          file.close();
        };
    disk.open(draft, step(fill, noDraft));
  }

  /** A draft that an earlier try left may be longer, and the middle must be the file's. */
  private long halfFor(byte[] json, DiskFile file) {
    int growth = growsLittle ? SMALL_GROWTH_BYTES : Math.max(json.length, LEAST_GROWTH_BYTES);
    int wanted = HEADER_BYTES + json.length + growth;
    return roundUp(Math.max(wanted, Math.ceilDiv(file.sizeBytes(), 2)));
  }

  private void rename(long half, Consumer<IOException> failed) {
    // A rename that fails may have happened, and a power cut may undo one that is not synced.
    halfBytes = 0;
    Consumer<Boolean> durable =
        _ -> {
          halfBytes = half;
          soundOffset = 0;
          saved();
        };
    disk.rename(draft, name, step(_ -> disk.syncFolder(step(durable, failed)), failed));
  }

  private void overwrite(DiskFile file, byte[] json, Consumer<IOException> retry) {
    Consumer<IOException> failed =
        cause -> {
          file.close();
          retry.accept(cause);
        };
    Runnable done =
        () -> {
          file.close();
          saved();
        };
    MemorySegment from = encode(json, 0);
    Runnable second = () -> fillOtherHalf(file, from, done, failed);
    Completion<Boolean> first = step(_ -> fillOtherHalf(file, from, second, failed), failed);
    // A process that was killed may have left the sound half, or the file's name, unsynced.
    disk.syncFolder(step(_ -> file.sync(Work.FOREGROUND, first), failed));
  }

  private void fillOtherHalf(
      DiskFile file, MemorySegment from, Runnable then, Consumer<IOException> failed) {
    long offset = halfBytes - soundOffset;
    Consumer<Boolean> written =
        _ -> {
          soundOffset = offset;
          then.run();
        };
    file.write(offset, from, true, Work.FOREGROUND, step(written, failed));
  }

  private MemorySegment encode(byte[] json, long leastBytes) {
    MemorySegment bytes = aligned(Math.max(HEADER_BYTES + json.length, leastBytes)).fill((byte) 0);
    ByteBuffer out = bytes.asByteBuffer();
    out.putInt(4, FORMAT_VERSION).putInt(8, json.length).put(HEADER_BYTES, json);
    out.putInt(0, checksum(out, json.length));
    return bytes;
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

  private MemorySegment aligned(long bytes) {
    long size = roundUp(bytes);
    if (buffer.byteSize() < size) {
      buffer = Arena.ofAuto().allocate(size + size / 2, disk.alignmentBytes());
    }
    return buffer.asSlice(0, size);
  }

  private long roundUp(long bytes) {
    return Math.ceilDiv(bytes, disk.alignmentBytes()) * disk.alignmentBytes();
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
