package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** A file or a folder that is open for reading, for the calls that Java's channels lack. */
public final class Descriptor implements Closeable {
  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int EXCLUSIVE = 2;
  private static final int DONT_NEED = 4;

  private static final MethodHandle OPEN =
      Libc.function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FLOCK =
      Libc.function("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle FADVISE =
      Libc.function(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private final Path path;
  private int number;

  interface Downcall {
    int make() throws Throwable;
  }

  public Descriptor(Path path) throws IOException {
    this.path = path;
    var name = MemorySegment.ofArray((path.toAbsolutePath() + "\0").getBytes(UTF_8));
    try (var arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(name.byteSize(), 1).copyFrom(name);
      number = call(() -> (int) OPEN.invokeExact(text, READ_ONLY_AND_CLOSE_ON_EXEC));
    }
    if (number < 0) {
      throw new IOException("can't read " + path);
    }
  }

  /** Drops the file's synced pages from the cache, so that they are next read from the disk. */
  public void dropCachedPages() throws IOException {
    if (call(() -> (int) FADVISE.invokeExact(number, 0L, 0L, DONT_NEED)) != 0) {
      throw new IOException("can't drop the cached pages of " + path);
    }
  }

  /** Waits for an exclusive {@code flock}, and says whether it has it. */
  boolean lock() {
    return call(() -> (int) FLOCK.invokeExact(number, EXCLUSIVE)) == 0;
  }

  @Override
  public void close() {
    int unused = call(() -> (int) CLOSE.invokeExact(number));
    number = -1;
  }

  static int call(Downcall downcall) {
    try {
      return downcall.make();
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
