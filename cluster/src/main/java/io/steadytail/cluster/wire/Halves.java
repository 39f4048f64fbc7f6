package io.steadytail.cluster.wire;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with one record at its start and again at its middle. It is overwritten in place, since a
 * rename takes free blocks, and a power cut during one can lose both names.
 *
 * <p>Invariant: the first copy changes only while the second is durable. The second, and the length
 * that says where it is, change only while the first is durable. A write ends once both have the
 * record, so damage to one never brings back an old one.
 */
final class Halves {
  private static final Logger LOG = LoggerFactory.getLogger(Halves.class);
  private static final int MAX_BYTES = 64 << 20;

  private final Disk disk;
  private final String name;
  private final ToIntFunction<ByteBuffer> soundLength;
  private MemorySegment buffer = MemorySegment.NULL;

  /** What the first copy must be given before it is known to be durable. */
  private byte @Nullable [] owed;

  private int firstBytes;
  private boolean nameIsDurable;
  private boolean foundSecond;

  /**
   * @param soundLength of the record at the start of some bytes, or zero if it is damaged
   */
  Halves(Disk disk, String name, ToIntFunction<ByteBuffer> soundLength) {
    this.disk = disk;
    this.name = name;
    this.soundLength = soundLength;
  }

  /** Hands over null if there is no sound record. One may be in the page cache only. */
  void read(Consumer<byte @Nullable []> done, Consumer<IOException> failed) {
    Runnable open = () -> disk.open(name, Completion.of(file -> read(file, done, failed), failed));
    disk.list(Completion.of(names -> clearDraft(names, open, failed), failed));
  }

  private void read(DiskFile file, Consumer<byte @Nullable []> done, Consumer<IOException> failed) {
    if (file.sizeBytes() == 0) {
      file.close();
      done.accept(null);
      return;
    }
    MemorySegment into = zeros(Math.min(file.sizeBytes(), MAX_BYTES));
    Consumer<Integer> choose = bytes -> done.accept(choose(into.asSlice(0, bytes).asByteBuffer()));
    file.read(0, into, Work.FOREGROUND, Completion.of(choose, failed));
    file.close();
  }

  /** Whether the last read found a sound second copy. */
  boolean foundSecond() {
    return foundSecond;
  }

  /** Makes what was read durable. */
  void secure(Runnable done, Consumer<IOException> failed) {
    disk.open(name, Completion.of(file -> new Visit(file, done, failed).secureAndEnd(), failed));
  }

  /**
   * @param growthBytes by how much a later record may be longer on a full disk, if there is room
   *     now
   */
  void write(byte[] record, int growthBytes, Runnable done, Consumer<IOException> failed) {
    disk.open(
        name,
        Completion.of(file -> new Visit(file, done, failed).write(record, growthBytes), failed));
  }

  /** Up to 0.4.0 a save renamed a draft, which a power cut could leave beside the file or alone. */
  private void clearDraft(List<String> names, Runnable then, Consumer<IOException> failed) {
    String draft = name + ".new";
    if (!names.contains(draft)) {
      then.run();
    } else if (names.contains(name)) {
      disk.delete(draft, Completion.of(_ -> then.run(), _ -> then.run()));
    } else {
      disk.rename(draft, name, Completion.of(_ -> then.run(), failed));
    }
  }

  private byte @Nullable [] choose(ByteBuffer first) {
    int half = (int) halfOf(first.limit());
    ByteBuffer second = first.slice(half, half);
    ByteBuffer chosen = soundLength.applyAsInt(first) > 0 ? first : second;
    firstBytes = soundLength.applyAsInt(chosen);
    if (firstBytes == 0) {
      LOG.warn("The control file '{}' will be replaced from peers: its checksum is wrong", name);
      return null;
    }
    byte[] record = new byte[firstBytes];
    chosen.get(0, record);
    foundSecond = soundLength.applyAsInt(second) > 0;
    // A sync is not enough: after a failed one, Linux calls those pages clean.
    owed = foundSecond ? record : null;
    return record;
  }

  /** The steps on the file while it is open. */
  private final class Visit {
    private final DiskFile file;
    private final Runnable done;
    private final Consumer<IOException> failed;

    Visit(DiskFile file, Runnable done, Consumer<IOException> failed) {
      this.file = file;
      this.done = done;
      this.failed = failed;
      nameIsDurable &= file.sizeBytes() > 0;
    }

    void secureAndEnd() {
      secureFirst(
          () -> {
            file.close();
            done.run();
          });
    }

    void write(byte[] record, int growthBytes) {
      secureFirst(() -> makeRoom(record.length, growthBytes, () -> writeSecond(record)));
    }

    private void secureFirst(Runnable next) {
      byte[] record = owed;
      if (!nameIsDurable) {
        disk.syncFolder(
            then(
                () -> {
                  nameIsDurable = true;
                  secureFirst(next);
                }));
      } else if (record != null) {
        Runnable written =
            () -> {
              owed = null;
              firstBytes = record.length;
              next.run();
            };
        file.write(0, padded(record, record.length), true, Work.FOREGROUND, then(written));
      } else {
        next.run();
      }
    }

    private void makeRoom(int recordBytes, int growthBytes, Runnable next) {
      long least = Math.max(halfOf(file.sizeBytes()), roundUp(Math.max(firstBytes, recordBytes)));
      long wanted = roundUp((long) recordBytes + growthBytes);
      Runnable withoutGrowth = () -> resize(2 * least, next, this::fail);
      if (wanted > least) {
        resize(2 * wanted, next, _ -> withoutGrowth.run());
      } else {
        withoutGrowth.run();
      }
    }

    private void resize(long bytes, Runnable next, Consumer<IOException> noRoom) {
      long before = file.sizeBytes();
      if (bytes == before) {
        next.run();
      } else if (bytes < before) {
        file.truncate(bytes, Work.FOREGROUND, then(next));
      } else {
        // A write that fails may have added some blocks, which would move the middle.
        Consumer<IOException> undo =
            cause -> file.truncate(before, Work.FOREGROUND, then(() -> noRoom.accept(cause)));
        long from = Math.min(roundUp(before), bytes - disk.alignmentBytes());
        file.write(
            from,
            zeros(bytes - from),
            false,
            Work.FOREGROUND,
            Completion.of(_ -> next.run(), undo));
      }
    }

    /** Up to the file's end, so that its length is durable too, whatever sync has failed. */
    private void writeSecond(byte[] record) {
      long half = halfOf(file.sizeBytes());
      Runnable written =
          () -> {
            owed = record;
            secureAndEnd();
          };
      file.write(half, padded(record, half), true, Work.FOREGROUND, then(written));
    }

    private Completion<Boolean> then(Runnable next) {
      return Completion.of(_ -> next.run(), this::fail);
    }

    private void fail(IOException cause) {
      file.close();
      failed.accept(cause);
    }
  }

  private MemorySegment padded(byte[] record, long bytes) {
    return zeros(bytes).copyFrom(MemorySegment.ofArray(record));
  }

  private MemorySegment zeros(long bytes) {
    long size = roundUp(bytes);
    if (buffer.byteSize() < size) {
      buffer = Arena.ofAuto().allocate(size + size / 2, disk.alignmentBytes());
    }
    return buffer.asSlice(0, size).fill((byte) 0);
  }

  private long halfOf(long fileBytes) {
    return fileBytes / 2 / disk.alignmentBytes() * disk.alignmentBytes();
  }

  private long roundUp(long bytes) {
    return Math.ceilDiv(bytes, disk.alignmentBytes()) * disk.alignmentBytes();
  }
}
