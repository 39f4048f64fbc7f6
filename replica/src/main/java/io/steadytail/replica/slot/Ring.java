package io.steadytail.replica.slot;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest records that fit in a size. They are bytes in one array, since objects that live
 * for seconds would be copied by the collector, and each would be a cache miss to drop.
 */
final class Ring {
  /** Names no record. */
  static final long NONE = -1;

  private static final int MOST_SCRATCH_BYTES = 64 << 10;

  private final int capacity;
  private ByteBuf scratch = Unpooled.buffer();
  private byte[] bytes = {};
  private long end;

  Ring(int capacity) {
    this.capacity = capacity;
  }

  /** Write a record into it, and then call {@link #finish}. */
  ByteBuf begin() {
    return scratch.clear();
  }

  /** Returns the record's name. It must be no larger than the ring. */
  long finish() {
    int length = scratch.readableBytes();
    int room = capacity - (int) (end % capacity);
    long name = length <= room ? end : end + room;
    int index = (int) (name % capacity);
    if (index + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.min(capacity, 2 * (index + length)));
    }
    scratch.readBytes(bytes, index, length);
    scratch = length > MOST_SCRATCH_BYTES ? Unpooled.buffer() : scratch;
    end = name + length;
    return name;
  }

  /** The bytes from a record's start on, or null if it has been overwritten. */
  @Nullable ByteBuf read(long name) {
    return name == NONE || name < end - capacity
        ? null
        : Unpooled.wrappedBuffer(bytes).readerIndex((int) (name % capacity));
  }
}
