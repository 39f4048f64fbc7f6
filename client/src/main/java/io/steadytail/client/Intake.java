package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.transport.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries calls from any thread to one loop, in order, and bounds the bytes that wait.
 *
 * <p>Each call was last written by another core, and fetching it takes longer than starting it. So
 * the loop takes calls in batches, whose fetches overlap.
 */
final class Intake {
  /** What a waiting operation is charged, besides its value. */
  private static final int OPERATION_BYTES = 512;

  private static final int BATCH = 32;

  private final NettyLoop loop;
  private final long maxWaitingBytes;
  private final Queue<Call> queue = NettyLoop.newQueue();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private final List<Call> batch = new ArrayList<>(BATCH);
  private volatile boolean closed;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /**
   * One call of an application.
   *
   * @param key its first key, which is only fetched ahead
   * @param blocks whether the calling thread waits for the outcome
   */
  record Call(byte[] key, int operations, int valueBytes, boolean blocks, Runnable start) {
    long bytes() {
      return (operations + 1L) * OPERATION_BYTES + valueBytes;
    }
  }

  Intake(NettyLoop loop, long maxWaitingBytes) {
    this.loop = loop;
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Passes a call to the loop, or else tells its outcome that it was refused. */
  void submit(Call call, Outcome<?> outcome) {
    // Counted before the check, so that closing either refuses a call or waits for it.
    long before = waitingBytes.getAndAdd(call.bytes());
    if (closed || before >= maxWaitingBytes) {
      waitingBytes.addAndGet(-call.bytes());
      outcome.failed(
          Failure.REFUSED,
          closed ? "the client is closed" : "too many operations are waiting in this client");
      return;
    }
    queue.add(call);
    if (call.blocks() || (!drainDue.get() && drainDue.compareAndSet(false, true))) {
      loop.submit(drain, call.blocks());
    }
  }

  /** Refuses further calls, and goes on, on the loop, once the earlier ones have started. */
  void close(Runnable then) {
    closed = true;
    loop.execute(waitingBytes.get() > 0 ? () -> close(then) : then);
  }

  private void drain() {
    // Cleared first, so that a call that the count below misses asks for another drain.
    drainDue.set(false);
    for (int left = queue.size(); left > 0; left -= BATCH) {
      take(Math.min(left, BATCH));
      for (Call call : batch) {
        loop.countCall(call.blocks());
        loop.guarded(call.start());
      }
      batch.clear();
    }
  }

  private void take(int count) {
    for (int i = 0; i < count; i++) {
      batch.add(queue.remove());
    }
    long bytes = 0;
    int sum = 0;
    for (Call call : batch) {
      bytes += call.bytes();
      sum += call.key().length;
    }
    touched = sum;
    waitingBytes.addAndGet(-bytes);
  }
}
