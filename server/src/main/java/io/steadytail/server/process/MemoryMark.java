package io.steadytail.server.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.engine.log.HighWater;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * Where a store's log ends, kept in the machine's memory and so out of any backup. The shard sets
 * it after each sync and before it acknowledges, so it is exact when the process dies.
 *
 * <p>It names the <i>life</i> that it belongs to, which is the creation of the folder's {@link
 * Origin}. Every start and adoption, under any release, begins a new life.
 */
final class MemoryMark {
  private static final int LIFE = 0;
  private static final int STORE = 8;

  /** One more than the next batch's number, so that zero means no position. */
  private static final int POSITION = 16;

  private static final int OPENING = 24;
  private static final int BYTES = 32;

  private final MemorySegment mapped;

  private MemoryMark(MemorySegment mapped) {
    this.mapped = mapped;
  }

  /** Replaces the folder's mark with one that has no life or position yet. It blocks. */
  static MemoryMark create(Host host, Path shard) throws IOException {
    delete(host, shard);
    try (var file =
        FileChannel.open(
            fileOf(host, shard),
            Set.of(CREATE_NEW, READ, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--")))) {
      // A page that is first touched through the mapping would end the process if memory is full.
      file.write(ByteBuffer.allocate(BYTES));
      return new MemoryMark(file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto()));
    }
  }

  /** Empty after a reboot, or if the folder has begun another life since. It blocks. */
  static Optional<HighWater.Mark> read(Host host, Path shard) {
    try {
      Path file = fileOf(host, shard);
      // Any user can make a file there.
      if (!Files.isRegularFile(file, NOFOLLOW_LINKS)
          || !Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))
          || Files.size(file) != BYTES) {
        return Optional.empty();
      }
      var mark = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.nativeOrder());
      long life = mark.getLong(LIFE);
      return life != 0 && life == Origin.markedAtNanos(shard) && mark.getLong(POSITION) > 0
          ? Optional.of(
              new HighWater.Mark(
                  mark.getLong(STORE), mark.getLong(POSITION) - 1, mark.getLong(OPENING)))
          : Optional.empty();
    } catch (IOException _) {
      // Without a mark, the folder is judged as strictly as after a power cut.
      return Optional.empty();
    }
  }

  static void delete(Host host, Path shard) {
    try {
      Files.deleteIfExists(fileOf(host, shard));
    } catch (IOException _) {
      // It is another user's. The folder's next life makes it void.
    }
  }

  void setLife(long life) {
    mapped.set(JAVA_LONG, LIFE, life);
  }

  /** The process may die between any two of these stores. */
  void set(HighWater.Mark end) {
    if (mapped.get(JAVA_LONG, STORE) != end.storeId()
        || mapped.get(JAVA_LONG, OPENING) != end.opening()) {
      mapped.set(JAVA_LONG, POSITION, 0);
      VarHandle.storeStoreFence();
      mapped.set(JAVA_LONG, STORE, end.storeId());
      mapped.set(JAVA_LONG, OPENING, end.opening());
      VarHandle.storeStoreFence();
    }
    mapped.set(JAVA_LONG, POSITION, end.nextBatch() + 1);
  }

  private static Path fileOf(Host host, Path shard) throws IOException {
    byte[] path = shard.toRealPath().toString().getBytes(UTF_8);
    return host.memory().resolve("steadytail-" + UUID.nameUUIDFromBytes(path));
  }
}
