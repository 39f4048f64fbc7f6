package io.steadytail.replica.peer;

import io.steadytail.core.Loop;

/** Notices that a loop has stood still. A step of the wall clock does not count. */
public final class Pauses {
  private final Loop loop;
  private final long shortestNanos;
  private long bootNanos;

  public Pauses(Loop loop, long shortestNanos) {
    this.loop = loop;
    this.shortestNanos = shortestNanos;
    bootNanos = loop.bootNanos();
  }

  /** Whether there was one since the last call. Calls must come more often than that. */
  public boolean hasJustEnded() {
    long lastNanos = bootNanos;
    bootNanos = loop.bootNanos();
    return bootNanos - lastNanos >= shortestNanos;
  }
}
