package io.steadytail.redis;

import io.netty.channel.Channel;
import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.transport.ClientSocket;

/**
 * Keeps the writes that waited through a standstill from running late. It tells the connection's
 * {@link WriteGuard} and {@link CloseProbe} what is waiting, and when that has all been answered.
 */
final class StaleWrites {
  private final Channel channel;
  private final Loop loop;
  private final WriteGuard guard;
  private final Pulse pulse;
  private final Runnable beat;
  private final Intake intake;
  private final Pipeline pipeline;
  private final Runnable wake;
  private final ClientSocket socket;
  private final CloseProbe probe;

  StaleWrites(
      Channel channel,
      Loop loop,
      WriteGuard guard,
      Pulse pulse,
      Runnable beat,
      Intake intake,
      Pipeline pipeline,
      Runnable wake) {
    this.channel = channel;
    this.loop = loop;
    this.guard = guard;
    this.pulse = pulse;
    this.beat = beat;
    this.intake = intake;
    this.pipeline = pipeline;
    this.wake = wake;
    socket = new ClientSocket(channel);
    probe = new CloseProbe(loop, socket, guard, pipeline, wake);
  }

  /**
   * Returns whether the writes are now cancelled. A connection with nothing to write, and nothing
   * unread, can hold no old command.
   */
  boolean onStandstill(long lengthNanos) {
    if (!intake.isBetweenRequests() || pipeline.hasWrites() || socket.mayHaveUnread()) {
      guard.onStandstill(lengthNanos, intake.queuedBytes());
      probe.onStandstill(intake.queuedBytes());
      wake.run();
    }
    return guard.isCancelled();
  }

  void onArrival() {
    if (guard.onArrival(socket::firstInputWaitNanos)) {
      loop.execute(() -> probe.onStandstill(intake.queuedBytes())); // Before its first turn.
    }
  }

  void onInput(int bytes) {
    guard.onInput(bytes);
  }

  void beforeTurn() {
    if (pulse.isOverdue()) {
      beat.run(); // Input can come before the timer, and no write may start unawares.
    }
    probe.check();
  }

  /** The turn has no reply to send. */
  void onNoOutput() {
    if (probe.needsOutput()) {
      // No part of a write's reply may go ahead of its outcome, so an error has to serve.
      pipeline.refuseHeldHead();
    }
  }

  void onOutput() {
    probe.onOutput();
  }

  void update(boolean allRepliesSent) {
    if (guard.isBehind() && awaitsNoWrite(allRepliesSent)) {
      guard.onProgress();
    }
    if (guard.isCancelled() && intake.isAtAPause() && !socket.mayHaveUnread()) {
      guard.onCaughtUp();
    }
  }

  boolean areCancelledForGood() {
    return guard.isCancelledForGood();
  }

  /** Whatever is left waits for the client, or behind other commands. */
  private boolean awaitsNoWrite(boolean allRepliesSent) {
    return !pipeline.isWriting()
        && !(probe.isOn() && pipeline.holdsHead() && allRepliesSent)
        && !(channel.config().isAutoRead() && socket.mayHaveUnread());
  }
}
