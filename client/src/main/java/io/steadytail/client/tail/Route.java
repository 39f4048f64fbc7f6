package io.steadytail.client.tail;

import io.steadytail.core.Invariant;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The voters of one partition in one epoch, each on a different node. */
public final class Route {
  private static final long AVOID_NANOS = 250_000_000;

  private final int epoch;
  private final Peer[] voters;
  private final long[] avoidUntilNanos;

  /** The voter on the coordinator's own loop, or {@link ReplicaChoice#NONE}. */
  final int own;

  boolean stale;

  Route(int epoch, Peer[] voters, long now) {
    Invariant.check(
        voters.length <= 3
            && Arrays.stream(voters).mapToInt(Peer::nodeId).distinct().count() == voters.length,
        "a partition's votes come from at most three different nodes");
    this.epoch = epoch;
    this.voters = voters;
    own =
        IntStream.range(0, voters.length)
            .filter(i -> voters[i].isLocal())
            .findAny()
            .orElse(ReplicaChoice.NONE);
    avoidUntilNanos = new long[] {now, now, now};
  }

  public int epoch() {
    return epoch;
  }

  public boolean hasOwn() {
    return own != ReplicaChoice.NONE;
  }

  public int size() {
    return voters.length;
  }

  public Peer voter(int index) {
    return voters[index];
  }

  /** Whether a newer map has replaced this route. */
  public boolean isStale() {
    return stale;
  }

  /** Asks a voter last for a while, because it can't vote on this partition now. */
  public void avoid(int index, long now) {
    avoidUntilNanos[index] = now + AVOID_NANOS;
  }

  /** One short disk does not count, since the other two take its reads and make the quorums. */
  public boolean disksAreShort(long now) {
    int count = 0;
    for (Peer voter : voters) {
      count += voter.condition.load(now).shortOfDisk() ? 1 : 0;
    }
    return count >= 2;
  }

  boolean has(Peer[] others) {
    return Arrays.equals(voters, others);
  }

  boolean avoids(int index, long now) {
    return now - avoidUntilNanos[index] < 0;
  }
}
