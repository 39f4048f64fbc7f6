package io.steadytail.server.cores;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Linux's calls for placing threads. A refusal only costs latency, so it is not reported. */
final class Threads {
  private static final int CALLER = 0;
  private static final int PRIO_PROCESS = 0;
  private static final long MASK_BYTES = 128;
  private static final FunctionDescriptor AFFINITY =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final FunctionDescriptor PRIORITY =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT);

  private Threads() {}

  /** The cores that the calling thread may use. */
  static int[] allowedCores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      call("sched_getaffinity", AFFINITY, CALLER, MASK_BYTES, mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE)).stream().toArray();
    }
  }

  /** Applies to the calling thread, and to those that it starts. */
  static void stayOn(int core) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      mask.set(JAVA_BYTE, core / Byte.SIZE, (byte) (1 << (core % Byte.SIZE)));
      call("sched_setaffinity", AFFINITY, CALLER, MASK_BYTES, mask);
    }
  }

  static int ownNiceness() {
    return call("getpriority", PRIORITY, PRIO_PROCESS, CALLER);
  }

  static void setOwnNiceness(int niceness) {
    setNiceness(CALLER, niceness);
  }

  static void setNiceness(int thread, int niceness) {
    call("setpriority", PRIORITY.appendArgumentLayouts(JAVA_INT), PRIO_PROCESS, thread, niceness);
  }

  private static int call(String function, FunctionDescriptor signature, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return (int)
          linker
              .downcallHandle(linker.defaultLookup().findOrThrow(function), signature)
              .invokeWithArguments(arguments);
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
