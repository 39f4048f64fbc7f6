package io.steadytail.server.cores;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Wakes on a busy loop's core every millisecond, and does nothing.
 *
 * <p>Linux chooses who runs only at a tick or a wake-up. Without one, a thread that got ahead of
 * the loop would keep the core for up to 4 ms, however low its priority.
 */
final class Metronome implements Runnable {
  private static final long BEAT_NANOS = 1_000_000;
  private static final int BEATS_PER_BAR = 200;

  /** A loop that works less than a tenth of the time is let in as soon as it wakes. */
  private static final long BUSY_NANOS_PER_BAR = BEATS_PER_BAR * BEAT_NANOS / 10;

  private final Thread loop;

  Metronome(Thread loop) {
    this.loop = loop;
  }

  @Override
  public void run() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long before = 0;
    while (loop.isAlive()) {
      long worked = threads.getThreadCpuTime(loop.threadId());
      int beats = worked - before >= BUSY_NANOS_PER_BAR ? BEATS_PER_BAR : 1;
      before = worked;
      for (int beat = 0; beat < beats; beat++) {
        LockSupport.parkNanos(BEATS_PER_BAR * BEAT_NANOS / beats);
      }
    }
  }
}
