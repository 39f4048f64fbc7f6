package io.steadytail.engine;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A loop on a real thread, for tests on real files. */
public final class ThreadLoop implements Loop, AutoCloseable {
  /** Loops draw ids, so no two may share a seed. */
  private static final AtomicLong SEEDS = new AtomicLong();

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
  private final SplittableRandom random = new SplittableRandom(SEEDS.incrementAndGet());
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  /** Starts an operation on the loop, and waits for its completion. */
  public <T> T await(Consumer<Completion<T>> operation) {
    var result = new CompletableFuture<T>();
    var completion = Completion.<T>of(result::complete, result::completeExceptionally);
    execute(() -> operation.accept(completion));
    CompletableFuture.anyOf(result, failure).orTimeout(60, TimeUnit.SECONDS).join();
    return result.join();
  }

  public <T> T call(Supplier<T> task) {
    return await(done -> done.succeeded(task.get()));
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Runnable watched =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error thrown) {
            failure.completeExceptionally(thrown);
          }
        };
    var future = thread.schedule(watched, delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
