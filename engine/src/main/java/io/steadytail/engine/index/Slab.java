package io.steadytail.engine.index;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A piece of memory that belongs to the thread that made it.
 *
 * <p>Native slabs are mapped, not allocated: an arena would touch every page at once, which pauses
 * the loop, and the C library would keep what is freed.
 */
record Slab(ByteBuffer bytes, @Nullable Arena arena) {
  static final ByteBuffer NONE = ByteBuffer.allocate(0);

  static Slab allocate(int sizeBytes, boolean offHeap) {
    Arena arena = offHeap ? Arena.ofConfined() : null;
    ByteBuffer bytes =
        arena == null ? ByteBuffer.allocate(sizeBytes) : Mapped.in(arena, sizeBytes).asByteBuffer();
    return new Slab(bytes.order(ByteOrder.LITTLE_ENDIAN), arena);
  }

  void free() {
    if (arena != null) {
      arena.close();
    }
  }

  private static final class Mapped {
    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS =
        System.getProperty("os.name").equals("Linux") ? 0x22 : 0x1002;
    private static final MethodHandle MMAP =
        function(
            "mmap",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MUNMAP =
        function("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

    static MemorySegment in(Arena arena, long bytes) {
      MemorySegment start;
      try {
        start =
            (MemorySegment)
                MMAP.invokeExact(MemorySegment.NULL, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
      } catch (Throwable impossible) {
        throw new LinkageError("mmap", impossible);
      }
      if (start.address() == -1) {
        throw new OutOfMemoryError("no memory for the index or the cache");
      }
      return start.reinterpret(bytes, arena, Mapped::unmap);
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
}
