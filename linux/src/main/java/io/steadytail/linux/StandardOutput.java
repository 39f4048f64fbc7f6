package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Says when what was printed can no longer be lost in the kernel's buffers. */
public final class StandardOutput {
  private static final int NUMBER = 1;

  public static final Path PATH = Path.of("/proc/self/fd/" + NUMBER);

  private static final int KIND_BITS = 0xF000;
  private static final int PIPE = 0x1000;
  private static final int FILE = 0x8000;
  private static final int SOCKET = 0xC000;
  private static final long FIONREAD = 0x541B;
  private static final long SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final int REVENTS_OFFSET = 6;
  private static final int POLLFD_BYTES = 8;
  private static final int WAIT_MILLIS = 5;

  private static final MethodHandle IOCTL =
      Libc.function(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle POLL =
      Libc.function("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private StandardOutput() {}

  /** Syncs a file, or waits until a pipe or a socket is empty. It fails if the reader has gone. */
  public static void awaitDelivery() throws IOException {
    int kind = (int) Files.getAttribute(PATH, "unix:mode") & KIND_BITS;
    if (kind == FILE) {
      FileDescriptor.out.sync();
    } else if (kind == PIPE) {
      awaitEmpty(FIONREAD);
    } else if (kind == SOCKET) {
      awaitEmpty(SIOCOUTQ);
      // A local socket is also emptied when its reader closes it, which first leaves an error here.
      if ((awaitTrouble(0) & POLLERR) != 0) {
        throw leftUnread();
      }
    }
  }

  private static void awaitEmpty(long question) throws IOException {
    while (hasUnread(question)) {
      if (awaitTrouble(WAIT_MILLIS) != 0 && hasUnread(question)) {
        throw leftUnread();
      }
    }
  }

  /** It asks for no event, so only an error or a hang-up is returned. */
  private static int awaitTrouble(int millis) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      request.set(JAVA_INT, 0, NUMBER);
      boolean any = Descriptor.call(() -> (int) POLL.invokeExact(request, 1L, millis)) > 0;
      return any ? request.get(JAVA_SHORT, REVENTS_OFFSET) : 0;
    }
  }

  private static boolean hasUnread(long question) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      if (Descriptor.call(() -> (int) IOCTL.invokeExact(NUMBER, question, count)) != 0) {
        throw new IOException("can't tell how much of the output has been read");
      }
      return count.get(JAVA_INT, 0) > 0;
    }
  }

  private static IOException leftUnread() {
    return new IOException("can't write the output: its reader has left lines unread");
  }
}
