package io.steadytail.engine.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory straight from the system, which costs nothing until it is touched. An arena would touch
 * every page at once, which pauses the loop, and the C library would keep what is freed.
 */
final class Mapped {
  private static final int NO_ACCESS = 0;
  private static final int READ_WRITE = 3;
  private static final int DONT_NEED = 4;
  private static final int HUGE_PAGES = 14;
  private static final int NO_HUGE_PAGES = 15;
  private static final int PRIVATE_ANONYMOUS =
      System.getProperty("os.name").equals("Linux") ? 0x22 : 0x1002;
  private static final MethodHandle MMAP =
      function(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MPROTECT =
      function("mprotect", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      function("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

  private Mapped() {}

  /** Addresses alone, which the system doesn't count as memory. They go once unreachable. */
  static MemorySegment reserve(long bytes) {
    MemorySegment start;
    try {
      start =
          (MemorySegment)
              MMAP.invokeExact(MemorySegment.NULL, bytes, NO_ACCESS, PRIVATE_ANONYMOUS, -1, 0L);
    } catch (Throwable impossible) {
      throw new LinkageError("mmap", impossible);
    }
    if (start.address() == -1) {
      throw new OutOfMemoryError("no addresses for the index or the cache");
    }
    MemorySegment memory = start.reinterpret(bytes, Arena.ofAuto(), Mapped::unmap);
    // Linux joins neighbouring mappings only if they have the same advice, and descend from one
    // that
    // had been written to. Otherwise each huge page would take one of a process's 65,530 mappings.
    preferHugePages(memory, false);
    return memory;
  }

  /** Makes reserved addresses usable. */
  static void open(MemorySegment part) {
    int result;
    try {
      result = (int) MPROTECT.invokeExact(part, part.byteSize(), READ_WRITE);
    } catch (Throwable impossible) {
      throw new LinkageError("mprotect", impossible);
    }
    if (result != 0) {
      throw new OutOfMemoryError("no memory for the index or the cache");
    }
  }

  /** Frees the pages, and keeps their addresses. */
  static void discard(MemorySegment part) {
    advise(part, DONT_NEED);
  }

  /** Says how pages are to be taken from now on. A system without huge pages ignores it. */
  static void preferHugePages(MemorySegment part, boolean huge) {
    advise(part, huge ? HUGE_PAGES : NO_HUGE_PAGES);
  }

  private static void advise(MemorySegment part, int advice) {
    try {
      MADVISE.invokeExact(part, part.byteSize(), advice);
    } catch (Throwable impossible) {
      throw new LinkageError("madvise", impossible);
    }
  }

  private static void unmap(MemorySegment memory) {
    try {
      MUNMAP.invokeExact(memory, memory.byteSize());
    } catch (Throwable impossible) {
      throw new LinkageError("munmap", impossible);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
