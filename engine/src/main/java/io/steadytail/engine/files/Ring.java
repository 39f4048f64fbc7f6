package io.steadytail.engine.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.steadytail.core.Invariant;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One loop's io_uring. A turn's requests go to the kernel in one call, and their completions arrive
 * through the loop's own wait, so no other thread wakes.
 */
final class Ring {

  private static final int ENTRIES = 256;
  private static final long RETRY_NANOS = 100_000;
  private static final Set<Integer> PASSING_REFUSALS =
      Set.of(Linux.EINTR, Linux.EAGAIN, Linux.ENOMEM, Linux.EBUSY);

  // From linux/io_uring.h. Completions are posted at the loop's next system call (Linux 5.19).
  private static final int COOP_TASKRUN = 1 << 8;
  private static final byte READ = 22;
  private static final long REQUESTS_OFFSET = 0x1000_0000;
  private static final int REQUEST_BYTES = 64;
  private static final int RESULT_BYTES = 16;
  private static final VarHandle INT = JAVA_INT.varHandle();

  /** Holding the buffer keeps the collector from freeing it under the kernel. */
  private record Request(
      MemorySegment buffer, long leastBytes, Completion<Integer> done, Runnable declined) {}

  private final Linux linux;
  private final @Nullable Request[] inFlight = new Request[ENTRIES];
  private final int[] freeSlots = new int[ENTRIES];
  private final Loop loop;
  private final int descriptor;
  private final MemorySegment queues;
  private final MemorySegment requests;
  private final long requestTailAt;
  private final long resultHeadAt;
  private final long resultTailAt;
  private final long resultsAt;
  private final int resultMask;
  private final Runnable stopWatching;
  private int freeCount = ENTRIES;
  private int requestTail;
  private int resultHead;
  private int unsubmitted;
  private boolean closing;
  private boolean closed;

  /** Call it, and every method, on the loop. */
  Ring(Loop loop, Linux linux, Readiness readiness) throws IOException {
    this.linux = linux;
    this.loop = loop;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment parameters = arena.allocate(120, Long.BYTES);
      parameters.set(JAVA_INT, 8, COOP_TASKRUN);
      descriptor = linux.setUpRing(ENTRIES, parameters);
      resultMask = parameters.get(JAVA_INT, 4) - 1;
      requestTailAt = parameters.get(JAVA_INT, 44);
      resultHeadAt = parameters.get(JAVA_INT, 80);
      resultTailAt = parameters.get(JAVA_INT, 84);
      resultsAt = parameters.get(JAVA_INT, 100);
      long orderAt = parameters.get(JAVA_INT, 64);
      long resultsEnd = resultsAt + (resultMask + 1L) * RESULT_BYTES;
      queues = linux.map(descriptor, 0, Math.max(orderAt + ENTRIES * Integer.BYTES, resultsEnd));
      requests = linux.map(descriptor, REQUESTS_OFFSET, ENTRIES * REQUEST_BYTES);
      for (int i = 0; i < ENTRIES; i++) {
        queues.set(JAVA_INT, orderAt + (long) i * Integer.BYTES, i);
        freeSlots[i] = i;
      }
    }
    stopWatching = readiness.watch(descriptor, this::reap);
  }

  boolean hasRoom() {
    return freeCount > 0 && !closing;
  }

  /**
   * @param leastBytes how many the file has there
   * @param declined runs instead of {@code done} if the kernel would have had to wait, or read
   *     less. That is no error of the disk's
   */
  void read(
      int file,
      long offset,
      MemorySegment buffer,
      long leastBytes,
      Completion<Integer> done,
      Runnable declined) {
    int slot = freeSlots[--freeCount];
    inFlight[slot] = new Request(buffer, leastBytes, done, declined);
    long at = (long) (requestTail & (ENTRIES - 1)) * REQUEST_BYTES;
    requests.set(JAVA_BYTE, at, READ);
    requests.set(JAVA_INT, at + 4, file);
    requests.set(JAVA_LONG, at + 8, offset);
    requests.set(JAVA_LONG, at + 16, buffer.address());
    requests.set(JAVA_INT, at + 24, (int) buffer.byteSize());

    requests.set(JAVA_LONG, at + 32, slot);
    INT.setRelease(queues, requestTailAt, ++requestTail);
    if (unsubmitted++ == 0) {
      loop.afterInput(this::enter);
    }
  }

  /** Lets go of the ring once the kernel has let go of every buffer. */
  void close() {
    closing = true;
    if (freeCount == ENTRIES && !closed) {
      closed = true;
      stopWatching.run();
      linux.unmap(requests);
      linux.unmap(queues);
      linux.close(descriptor);
    }
  }

  private void enter() {
    if (closed) {
      return;
    }
    int submitted = linux.enterRing(descriptor, unsubmitted);
    Invariant.check(
        submitted >= 0 || PASSING_REFUSALS.contains(-submitted),
        "the kernel takes the ring's requests");
    unsubmitted -= Math.max(0, submitted);
    if (unsubmitted > 0) {
      loop.schedule(RETRY_NANOS, this::enter);
    }
  }

  private void reap() {
    if (closed) {
      return;
    }
    for (int tail = (int) INT.getAcquire(queues, resultTailAt); resultHead != tail; ) {
      long at = resultsAt + (long) (resultHead & resultMask) * RESULT_BYTES;
      int slot = (int) queues.get(JAVA_LONG, at);
      int result = queues.get(JAVA_INT, at + 8);
      INT.setRelease(queues, resultHeadAt, ++resultHead);
      complete(slot, result);
    }
    if (closing) {
      close();
    }
  }

  private void complete(int slot, int result) {
    Request request = Objects.requireNonNull(inFlight[slot]);
    inFlight[slot] = null;
    freeSlots[freeCount++] = slot;
    if (closing) {
      return;
    }
    if (result >= request.leastBytes) {
      request.done.succeeded(result);
    } else if (result >= 0 || PASSING_REFUSALS.contains(-result)) {
      request.declined.run();
    } else {
      request.done.failed(Linux.error(-result));
    }
  }
}
