package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.transport.ClientSocket;

/**
 * Finds out whether a client has closed, if its socket may have been full at a standstill. Its FIN
 * would then wait in its own kernel, behind its commands.
 *
 * <p>No write starts until the client's system has answered some output, so one whose reply has to
 * be that output is refused. A reset cancels the writes, and an acknowledgement lets them run. So
 * does a client with no room for the output: it has replies unread, so its close is a reset, which
 * waits behind nothing.
 */
final class CloseProbe {
  private enum State {
    IDLE,
    NEEDS_OUTPUT,
    AWAITS_ANSWER
  }

  private final Loop loop;
  private final ClientSocket socket;
  private final WriteGuard guard;
  private final Pipeline pipeline;
  private final Runnable wake;
  private State state = State.IDLE;
  private boolean recheckDue;

  CloseProbe(Loop loop, ClientSocket socket, WriteGuard guard, Pipeline pipeline, Runnable wake) {
    this.loop = loop;
    this.socket = socket;
    this.guard = guard;
    this.pipeline = pipeline;
    this.wake = wake;
  }

  /** {@code queuedBytes} may have been read from the socket since the standstill ended. */
  void onStandstill(long queuedBytes) {
    if (isOn() || guard.mayFillASocket(queuedBytes + socket.unreadBytes())) {
      state = State.NEEDS_OUTPUT;
      pipeline.holdWrites();
    }
  }

  boolean isOn() {
    return state != State.IDLE;
  }

  boolean needsOutput() {
    return state == State.NEEDS_OUTPUT;
  }

  /** The kernel has been given output, or has no room for it. */
  void onOutput() {
    if (needsOutput()) {
      state = State.AWAITS_ANSWER;
      recheckSoon();
    }
  }

  /** Call it before commands start. */
  void check() {
    if (!isOn()) {
      return;
    }
    // In this order, since a reset also ends the wait for an acknowledgement.
    boolean answered = state == State.AWAITS_ANSWER && !socket.awaitsAcknowledgement();
    if (socket.isReset() || pipeline.isUnheard()) {
      guard.cancel();
    }
    if (answered || !guard.allowsWrites() || pipeline.isStopping()) {
      state = State.IDLE;
      pipeline.releaseWrites();
    } else if (state == State.AWAITS_ANSWER) {
      recheckSoon();
    }
  }

  /** Nothing announces an acknowledgement. */
  private void recheckSoon() {
    if (!recheckDue) {
      recheckDue = true;
      loop.schedule(
          Pulse.BEAT_NANOS,
          () -> {
            recheckDue = false;
            wake.run();
          });
    }
  }
}
