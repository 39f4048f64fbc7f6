package io.steadytail.client.tally;

import io.steadytail.protocol.quorum.Stamped;
import io.steadytail.protocol.quorum.Time;
import java.util.function.Function;

/** What some votes say of the time (R7). Their stamps have no bearing on that. */
final class Times {
  private Times() {}

  /** It is settled if two votes say so. A third then counts only if it does too. */
  static <V extends Stamped> Time of(Votes<V> votes, Function<V, Time> timeOf) {
    int settled = 0;
    long latestSettled = 0;
    long latest = 0;
    for (int voter = 0; voter < 3; voter++) {
      V vote = votes.of(voter);
      if (vote != null) {
        Time time = timeOf.apply(vote);
        settled += time.settled() ? 1 : 0;
        latestSettled = Math.max(latestSettled, time.knownMillis());
        latest = Math.max(latest, time.millis());
      }
    }
    return settled >= 2 ? new Time(latestSettled, true) : new Time(latest, false);
  }
}
