package io.steadytail.engine.index;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A piece of memory that belongs to the thread that made it. */
record Slab(ByteBuffer bytes, @Nullable Arena arena) {
  static final ByteBuffer NONE = ByteBuffer.allocate(0);

  static Slab allocate(int sizeBytes, boolean offHeap) {
    Arena arena = offHeap ? Arena.ofConfined() : null;
    ByteBuffer bytes =
        arena == null
            ? ByteBuffer.allocate(sizeBytes)
            : arena.allocate(sizeBytes, Long.BYTES).asByteBuffer();
    return new Slab(bytes.order(ByteOrder.LITTLE_ENDIAN), arena);
  }

  void free() {
    if (arena != null) {
      arena.close();
    }
  }
}
