package io.steadytail.sim.model.plain;

/** What a schedule may contain, besides messages that are late, lost or doubled. */
enum Fault {
  CRASH,
  WIPE,
  ROLLBACK,
  DAMAGE,
  PURGE,
  MOVES,
  TTL;

  boolean stopsANode() {
    return compareTo(DAMAGE) <= 0;
  }
}
