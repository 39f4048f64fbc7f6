package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ForbiddenException;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations as fast as the link carries them, and repeats them while the cluster holds
 * background work back, or a node restarts.
 */
public final class Patience {
  private static final long GIVE_UP_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long NOTICE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Function<Duration, SteadytailClient> withTimeout;
  private final LongSupplier clock;
  private final Consumer<String> notices;
  private final Window window;
  private final AtomicLong noticedNanos;

  public Patience(SteadytailClient client) {
    this(client::withTimeout, System::nanoTime, System.err::println);
  }

  Patience(
      Function<Duration, SteadytailClient> withTimeout,
      LongSupplier clock,
      Consumer<String> notices) {
    this.withTimeout = withTimeout;
    this.clock = clock;
    this.notices = notices;
    window = new Window(clock);
    noticedNanos = new AtomicLong(clock.getAsLong());
  }

  /** Waits for room for about this many bytes, and starts one attempt. */
  public <T extends @Nullable Object> CompletableFuture<T> start(
      long bytes, Function<SteadytailClient, CompletableFuture<T>> operation) {
    Window.Turn turn = window.enter(() -> bytes);
    return operation
        .apply(withTimeout.apply(turn.timeout()))
        .whenComplete(
            (_, failure) -> {
              window.leave(turn);
              if (failure != null) {
                sayWhy(turn.startNanos(), failure);
              }
            });
  }

  /** {@code bytes} says about how many the next attempt will move. */
  public <T extends @Nullable Object> T insist(
      LongSupplier bytes, Function<SteadytailClient, T> operation) {
    long start = clock.getAsLong();
    for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      try {
        return attempt(bytes, operation);
      } catch (ForbiddenException forbidden) {
        throw new CommandFailure(String.valueOf(forbidden.getMessage()));
      } catch (RefusedException | UncertainException failure) {
        if (clock.getAsLong() - start > GIVE_UP_NANOS || Thread.currentThread().isInterrupted()) {
          throw new CommandFailure("gave up after 10 minutes: " + failure.getMessage());
        }
        sayWhy(start, failure);
        LockSupport.parkNanos(pause);
      }
    }
  }

  private void sayWhy(long startNanos, Throwable failure) {
    long now = clock.getAsLong();
    long noticed = noticedNanos.get();
    if (Math.min(now - startNanos, now - noticed) > NOTICE_NANOS
        && noticedNanos.compareAndSet(noticed, now)) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
      notices.accept("waiting: " + (cause == null ? failure : cause).getMessage());
    }
  }

  private <T extends @Nullable Object> T attempt(
      LongSupplier bytes, Function<SteadytailClient, T> operation) {
    Window.Turn turn = window.enter(bytes);
    try {
      return operation.apply(withTimeout.apply(turn.timeout()));
    } finally {
      window.leave(turn);
    }
  }
}
