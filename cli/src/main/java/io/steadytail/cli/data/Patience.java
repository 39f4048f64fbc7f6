package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.RefusedException;
import io.steadytail.client.UncertainException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats an operation while the cluster holds background work back, or a node restarts. */
final class Patience {
  /** A backup's reads in flight. With the largest values they take 512 MiB. */
  static final int AT_ONCE = 128;

  private static final long GIVE_UP_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long NOTICE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final AtomicLong noticedNanos = new AtomicLong(System.nanoTime());

  <T extends @Nullable Object> T insist(Supplier<T> operation) {
    long start = System.nanoTime();
    for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      try {
        return operation.get();
      } catch (ForbiddenException forbidden) {
        throw new CommandFailure(String.valueOf(forbidden.getMessage()));
      } catch (RefusedException | UncertainException failure) {
        long now = System.nanoTime();
        if (now - start > GIVE_UP_NANOS || Thread.currentThread().isInterrupted()) {
          throw new CommandFailure("gave up after 10 minutes: " + failure.getMessage());
        }
        long noticed = noticedNanos.get();
        if (Math.min(now - start, now - noticed) > NOTICE_NANOS
            && noticedNanos.compareAndSet(noticed, now)) {
          System.err.printf("waiting: %s%n", failure.getMessage());
        }
        LockSupport.parkNanos(pause);
      }
    }
  }
}
