package io.steadytail.replica.chain;

import io.steadytail.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a coordinator's earlier word still counts, so that a busy key's next requests can be
 * asked while its last draft is out (S2).
 *
 * <p>A request may have failed since it was asked, and must then rank below every write that began
 * later. So its word counts while the key has been written only by this drafter, and only for
 * requests that had arrived when it was asked.
 */
final class Confirmations {
  /** A question was asked in this spell, when so many requests had arrived. */
  record Asked(int spell, long arrivals) {}

  private @Nullable Premises premises;
  private Version newest = Version.ABSENT;
  private int spell;
  private long arrivals;
  private long latestApplied;

  long numberAnArrival() {
    return ++arrivals;
  }

  /** Call it before each question, and with each base. */
  void observe(Premises present, Version held) {
    if (!present.equals(premises) || !held.equals(newest)) {
      voidAll();
    }
    premises = present;
    newest = held;
  }

  Asked ask() {
    return new Asked(spell, arrivals);
  }

  void voidAll() {
    spell++;
  }

  /** {@code latest} is the latest arrival among the draft's requests. */
  void onDecided(long latest, Version result) {
    newest = result;
    latestApplied = Math.max(latestApplied, latest);
  }

  /** {@code latestBefore} is the latest arrival among the requests before it in its draft. */
  boolean counts(@Nullable Asked asked, long latestBefore) {
    return asked != null
        && asked.spell == spell
        && asked.arrivals >= Math.max(latestApplied, latestBefore);
  }
}
