package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.transport.Gathering;
import io.steadytail.transport.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from any thread to one loop, in order, and bounds the bytes that wait.
 *
 * <p>Each call was last written by another core, and fetching it takes longer than starting it. So
 * the loop takes calls in batches, whose fetches overlap.
 *
 * <p>A call costs little while it waits here, and ever more once it has started and is late. So a
 * saturated loop reads its replies before it starts more, and new calls are refused on their own
 * threads while the wait here is a quarter of their time.
 */
final class Intake {
  /** What a waiting operation is charged, besides its value. */
  private static final int OPERATION_BYTES = 512;

  private static final int BATCH = 32;

  /** No more than the replies that one turn reads from a few sockets. */
  private static final int STARTS_IN_A_TURN = 512;

  /** Up to this, a call that finds the loop asleep starts on its own thread. */
  private static final int SMALL_CALL_BYTES = 20 << 10;

  private static final String SATURATED =
      "this client's loop is saturated: calls wait too long for it. Give it more loops or more CPU";
  private static final String TOO_LATE =
      "the deadline passed while the call waited for this client's loop, which was saturated or paused";
  private static final String NO_TIME = "the deadline passed before the call was made";

  private final Gathering gathering;
  private final NettyLoop loop;
  private final LongSupplier clock;
  private final long maxWaitingBytes;
  private final Queue<Call> queue = NettyLoop.newQueue();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicBoolean drainDue = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private final List<Call> batch = new ArrayList<>(BATCH);
  private volatile boolean closed;

  /** How long the last call to start had waited, if others still wait behind it. */
  private volatile long backlogNanos;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /**
   * One call of an application.
   *
   * @param key its first key, which is only fetched ahead
   * @param blocks whether the calling thread waits for the outcome
   */
  record Call(
      byte[] key,
      int operations,
      int valueBytes,
      boolean blocks,
      long madeNanos,
      long deadlineNanos,
      Outcome<?> outcome,
      Runnable start) {
    long bytes() {
      return (operations + 1L) * OPERATION_BYTES + valueBytes;
    }
  }

  Intake(Gathering gathering, LongSupplier clock, long maxWaitingBytes) {
    this.clock = clock;
    this.gathering = gathering;
    this.loop = gathering.loop();
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Passes a call to the loop, or else tells its outcome that it was refused. */
  void submit(Call call) {
    // Counted before the check, so that closing either refuses a call or waits for it.
    long before = waitingBytes.getAndAdd(call.bytes());
    String refusal = refusal(call, before);
    if (refusal != null) {
      waitingBytes.addAndGet(-call.bytes());
      call.outcome().failed(Failure.REFUSED, refusal);
      return;
    }
    if (before == 0
        && call.bytes() <= SMALL_CALL_BYTES
        && gathering.tryRunHere(() -> startAlone(call))) {
      return;
    }
    queue.add(call);
    if (call.blocks() || (!drainDue.get() && drainDue.compareAndSet(false, true))) {
      gathering.submit(drain, call.blocks());
    }
  }

  /** Refuses further calls, and goes on, on the loop, once the earlier ones have started. */
  void close(Runnable then) {
    closed = true;
    loop.execute(waitingBytes.get() > 0 ? () -> close(then) : then);
  }

  private @Nullable String refusal(Call call, long bytesAhead) {
    if (closed) {
      return "the client is closed";
    }
    if (bytesAhead >= maxWaitingBytes) {
      return "too many operations are waiting in this client";
    }
    return backlogNanos > (call.deadlineNanos() - call.madeNanos()) / 4 ? SATURATED : null;
  }

  private void startAlone(Call call) {
    waitingBytes.addAndGet(-call.bytes());
    start(call, 0, call.madeNanos());
  }

  private void drain() {
    // Cleared first, so that a call that the count below misses asks for another drain.
    drainDue.set(false);
    long now = clock.getAsLong();
    long waitedNanos = 0;
    int waiting = queue.size();
    int started = 0;
    while (waiting > 0 && started < STARTS_IN_A_TURN) {
      take(Math.min(waiting, BATCH));
      waiting -= batch.size();
      for (Call call : batch) {
        waitedNanos = now - call.madeNanos();
        started += start(call, waitedNanos, now) ? call.operations() : 0;
      }
      batch.clear();
    }
    if (waiting > 0 || backlogNanos != 0) {
      backlogNanos = waiting > 0 ? waitedNanos : 0;
    }
    if (waiting > 0 && !drainDue.getAndSet(true)) {
      // A timer runs after the sockets are read, where a task could run in this same turn.
      loop.schedule(0, drain);
    }
  }

  /** A call with almost none of its time left would only load the replicas, and then blame them. */
  private boolean start(Call call, long waitedNanos, long now) {
    if (waitedNanos > 0 && call.deadlineNanos() - now < waitedNanos / 8) {
      boolean hadTime = call.deadlineNanos() - call.madeNanos() > 0;
      loop.guarded(() -> call.outcome().failed(Failure.REFUSED, hadTime ? TOO_LATE : NO_TIME));
      return false;
    }
    gathering.countCall(call.blocks());
    loop.expectOutcomeWithin(call.deadlineNanos() - call.madeNanos());
    loop.guarded(call.start());
    return true;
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
      // Comparing their classes loads them.
      sum += call.start().getClass() == call.outcome().getClass() ? 1 : 0;
    }
    touched = sum;
    waitingBytes.addAndGet(-bytes);
  }
}
