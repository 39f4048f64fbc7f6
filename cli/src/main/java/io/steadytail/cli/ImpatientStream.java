package io.steadytail.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Output whose reader may hang. A write waits a second for it. If that is not enough, later writes
 * are queued without waiting until the reader is back, and dropped once the queue is full.
 */
final class ImpatientStream extends OutputStream {
  private static final int MOST_QUEUED = 4096;

  private final PrintStream target;
  private final Executor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_QUEUED),
          Thread.ofPlatform().name("output").daemon().factory());
  private CompletableFuture<?> awaited = CompletableFuture.completedFuture(true);

  ImpatientStream(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int start, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, start, start + length);
    try {
      CompletableFuture<Void> written = CompletableFuture.runAsync(() -> pass(copy), writer);
      if (awaited.isDone()) {
        awaited = written;
        written.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      }
    } catch (RejectedExecutionException _) {
      // There is nowhere to say so.
    }
  }

  private void pass(byte[] bytes) {
    target.writeBytes(bytes);
    target.flush();
  }
}
