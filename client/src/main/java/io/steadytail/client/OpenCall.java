package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.LatencyRecorder;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An application's call, known outside the loop that runs it, so that it can end without that loop.
 *
 * <p>Invariant: its caller hears one outcome, and none that its lanes gave after they were
 * abandoned.
 */
final class OpenCall<T extends @Nullable Object> implements Outcome<T> {
  private static final Logger LOG = LoggerFactory.getLogger(SteadytailClient.class);

  /** Ignores all outcomes but its first, and so can be told again if the telling threw. */
  interface Repeatable {}

  final Lanes lanes;
  final boolean blocks;
  final long deadlineNanos;

  /** How often the keeper has found it late. */
  int lateLooks;

  /** How often the keeper has found it abandoned. */
  int abandonedLooks;

  private final Set<OpenCall<?>> open;
  private final boolean writes;
  private final Executor teller;
  private final Outcome<T> caller;
  private final AtomicBoolean claimed = new AtomicBoolean();
  private volatile boolean ended;
  private @Nullable LatencyRecorder latencies;
  private Kind kind = Kind.BULK;
  private long madeNanos;

  /** Tells the outcome that its lanes gave. That may wait long behind other callbacks. */
  private volatile @Nullable Runnable decided;

  OpenCall(
      Set<OpenCall<?>> open,
      Lanes lanes,
      boolean writes,
      boolean blocks,
      long deadlineNanos,
      Executor teller,
      Outcome<T> caller) {
    this.open = open;
    this.lanes = lanes;
    this.writes = writes;
    this.blocks = blocks;
    this.deadlineNanos = deadlineNanos;
    this.teller = teller;
    this.caller = caller;
  }

  /** Call it before {@link #submit}. */
  void timeIn(LatencyRecorder recorder, Kind of, long fromNanos) {
    latencies = recorder;
    kind = of;
    madeNanos = fromNanos;
  }

  /** Passes the call to a lane. If that throws, the caller hears nothing else. */
  void submit(Intake intake, Intake.Call call) {
    try {
      // Added before the check, so that the keeper finds every call that passes it.
      open.add(this);
      if (lanes.isAbandoned()) {
        abandon(Failure.REFUSED);
      } else {
        intake.submit(call);
      }
    } catch (Error cause) {
      boolean untold = claimed.compareAndSet(false, true);
      ended |= untold;
      lanes.abandon(cause);
      if (untold) {
        throw cause;
      }
    }
  }

  @Override
  public void succeeded(T result) {
    decide(false, () -> caller.succeeded(result));
  }

  @Override
  public void failed(Failure failure, String reason) {
    decide(true, () -> caller.failed(failure, reason));
  }

  @Override
  public boolean isAwaited() {
    return !lanes.isAbandoned() && caller.isAwaited();
  }

  boolean isDecided() {
    return decided != null;
  }

  /** Whether its caller has heard, or is hearing. */
  boolean isTold() {
    return claimed.get();
  }

  boolean hasEnded() {
    return ended;
  }

  /** Ends it without its lanes, which alone knew whether a write was sent. */
  void abandon() {
    Runnable known = decided;
    if (known == null) {
      abandon(writes ? Failure.UNCERTAIN : Failure.REFUSED);
    } else {
      tell(known);
    }
  }

  private void decide(boolean failed, Runnable telling) {
    if (!lanes.isAbandoned()) {
      time(failed);
      decided = telling;
      teller.execute(() -> tell(telling));
    }
  }

  private void time(boolean failed) {
    if (latencies != null) {
      latencies.record(kind, System.nanoTime() - madeNanos, failed);
    }
  }

  private void abandon(Failure failure) {
    String reason = lanes.whyAbandoned();
    if (!isTold()) {
      time(true);
    }
    tell(() -> caller.failed(failure, reason));
  }

  private void tell(Runnable telling) {
    if (!claimed.compareAndSet(false, true)) {
      return;
    }
    try {
      telling.run();
    } catch (Throwable cause) {
      if (caller instanceof Repeatable) {
        claimed.set(false);
        lanes.abandon(cause);
        return;
      }
      ended = true;
      LOG.error("a callback failed", cause);
    }
    ended = true;
    open.remove(this);
  }
}
