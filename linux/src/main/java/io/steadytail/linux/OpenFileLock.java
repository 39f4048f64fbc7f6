package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * An exclusive lock on a file, which belongs to a descriptor of its own. Java's locks belong to the
 * process, which loses them as it closes any descriptor of the file, under any name. The two kinds
 * shut each other out.
 */
public final class OpenFileLock implements Closeable {
  private static final int F_SETSIG = 10;
  private static final int F_OFD_GETLK = 36;
  private static final int F_OFD_SETLK = 37;
  private static final int F_SETLEASE = 1024;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int EAGAIN = 11;
  private static final int SIGURG = 23;
  private static final int FLOCK_BYTES = 32;

  /** A network's file system may refuse a lease for reasons of its own. */
  private static final Set<String> WITH_LOCAL_LEASES =
      Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  private final Descriptor descriptor;
  private volatile boolean isHeld = true;

  private OpenFileLock(Descriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Empty if the file is locked already, even by this process. It must exist. */
  public static Optional<OpenFileLock> tryTake(Path file) throws IOException {
    var descriptor = Descriptor.forWriting(file);
    int error = set(descriptor, F_WRLCK);
    if (error == 0) {
      return Optional.of(new OpenFileLock(descriptor));
    }
    descriptor.close();
    if (error != EAGAIN) {
      throw new IOException("can't lock " + file + ": error " + error);
    }
    return Optional.empty();
  }

  /**
   * Whether a process has locked the file, or has it open for writing, as one has that lost a lock
   * of Java's. The latter shows only to the file's owner and to root. Asking shuts nobody out.
   */
  public static boolean isInUse(Path file) throws IOException {
    if (Files.notExists(file)) {
      return false;
    }
    try (var descriptor = new Descriptor(file);
        var arena = Arena.ofConfined()) {
      MemorySegment lock = wholeFile(arena, F_WRLCK);
      if (descriptor.control(F_OFD_GETLK, lock.address()) == 0
          && lock.get(JAVA_SHORT, 0) != F_UNLCK) {
        return true;
      }
      // Whoever opens a leased file sends its holder a signal, and the default one would kill.
      return descriptor.control(F_SETSIG, SIGURG) == 0
          && descriptor.control(F_SETLEASE, F_RDLCK) == EAGAIN
          && hasLocalLeases(file);
    }
  }

  public boolean isHeld() {
    return isHeld;
  }

  @Override
  public synchronized void close() {
    if (isHeld) {
      isHeld = false;
      // A child process that is just being started shares the descriptor for a moment.
      int unused = set(descriptor, F_UNLCK);
      descriptor.close();
    }
  }

  private static boolean hasLocalLeases(Path file) {
    try {
      return WITH_LOCAL_LEASES.contains(Files.getFileStore(file).type());
    } catch (IOException unlisted) {
      return false;
    }
  }

  private static int set(Descriptor descriptor, short kind) {
    try (var arena = Arena.ofConfined()) {
      return descriptor.control(F_OFD_SETLK, wholeFile(arena, kind).address());
    }
  }

  /** A {@code struct flock}, whose zeros stand for the whole file. */
  private static MemorySegment wholeFile(Arena arena, short kind) {
    MemorySegment lock = arena.allocate(FLOCK_BYTES, Long.BYTES);
    lock.set(JAVA_SHORT, 0, kind);
    return lock;
  }
}
