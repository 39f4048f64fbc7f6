package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An exclusive {@code flock} on a folder itself. Java's own locks need a file that is open for
 * writing, and such a file shuts out everybody but the user who made it.
 */
public final class FolderLock implements Closeable {
  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int EXCLUSIVE = 2;

  private static final MethodHandle OPEN =
      Libc.function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FLOCK =
      Libc.function("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private int descriptor;

  private FolderLock(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Waits for the lock, and first makes the folder if need be. */
  public static FolderLock take(Path folder) throws IOException {
    var lock = new FolderLock(open(Files.createDirectories(folder.toAbsolutePath())));
    if (lock.descriptor < 0) {
      throw new IOException("can't read the folder " + folder);
    }
    if (!lock.await()) {
      lock.close();
      throw new IOException("can't lock the folder " + folder);
    }
    return lock;
  }

  private static int open(Path folder) {
    var name = MemorySegment.ofArray((folder + "\0").getBytes(UTF_8));
    try (var arena = Arena.ofConfined()) {
      MemorySegment path = arena.allocate(name.byteSize(), 1).copyFrom(name);
      return (int) OPEN.invokeExact(path, READ_ONLY_AND_CLOSE_ON_EXEC);
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }

  private boolean await() {
    try {
      return (int) FLOCK.invokeExact(descriptor, EXCLUSIVE) == 0;
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }

  @Override
  public void close() {
    try {
      int unused = (int) CLOSE.invokeExact(descriptor);
      descriptor = -1;
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
