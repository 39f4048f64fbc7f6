package io.steadytail.scheduler;

import io.steadytail.core.Spell;

/**
 * Tells clients that are far away from clients that this node keeps waiting. If their tail stays
 * long while all else is shed, and the node's loop and disk are prompt, shedding doesn't help them.
 * It would only keep a recovery at its floor for ever.
 *
 * <p>The verdict lapses and is tried again. It never covers a client that holds its requests back
 * for overload, since that reports a longer wait than any that is excused.
 */
final class Distance {
  private static final long EXCUSED_NANOS = 150_000_000;
  private static final int TRIAL_WINDOWS = 10;
  private static final int VERDICT_WINDOWS = 300;

  private final Spell unhelped = new Spell(TRIAL_WINDOWS, TRIAL_WINDOWS);
  private long windows;
  private long excusedUntil;

  /**
   * @param inVain whether all else was shed in this window, and only clients' tails were slow
   */
  void observe(Tally window, boolean inVain) {
    windows++;
    if (window.waits(Wait.CLIENT_TAIL) > 0) {
      unhelped.note(inVain && window.shortestNanos(Wait.CLIENT_TAIL) <= EXCUSED_NANOS, windows);
    }
    if (unhelped.isAcute(windows) && excusedNanos() == 0) {
      excusedUntil = windows + VERDICT_WINDOWS;
    }
  }

  /** The tail that counts as no sign of trouble. */
  long excusedNanos() {
    return windows < excusedUntil ? EXCUSED_NANOS : 0;
  }
}
