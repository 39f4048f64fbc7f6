package io.steadytail.transport;

/**
 * Judges whether datagrams get through to one node and back, by probes that it answers.
 *
 * <p>Losses and silence only prompt a probe, since a stalled or overloaded node causes them too. A
 * path that is not in use is not probed.
 */
final class PathCheck {
  private static final int TICKS_BETWEEN_PROBES = 30;
  private static final int UNHEARD_BEFORE_PROBE = 2;
  private static final int MISSES_BEFORE_GIVING_UP = 2;

  /** After so many, a firewall is the likely cause, and only one tick in so many has a probe. */
  private static final int EAGER_MISSES = 10;

  /** A path that has failed is probed for so long after it was last wanted. */
  private static final int TICKS_UNTIL_IDLE = 100;

  private boolean works;
  private int idleTicks;
  private boolean awaited;
  private int misses;
  private int ticksSinceProof;
  private int unheard;

  boolean works() {
    return works;
  }

  /** Whether a path that worked has just left a probe unanswered. */
  boolean isInDoubt() {
    return works && misses > 0;
  }

  void onSent() {
    unheard++;
    idleTicks = 0;
  }

  /** A message took the trunk. */
  void onBypassed() {
    idleTicks = 0;
  }

  void onHeard() {
    unheard = 0;
  }

  void onLoss() {
    ticksSinceProof = TICKS_BETWEEN_PROBES;
  }

  void onProof() {
    works = true;
    awaited = false;
    misses = 0;
    ticksSinceProof = 0;
    unheard = 0;
  }

  /** Returns whether to send a probe now. */
  boolean tick() {
    misses += awaited ? 1 : 0;
    works &= misses < MISSES_BEFORE_GIVING_UP;
    ticksSinceProof += idleTicks == 0 ? 1 : 0;
    idleTicks = Math.min(idleTicks + 1, TICKS_UNTIL_IDLE);
    awaited |= !works || ticksSinceProof >= TICKS_BETWEEN_PROBES || unheard >= UNHEARD_BEFORE_PROBE;
    awaited &= idleTicks < TICKS_UNTIL_IDLE;
    return awaited && (misses < EAGER_MISSES || misses % EAGER_MISSES == 0);
  }
}
