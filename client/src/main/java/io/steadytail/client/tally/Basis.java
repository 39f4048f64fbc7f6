package io.steadytail.client.tally;

import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Time;
import java.util.Objects;

/**
 * What a write's first step found (R1).
 *
 * @param counter the new version's, or a negative number if the key's can't be raised
 * @param era the lowest of the replies' (R7)
 * @param expiring whether the key's time may have come, but not both replicas have expired it. A
 *     round may yet renew it (C8), which leaves {@code existed} without meaning
 * @param time when a life that is given as a duration starts
 */
public record Basis(long counter, int era, boolean existed, boolean expiring, Time time) {
  /** Any two of three votes will do, so one replica that can't prove the time holds up nothing. */
  public static Basis of(Votes<Held> votes, long spanNanos) {
    Time time = Times.of(votes, Held::time, spanNanos);
    Basis basis = of(votes.one(), votes.other(), time);
    if (basis.expiring && votes.quorum() == Votes.ALL_THREE) {
      Held middle = Objects.requireNonNull(votes.of(1));
      basis = of(votes.one(), middle, time);
      return basis.expiring ? of(middle, votes.other(), time) : basis;
    }
    return basis;
  }

  private static Basis of(Held one, Held other, Time time) {
    Held newer = one.version().isAtLeast(other.version()) ? one : other;
    long found = Math.max(newer.version().counter(), Math.max(one.floor(), other.floor()));
    boolean hasValue = newer.valueBytes() >= 0;
    boolean mayHaveExpired = ReadTally.mayHaveExpired(newer, time);
    Held older = one.version().isAtLeast(other.version()) ? other : one;
    boolean expiredByOne =
        older.valueBytes() >= 0
            && older.expires()
            && !hasValue
            && newer.version().equals(older.version().expired());
    return new Basis(
        found == Long.MAX_VALUE ? -1 : found + 1,
        Math.min(one.stamp().era(), other.stamp().era()),
        hasValue && !mayHaveExpired,
        expiredByOne || (hasValue && mayHaveExpired),
        time);
  }
}
