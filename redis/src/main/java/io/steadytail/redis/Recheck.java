package io.steadytail.redis;

import io.steadytail.core.Loop;

/** Wakes a connection a little later, to look for something that the kernel does not announce. */
final class Recheck {
  private final Loop loop;
  private final long delayNanos;
  private final Runnable wake;
  private boolean due;

  Recheck(Loop loop, long delayNanos, Runnable wake) {
    this.loop = loop;
    this.delayNanos = delayNanos;
    this.wake = wake;
  }

  void schedule() {
    if (!due) {
      due = true;
      loop.schedule(
          delayNanos,
          () -> {
            due = false;
            wake.run();
          });
    }
  }
}
