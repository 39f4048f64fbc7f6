package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations as fast as the link carries them, and repeats them while the cluster holds
 * background work back, or a node restarts.
 */
final class Patience {
  private static final long GIVE_UP_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long NOTICE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final AtomicLong noticedNanos = new AtomicLong(System.nanoTime());

  private final Window window = new Window(System::nanoTime);
  private final SteadytailClient client;

  Patience(SteadytailClient client) {
    this.client = client;
  }

  /** Waits for room for about this many bytes, and starts one attempt. */
  <T extends @Nullable Object> CompletableFuture<T> start(
      long bytes, Function<SteadytailClient, CompletableFuture<T>> operation) {
    Window.Turn turn = window.enter(() -> bytes);
    return operation
        .apply(client.withTimeout(turn.timeout()))
        .whenComplete((_, _) -> window.leave(turn));
  }

  /** {@code bytes} says about how many the next attempt will move. */
  <T extends @Nullable Object> T insist(
      LongSupplier bytes, Function<SteadytailClient, T> operation) {
    long start = System.nanoTime();
    for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      try {
        return attempt(bytes, operation);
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

  private <T extends @Nullable Object> T attempt(
      LongSupplier bytes, Function<SteadytailClient, T> operation) {
    Window.Turn turn = window.enter(bytes);
    try {
      return operation.apply(client.withTimeout(turn.timeout()));
    } finally {
      window.leave(turn);
    }
  }
}
