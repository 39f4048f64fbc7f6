package io.steadytail.replica.peer;

/**
 * The time that two clocks prove to have come (R7).
 *
 * <p>One is read twice, and the other in between. Only one clock is wrong at a time, so the least
 * of the three readings has been reached, unless the first was right only in between. It must then
 * have been set, which voids the proof. No reading is counted on from: the monotonic clock that
 * would do so may leap.
 */
public final class ProvenTime {
  private enum Awaited {
    FIRST,
    BETWEEN,
    LAST
  }

  private final WatchedClock outer;
  private final WatchedClock inner;
  private long millis = Long.MIN_VALUE;

  private Awaited awaited = Awaited.FIRST;
  private long firstNanos;
  private long firstSettings;
  private long latestNanos;
  private long leastMillis;

  public ProvenTime(WatchedClock outer, WatchedClock inner) {
    this.outer = outer;
    this.inner = inner;
  }

  public long millis() {
    return millis;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isOf(WatchedClock one, WatchedClock other) {
    return outer == one && inner == other;
  }

  boolean isUnderWay() {
    return awaited != Awaited.FIRST;
  }

  /** Begins with the outer clock's last reading, unless a proof is under way. */
  public void begin() {
    if (awaited == Awaited.FIRST) {
      leastMillis = Long.MAX_VALUE;
      take(outer, Awaited.BETWEEN);
      firstNanos = latestNanos;
      firstSettings = outer.settings();
    }
  }

  /** Goes on with whichever readings have come in turn. */
  public void advance() {
    if (awaited == Awaited.BETWEEN && inner.wasAskedSince(latestNanos)) {
      take(inner, Awaited.LAST);
    }
    if (awaited == Awaited.LAST && outer.wasAskedSince(latestNanos)) {
      take(outer, Awaited.FIRST);
      millis = mayHaveTakenTurns() ? millis : leastMillis;
    }
  }

  /** Readings miss a step that was undone, and a machine reports none that is hidden from it. */
  private boolean mayHaveTakenTurns() {
    return outer.settings() != firstSettings
        || !outer.hasRunSince(firstNanos)
        || !inner.hasRunSince(firstNanos);
  }

  private void take(WatchedClock clock, Awaited next) {
    leastMillis = Math.min(leastMillis, clock.readMillis());
    latestNanos = clock.answeredNanos();
    awaited = next;
  }
}
