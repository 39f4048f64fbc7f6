package com.example.rides;

import io.steadytail.client.RefusedException;
import io.steadytail.client.UncertainException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Repeats a step that is safe to repeat, while the store refuses it or can't say how it ended. */
final class Retry {
  private static final int ATTEMPTS = 10;
  private static final long FIRST_PAUSE_NANOS = 2_000_000;

  private Retry() {}

  static <T> T run(Supplier<T> step) {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.get();
      } catch (RefusedException | UncertainException failure) {
        if (attempt == ATTEMPTS) {
          throw failure;
        }
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(FIRST_PAUSE_NANOS << attempt));
      }
    }
  }
}
