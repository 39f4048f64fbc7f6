package io.steadytail.cli.data;

import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Keeps as many bytes in flight as the link carries in a second or two. With more, every answer
 * would come after its timeout, and every repeat would queue behind those. Any thread may call it.
 */
final class Window {
  private static final long FIRST_BYTES = 1 << 20;

  /** Small requests are never held back, since the link is not what makes those slow. */
  private static final long LEAST_BYTES = 256 << 10;

  private static final long MOST_BYTES = 32 << 20;
  private static final long QUICK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLOW_NANOS = 2 * QUICK_NANOS;

  /** Background requests may queue behind everything else. */
  private static final long LEAST_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MOST_LEARNED_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

  /**
   * Three copies cross 1 Mbit/s in under half of this. A first attempt needs it too, since the
   * copies of one that timed out stay in the way of the next.
   */
  private static final long TIMEOUT_NANOS_PER_BYTE = 64_000;

  /** One request's share. {@code queuedBytes} were in flight as it began, its own included. */
  record Turn(long bytes, Duration timeout, long startNanos, long queuedBytes) {}

  private final LongSupplier clock;

  /** Only the first in line waits for room, so that small requests can't starve a large one. */
  private final ReentrantLock line = new ReentrantLock(true);

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private long limitBytes = FIRST_BYTES;
  private long flyingBytes;
  private long timeoutNanos = LEAST_TIMEOUT_NANOS;

  Window(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Waits for room. A request that is larger than the window goes alone. Its size is asked once it
   * is first in line, since a read's is a guess from those before it.
   */
  Turn enter(LongSupplier bytes) {
    line.lock();
    try {
      return awaitRoom(bytes.getAsLong());
    } finally {
      line.unlock();
    }
  }

  /** However the request ended, its time says how the link is doing. It never waits long. */
  void leave(Turn turn) {
    long took = clock.getAsLong() - turn.startNanos();
    lock.lock();
    try {
      if (took > SLOW_NANOS) {
        long fitting = turn.queuedBytes() * QUICK_NANOS / took;
        limitBytes = Math.clamp(fitting, LEAST_BYTES, limitBytes);
      } else if (took < QUICK_NANOS) {
        limitBytes = Math.min(limitBytes + turn.bytes(), MOST_BYTES);
      }
      long wanted = Math.max(3 * took, timeoutNanos - timeoutNanos / 8);
      timeoutNanos = Math.clamp(wanted, LEAST_TIMEOUT_NANOS, MOST_LEARNED_TIMEOUT_NANOS);
      flyingBytes -= turn.bytes();
      room.signal();
    } finally {
      lock.unlock();
    }
  }

  boolean hasRoom(long bytes) {
    lock.lock();
    try {
      return flyingBytes == 0 || flyingBytes + bytes <= limitBytes;
    } finally {
      lock.unlock();
    }
  }

  private Turn awaitRoom(long bytes) {
    lock.lock();
    try {
      while (!hasRoom(bytes)) {
        room.awaitUninterruptibly();
      }
      flyingBytes += bytes;
      var timeout = Duration.ofNanos(Math.max(timeoutNanos, bytes * TIMEOUT_NANOS_PER_BYTE));
      return new Turn(bytes, timeout, clock.getAsLong(), flyingBytes);
    } finally {
      lock.unlock();
    }
  }
}
