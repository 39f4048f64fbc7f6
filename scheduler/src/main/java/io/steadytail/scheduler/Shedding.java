package io.steadytail.scheduler;

/** How far a node has gone down the overload order. Each step includes those before it. */
public enum Shedding {
  NOTHING,
  /** Background work runs only at its floor. */
  BACKGROUND,
  HEDGES,
  /** Writes may be refused. */
  WRITES,
  /** Reads may be refused. */
  READS;

  public boolean includes(Shedding step) {
    return compareTo(step) >= 0;
  }

  Shedding atLeast(Shedding other) {
    return includes(other) ? this : other;
  }
}
