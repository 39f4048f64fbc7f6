package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** An open file or folder, for the calls that Java's channels lack. */
public final class Descriptor implements Closeable {
  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int READ_WRITE_AND_CLOSE_ON_EXEC = 0x80002;
  private static final int EXCLUSIVE = 2;
  private static final int DONT_NEED = 4;
  private static final Charset OF_FILE_NAMES =
      Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));
  private static final long ERRNO =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));

  private static final MethodHandle OPEN =
      Libc.function(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle FLOCK =
      Libc.function("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle FCNTL =
      Libc.function(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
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

  /** Opens it for reading. */
  public Descriptor(Path path) throws IOException {
    this(path, READ_ONLY_AND_CLOSE_ON_EXEC, "read");
  }

  private Descriptor(Path path, int flags, String purpose) throws IOException {
    this.path = path;
    var name = MemorySegment.ofArray((path.toAbsolutePath() + "\0").getBytes(OF_FILE_NAMES));
    try (var arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocate(name.byteSize(), 1).copyFrom(name);
      number = call(() -> (int) OPEN.invokeExact(text, flags));
    }
    if (number < 0) {
      throw new IOException("can't " + purpose + " " + path);
    }
  }

  static Descriptor forWriting(Path file) throws IOException {
    return new Descriptor(file, READ_WRITE_AND_CLOSE_ON_EXEC, "write");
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

  /** Calls {@code fcntl}, and returns zero or the error's number. */
  int control(int command, long argument) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int result = call(() -> (int) FCNTL.invokeExact(state, number, command, argument));
      return result < 0 ? state.get(JAVA_INT, ERRNO) : 0;
    }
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
