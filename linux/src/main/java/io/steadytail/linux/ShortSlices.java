package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux to give a thread short time slices.
 *
 * <p>A thread that wakes up otherwise waits out the slice of whoever has the core, a compiler or a
 * collector, which is about 3 ms. One with shorter slices goes first, and gets no larger a share.
 * It needs no privilege. Threads that it starts inherit it, and kernels before 6.12 ignore it.
 */
public final class ShortSlices {
  private static final long SLICE_NANOS = 300_000;

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY = 4;
  private static final long RUNTIME = 24;
  private static final int SCHED_OTHER = 0;

  private ShortSlices() {}

  /**
   * Applies to the calling thread, on x86-64 or AArch64. A refusal only costs latency, so it is not
   * reported.
   */
  public static void request() {
    long schedSetattr = System.getProperty("os.arch").equals("aarch64") ? 274 : 314;
    long schedGetattr = schedSetattr + 1;
    MethodHandle syscall =
        Libc.function(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      long failed = (long) syscall.invokeExact(schedGetattr, 0L, attributes, ATTRIBUTES_BYTES, 0L);
      if (failed == 0 && attributes.get(JAVA_INT, POLICY) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME, SLICE_NANOS);
        long unused = (long) syscall.invokeExact(schedSetattr, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
