package io.steadytail.client.tally;

import io.steadytail.protocol.quorum.Stamped;
import io.steadytail.protocol.quorum.Time;
import java.util.function.Function;

/** What some votes say of the time (R7). Their stamps have no bearing on that. */
final class Times {
  private Times() {}

  /** The latest that some two settle, or else the latest of all. */
  static <V extends Stamped> Time of(Votes<V> votes, Function<V, Time> timeOf, long spanNanos) {
    long latestSettled = 0;
    long latest = 0;
    for (int voter = 0; voter < 3; voter++) {
      V one = votes.of(voter);
      V other = votes.of((voter + 1) % 3);
      if (one != null && other != null) {
        Time both = timeOf.apply(one).and(timeOf.apply(other), spanNanos);
        latestSettled = Math.max(latestSettled, both.knownMillis());
        latest = Math.max(latest, both.millis());
      }
    }
    return latestSettled > 0 ? new Time(latestSettled, true) : new Time(latest, false);
  }
}
