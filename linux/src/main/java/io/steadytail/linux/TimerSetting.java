package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Sets a {@code timerfd}, from one thread at a time. */
public final class TimerSetting {
  private static final long SECOND = 1_000_000_000;

  // struct itimerspec: an interval, which stays zero, and then the first expiry.
  private static final long SETTING_BYTES = 32;
  private static final long SECONDS = 16;
  private static final long NANOS = 24;

  private static final MethodHandle SET_TIME =
      Libc.function(
          "timerfd_settime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private final MemorySegment setting = Arena.ofAuto().allocate(SETTING_BYTES, Long.BYTES);

  /** Zero stops the timer. Either way it is no longer readable. */
  public void set(int timer, long delayNanos) {
    set(timer, 0, delayNanos);
  }

  void set(int timer, int flags, long nanos) {
    setting.set(JAVA_LONG, SECONDS, nanos / SECOND);
    setting.set(JAVA_LONG, NANOS, nanos % SECOND);
    try {
      int unused = (int) SET_TIME.invokeExact(timer, flags, setting.address(), 0L);
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
