package io.steadytail.engine.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Backs a growing stretch of memory with huge pages, just ahead of its use. It is tuning only.
 *
 * <p>They make a miss about a third cheaper, most of all in a virtual machine. But taking one can
 * last milliseconds, so a thread does it and the loop never can. See journal/dense-cost.md.
 */
final class HugePages {
  static final long LEAD_BYTES = 4 << 20;

  private static final long PAGE_BYTES = 2 << 20;

  /** A smaller stretch gains little, and the lead would be much of it. */
  private static final long LEAST_BYTES = 16 << 20;

  private static final VarHandle INT = JAVA_INT.varHandle();

  private final MemorySegment memory;
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("huge-pages").daemon().factory());
  private long next;
  private volatile long usedBytes;

  HugePages(MemorySegment memory) {
    this.memory = memory;
    next = LEAST_BYTES + Math.floorMod(-memory.address(), PAGE_BYTES);
  }

  /** So much is now in use, and the lead after it is open, as far as the memory goes. */
  void grewTo(long bytes) {
    usedBytes = bytes;
    long end = Math.min(bytes + LEAD_BYTES, memory.byteSize());
    for (; next + PAGE_BYTES <= end; next += PAGE_BYTES) {
      long start = next;
      thread.execute(() -> take(start));
    }
  }

  /** The advice is taken back, or the kernel would refill slabs that were given back to it. */
  private void take(long start) {
    if (start >= usedBytes) {
      MemorySegment page = memory.asSlice(start, PAGE_BYTES);
      Mapped.preferHugePages(page, true);
      var _ = (int) INT.getAndAdd(page, 0L, 0); // It keeps whatever the loop has written by now.
      Mapped.preferHugePages(page, false);
    }
  }
}
