package io.steadytail.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks that may block, away from the loops. Each is offered both to a virtual thread and to a
 * few platform threads, and runs once. Virtual threads alone would stall while an application keeps
 * every carrier busy, and platform threads alone while enough tasks block.
 *
 * <p>A task reports its own failures.
 */
final class SideThreads implements Executor {
  /** Apart from the callbacks, which an application may block for ever. */
  static final Executor DIALLING = new SideThreads("steadytail-dial");

  static final Executor CALLBACKS = new SideThreads("steadytail-callback");

  private static final int THREADS = 8;
  private static final int MOST_QUEUED = 65_536;
  private static final int IDLE_SECONDS = 5;

  private final ThreadPoolExecutor platform;

  private SideThreads(String name) {
    platform =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MOST_QUEUED),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    platform.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable task) {
    Runnable once = new FutureTask<>(task, true);
    Thread.startVirtualThread(once);
    platform.execute(once);
  }
}
