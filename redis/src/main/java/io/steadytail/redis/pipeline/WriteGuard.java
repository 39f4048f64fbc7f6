package io.steadytail.redis.pipeline;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Cancels a connection's writes if its server has stood still while they waited. Their client may
 * have given up meanwhile, and written the same keys elsewhere.
 *
 * <p>A write takes its place within 2 s of the server's last progress on its connection, or never.
 * If the client has closed, any {@linkplain Pulse standstill} is too long. A close alone cancels
 * nothing, and neither does a wait while the loop runs.
 *
 * <p>Invariant: a cancellation lasts until every old command has been answered. If the socket may
 * have been full, that is for ever: the client's kernel holds more, and nothing marks their end.
 */
public final class WriteGuard {
  private static final long BOUND_NANOS = SECONDS.toNanos(2);

  /** Less than a socket of the usual size takes before it makes its client wait. */
  private static final int FEW_BYTES = 16 << 10;

  /** Linux offers its client about half of a socket's buffer, and less as that fills. */
  private static final int BUFFER_BYTES_PER_SURE_BYTE = 8;

  private final Pulse pulse;
  private final BooleanSupplier clientHasClosed;
  private final int fewBytes;
  private volatile boolean cancelled;

  /** There has been no progress since a standstill began. Otherwise each beat counts as some. */
  private volatile boolean behind;

  private volatile long behindSinceNanos;

  /** The input that was waiting at a standstill, and all since, until it is made up for. */
  private long suspectBytes;

  /** {@code clientHasClosed} is asked only after a standstill, and on any thread. */
  public WriteGuard(Pulse pulse, BooleanSupplier clientHasClosed, int socketBufferBytes) {
    this.pulse = pulse;
    this.clientHasClosed = clientHasClosed;
    fewBytes = Math.min(FEW_BYTES, socketBufferBytes / BUFFER_BYTES_PER_SURE_BYTE);
  }

  /**
   * A write asks once its version is reserved, so that no pause can fall between the answer and its
   * place. Any thread may ask, even before the loop has noticed a standstill.
   */
  public boolean allowsWrites() {
    long beatNanos = pulse.beatNanos();
    long progressNanos = behind ? behindSinceNanos : beatNanos;
    long now = pulse.nowNanos();
    if (now - progressNanos > BOUND_NANOS
        || (now - beatNanos > Pulse.STANDSTILL_NANOS && clientHasClosed.getAsBoolean())) {
      cancel();
    }
    return !cancelled;
  }

  /** The loop has just stood still, and this connection has a write or some input waiting. */
  public void onStandstill(long lengthNanos, long queuedBytes) {
    suspectBytes += queuedBytes;
    fallBehind(pulse.nowNanos() - lengthNanos);
  }

  /**
   * The connection has reached its loop, and its first input may have waited for so long. There has
   * been no progress on it meanwhile. Returns whether a standstill fell into that wait.
   */
  public boolean onArrival(LongSupplier waitedNanos) {
    long now = pulse.nowNanos(); // First, so that a pause here makes the input older, not newer.
    long sinceNanos = now - waitedNanos.getAsLong();
    OptionalLong standstill = pulse.firstStandstillSince(sinceNanos);
    standstill.ifPresent(this::fallBehind);
    if (now - sinceNanos > BOUND_NANOS) {
      cancel(); // The thread that accepts connections can stand still by itself.
    }
    return standstill.isPresent();
  }

  private void fallBehind(long sinceNanos) {
    if (!behind) {
      behindSinceNanos = sinceNanos;
      behind = true;
    }
    if (!allowsWrites() || clientHasClosed.getAsBoolean()) {
      cancel();
    }
  }

  /** An operation has ended, or no write is under way. */
  public void onProgress() {
    if (behind && allowsWrites()) {
      behind = false;
      suspectBytes = 0;
    }
  }

  /** Input may be read before the loop has noticed a standstill. */
  public void onInput(int bytes) {
    if (behind || cancelled || pulse.isOverdue()) {
      suspectBytes += bytes;
    }
  }

  /** Every command is answered, and the socket is empty. */
  public void onCaughtUp() {
    if (!isCancelledForGood()) {
      behind = false;
      cancelled = false;
      suspectBytes = 0;
    }
  }

  public boolean isCancelledForGood() {
    return cancelled && mayFillASocket(suspectBytes);
  }

  public boolean mayFillASocket(long bytes) {
    return bytes > fewBytes;
  }

  public boolean isBehind() {
    return behind;
  }

  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }
}
