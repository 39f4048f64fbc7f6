package io.steadytail.engine.files;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Makes blocking calls for one loop. Clients' reads, clients' writes and everything else each have
 * threads of their own, so that none queues behind another. Idle threads end.
 */
final class IoThreads {
  private static final int MAX_QUEUED = 4096;
  private static final long IDLE_SECONDS = 30;
  private static final long CLOSE_SECONDS = 2;

  /** A blocking call. */
  interface Call<T> {
    T make() throws IOException;
  }

  private final Loop loop;
  private final ThreadPoolExecutor reads;
  private final ThreadPoolExecutor writes;
  private final ThreadPoolExecutor background;
  private volatile boolean closed;

  IoThreads(Loop loop, String name) {
    this.loop = loop;
    reads = pool(name + "-read-", 8);
    writes = pool(name + "-write-", 1);
    background = pool(name + "-background-", 4);
  }

  <T> void read(Work work, Call<T> call, Completion<T> done) {
    submit(work == Work.FOREGROUND ? reads : background, call, done);
  }

  <T> void write(Work work, Call<T> call, Completion<T> done) {
    submit(work == Work.FOREGROUND ? writes : background, call, done);
  }

  <T> void background(Call<T> call, Completion<T> done) {
    submit(background, call, done);
  }

  void closeLater(Closeable open) {
    background(
        () -> {
          open.close();
          return true;
        },
        new Completion<>() {
          @Override
          public void succeeded(Boolean closed) {}

          @Override
          public void failed(IOException cause) {} // What mattered was synced before.
        });
  }

  void close() {
    closed = true;
    try {
      for (var pool : List.of(reads, writes, background)) {
        pool.shutdown();
        var _ = pool.awaitTermination(CLOSE_SECONDS, TimeUnit.SECONDS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> void submit(ThreadPoolExecutor pool, Call<T> call, Completion<T> done) {
    try {
      pool.execute(
          () -> {
            try {
              T result = call.make();
              reply(() -> done.succeeded(result));
            } catch (IOException cause) {
              reply(() -> done.failed(cause));
            } catch (UncheckedIOException cause) {
              reply(() -> done.failed(new IOException(cause)));
            } catch (RuntimeException | Error bug) {
              reply(
                  () -> {
                    throw new IllegalStateException("an I/O thread failed", bug);
                  });
            }
          });
    } catch (RejectedExecutionException _) {
      reply(() -> done.failed(new IOException("too many disk operations are waiting")));
    }
  }

  private void reply(Runnable callback) {
    if (!closed) {
      loop.execute(callback);
    }
  }

  private static ThreadPoolExecutor pool(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED),
            Thread.ofPlatform().name(name, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
