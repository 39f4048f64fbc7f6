package io.steadytail.bench.driver;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Has one thread's pools send what waits in them, at most once in each gap. The wait is part of a
 * command's latency.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer is never cancelled.
final class RedisFlusher {
  private final EventLoop loop;
  private final Executor calls;
  private final long gapNanos;
  private final List<RedisPool> pools = new CopyOnWriteArrayList<>();
  private final AtomicBoolean due = new AtomicBoolean();
  private final Runnable flush = this::flush;

  /** {@code calls} runs its tasks on {@code loop}. */
  RedisFlusher(EventLoop loop, Executor calls, long gapNanos) {
    this.loop = loop;
    this.calls = calls;
    this.gapNanos = gapNanos;
  }

  EventLoop loop() {
    return loop;
  }

  void add(RedisPool pool) {
    pools.add(pool);
  }

  /** From any thread. */
  void request() {
    if (!due.get() && due.compareAndSet(false, true)) {
      calls.execute(flush);
    }
  }

  private void flush() {
    boolean gathers = gapNanos > 0 && pools.stream().anyMatch(RedisPool::canSend);
    if (gathers) {
      loop.schedule(flush, gapNanos, TimeUnit.NANOSECONDS);
    } else {
      due.set(false);
    }
    pools.forEach(RedisPool::send);
  }
}
