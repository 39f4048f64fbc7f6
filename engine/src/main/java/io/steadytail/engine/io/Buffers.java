package io.steadytail.engine.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Aligned buffers, pooled by size. The limits on operations in flight bound their number. The
 * collector frees them, since a disk may still hold one when its store closes.
 */
final class Buffers {
  record Buffer(MemorySegment memory, ByteBuffer bytes) {}

  private final List<ArrayDeque<Buffer>> freeByOrder = new ArrayList<>();
  private final int alignmentBytes;

  Buffers(int alignmentBytes) {
    this.alignmentBytes = alignmentBytes;
  }

  Buffer take(int bytes) {
    int order = order(bytes);
    while (freeByOrder.size() <= order) {
      freeByOrder.add(new ArrayDeque<>());
    }
    Buffer buffer = freeByOrder.get(order).pollLast();
    if (buffer != null) {
      return buffer;
    }
    MemorySegment memory = Arena.ofAuto().allocate((long) Sectors.BYTES << order, alignmentBytes);
    return new Buffer(memory, memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
  }

  void give(Buffer buffer) {
    freeByOrder.get(order(buffer.bytes.capacity())).addLast(buffer);
  }

  private static int order(int bytes) {
    return Integer.SIZE - Integer.numberOfLeadingZeros((bytes - 1) / Sectors.BYTES);
  }
}
