package io.steadytail.client;

import java.lang.ref.Reference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A caller's wait for its outcome. Nobody can tell it one while the heap stays full, since that
 * takes memory. So a caller whose outcome is overdue asks for memory itself, and the JVM ends its
 * wait with an {@link OutOfMemoryError}.
 */
final class BlockingWait {
  /** By then the {@link Keeper} has ended the call, if it can. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** More than ending a call takes. */
  private static final int PROBE_BYTES = 64 << 10;

  private BlockingWait() {}

  /** Like {@link CompletableFuture#join}, it waits through an interrupt, and keeps it. */
  @SuppressWarnings("ReachabilityFenceUsage") // It only keeps the probe from being compiled away.
  static <T extends @Nullable Object> T join(CompletableFuture<T> outcome, long timeoutNanos) {
    boolean interrupted = false;
    try {
      while (!outcome.isDone()) {
        try {
          outcome.get(Math.max(timeoutNanos, timeoutNanos + GRACE_NANOS), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        } catch (TimeoutException overdue) {
          Reference.reachabilityFence(new byte[PROBE_BYTES]);
        } catch (ExecutionException failed) {
          break;
        }
      }
      return outcome.join();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
