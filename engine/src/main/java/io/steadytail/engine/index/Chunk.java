package io.steadytail.engine.index;

import org.jspecify.annotations.Nullable;

/** A page of entries, and enough about them to skip it. */
final class Chunk {
  final int page;

  /** Above every sequence number in earlier chunks, and at most the first one here. */
  final long firstSequence;

  int usedBytes;
  int liveBytes;
  int tombstones;

  /** No entry here expires sooner. */
  long dueMillis = Long.MAX_VALUE;

  @Nullable Chunk previous;
  @Nullable Chunk next;

  Chunk(int page, long firstSequence) {
    this.page = page;
    this.firstSequence = firstSequence;
  }

  int endRef() {
    return page + usedBytes / Integer.BYTES;
  }
}
