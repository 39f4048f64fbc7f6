package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.Pipeline.Hold;
import io.steadytail.transport.Presence;
import io.steadytail.transport.Silence;
import java.util.concurrent.TimeUnit;

/**
 * Holds a connection's writes back while its client may have gone.
 *
 * <p>After a {@link Silence} they wait for a close that may be on its way. After a close they wait
 * to see whether the client still reads. Only bytes for it can tell: it acknowledges them, or
 * resets the connection. If no reply is ready, the first byte of the next one goes ahead.
 */
final class WriteHold {
  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Most commands end within this, and it leaves time for an answer before the trust ends. */
  private static final long UNASKED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Presence presence;
  private final Silence silence;
  private final Pipeline pipeline;
  private final Runnable wake;
  private final Recheck recheck;
  private boolean drawingOut;
  private boolean doubted;
  private long askFromNanos;
  private boolean asking;
  private boolean settled;

  WriteHold(Loop loop, Presence presence, Silence silence, Pipeline pipeline, Runnable wake) {
    this.loop = loop;
    this.presence = presence;
    this.silence = silence;
    this.pipeline = pipeline;
    this.wake = wake;
    this.recheck = new Recheck(loop, RECHECK_NANOS, wake);
  }

  void onInput(int bytes) {
    presence.onInput();
    silence.onInput(bytes);
    if (silence.mayHideAClose()) {
      presence.look(); // Before a close is sent again, and so loses its date.
    }
  }

  /** Call it before commands start. */
  void check() {
    if (presence.hasEnded()) {
      pipeline.holdWrites(afterClose());
    } else {
      silence.look();
      pipeline.holdWrites(silence.mayHideAClose() ? Hold.ALL : Hold.NONE);
    }
  }

  private Hold afterClose() {
    settled = settled || !presence.isInDoubt();
    asking = false;
    if (settled) {
      return Hold.NONE;
    }
    if (!doubted) {
      doubted = true;
      askFromNanos = loop.nowNanos() + (presence.hasJustEnded() ? UNASKED_NANOS : 0);
    }
    recheck.schedule();
    if (presence.hasReplied()) {
      return Hold.ALL;
    }
    asking = loop.nowNanos() - askFromNanos >= 0;
    // The first reply is the test, and a whole window of writes would delay it past the trust.
    return asking ? Hold.ALL : Hold.ALL_BUT_FIRST;
  }

  /** Call it when commands have started. Reads alone cost no wait. */
  void awaitClose() {
    if (!drawingOut && pipeline.hasHeldWrites() && !doubted) {
      drawOut();
    }
  }

  /** Whether writes wait for a close that only more reading can bring. */
  boolean needsInput() {
    return drawingOut && silence.followsAStall();
  }

  private void drawOut() {
    long waitNanos = silence.drawOut();
    presence.look();
    drawingOut = waitNanos > 0 && !presence.hasEnded();
    if (drawingOut) {
      loop.schedule(waitNanos, this::drawOut);
    } else {
      wake.run();
    }
  }

  /**
   * The {@link EarlyByte} to send, if any. Call it when commands have started, and nothing is
   * unsent.
   */
  byte ask() {
    if (!asking || presence.hasReplied()) {
      return Call.NO_OPENING;
    }
    byte opening = pipeline.opening();
    if (opening == Call.NO_OPENING && pipeline.holdsHead()) {
      // Nothing can be sent until this write has run, which it does only if it is still trusted.
      settled = true;
      wake.run();
    }
    return opening;
  }
}
