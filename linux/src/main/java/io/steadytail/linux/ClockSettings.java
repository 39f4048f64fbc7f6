package io.steadytail.linux;

import static io.steadytail.linux.Descriptor.call;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Notices each setting of the wall clock, even one that is undone before anyone reads the clock.
 * Linux tells of it by cancelling a timer, which is kept for the life of the process.
 */
public final class ClockSettings {
  private static final int CLOCK_REALTIME = 0;
  private static final int NON_BLOCKING_AND_CLOSE_ON_EXEC = 0x80800;
  private static final int ABSOLUTE_AND_CANCEL_ON_SET = 3;

  // struct pollfd: a descriptor, the events that are wanted, and those that came.
  private static final long EVENTS = 4;
  private static final short READABLE = 1;

  private static final MethodHandle CREATE =
      Libc.function("timerfd_create", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle POLL =
      Libc.function("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final MemorySegment question = Arena.ofAuto().allocate(Long.BYTES, Long.BYTES);
  private final TimerSetting setting = new TimerSetting();
  private final int timer;
  private long count;

  public ClockSettings() {
    timer = call(() -> (int) CREATE.invokeExact(CLOCK_REALTIME, NON_BLOCKING_AND_CLOSE_ON_EXEC));
    if (timer < 0) {
      throw new IllegalStateException("can't create a timerfd to watch the clock");
    }
    question.set(JAVA_INT, 0, timer);
    question.set(JAVA_SHORT, EVENTS, READABLE);
    endAt(Long.MAX_VALUE);
  }

  /** Differs from every earlier answer if the clock has been set since. Any thread may ask. */
  public synchronized long count() {
    // A poll that fails counts too, which is the safe side.
    if (call(() -> (int) POLL.invokeExact(question, 1L, 0)) != 0) {
      endAt(Long.MAX_VALUE);
      count++;
    }
    return count;
  }

  /** A timer that ends turns readable just as one that is cancelled does. */
  synchronized void endAt(long unixNanos) {
    setting.set(timer, ABSOLUTE_AND_CANCEL_ON_SET, unixNanos);
  }
}
