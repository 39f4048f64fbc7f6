package io.steadytail.client.quorum;

import io.steadytail.core.Spell;

/**
 * Tells a passing spell of "busy" from lasting overload, once the budget for retries is spent.
 *
 * <p>Early in a spell a few operations pause and ask again, since their deadlines are far off.
 * Later, and in a client with many operations in progress, they are refused at once. So a spell of
 * any length costs a coordinator at most 2,560 extra requests.
 */
final class BusySpell {
  static final long PAUSE_NANOS = 50_000_000;

  private static final long PASSING_NANOS = 2_000_000_000L;
  private static final long OVER_AFTER_NANOS = 5_000_000_000L;
  private static final int FEW_OPERATIONS = 64;

  private final Spell spell = new Spell(PASSING_NANOS, OVER_AFTER_NANOS);

  /** Hears that an operation found the budget spent. */
  boolean mayWait(int operationsInProgress, long now) {
    spell.note(true, now);
    return operationsInProgress <= FEW_OPERATIONS && !spell.hasLasted(now);
  }
}
