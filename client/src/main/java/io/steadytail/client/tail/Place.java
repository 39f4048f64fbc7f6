package io.steadytail.client.tail;

/** An operation's share of some windows, which it keeps even if its voters change. */
public final class Place {
  private static final int ALL = -1;

  public final Windows windows;
  public final long sinceNanos;

  private final int weight;

  /** A bit for each voter in whose window it counts. */
  private int counted = ALL;

  /** For an operation that has {@link Windows#enter entered} them. */
  public Place(Windows windows, int weight, long sinceNanos) {
    this.windows = windows;
    this.weight = weight;
    this.sinceNanos = sinceNanos;
  }

  /** From now on it counts only at these voters. */
  public void countAt(int voters) {
    windows.add(voters & ~counted, weight);
    windows.add(counted & ~voters, -weight);
    counted = voters;
  }

  public void leave(boolean served, long now) {
    if (counted != ALL) {
      countAt(ALL);
    }
    windows.leave(weight, served, now);
  }
}
