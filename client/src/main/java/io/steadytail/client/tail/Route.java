package io.steadytail.client.tail;

import io.steadytail.core.Invariant;
import io.steadytail.protocol.map.Placement;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The voters of one partition in one epoch, each on a different node. */
public final class Route {
  private static final long AVOID_NANOS = 250_000_000;

  /** For every operation, since all wait for the replicas' loops. */
  public final Windows requests;

  /** For plain writes, which also wait for their logs. */
  public final Windows stores;

  private final Placement placement;
  private final Peer[] voters;
  private final long[] avoidUntilNanos;

  /** For each of the three members, its index among the voters, or {@link ReplicaChoice#NONE}. */
  private final int[] byPlace;

  /** The voter on the coordinator's own loop, or {@link ReplicaChoice#NONE}. */
  final int own;

  boolean stale;

  Route(Placement placement, Peer[] voters, long now) {
    Invariant.check(
        voters.length <= 3
            && Arrays.stream(voters).mapToInt(Peer::nodeId).distinct().count() == voters.length,
        "a partition's votes come from at most three different nodes");
    this.placement = placement;
    byPlace = new int[] {ReplicaChoice.NONE, ReplicaChoice.NONE, ReplicaChoice.NONE};
    for (int index = 0; index < voters.length; index++) {
      byPlace[placement.members().indexOf(voters[index].nodeId())] = index;
    }
    this.voters = voters;
    requests = new Windows(voters, peer -> peer.requests);
    stores = new Windows(voters, peer -> peer.stores);
    own =
        IntStream.range(0, voters.length)
            .filter(i -> voters[i].isLocal())
            .findAny()
            .orElse(ReplicaChoice.NONE);
    avoidUntilNanos = new long[] {now, now, now};
  }

  public int epoch() {
    return placement.epoch();
  }

  /** The epoch would not tell, since forked maps can give one epoch to different members. */
  boolean follows(Placement other) {
    return placement.equals(other);
  }

  public boolean hasOwn() {
    return own != ReplicaChoice.NONE;
  }

  /** What so many steps may now take, of which the last waits for the logs. */
  public long nanosFor(int steps, long now) {
    return Math.max(requests.nanosFor(steps, now), stores.nanosFor(1, now));
  }

  public int size() {
    return voters.length;
  }

  public Peer voter(int index) {
    return voters[index];
  }

  /**
   * The voter that caches a slot. It goes by the members, so that when one is removed or swapped
   * out, the others keep their slots, and those that they took over while it was silent.
   */
  int firstToRead(int slot) {
    int place = Placement.firstToRead(slot, byPlace.length);
    for (int step = 1; step < byPlace.length && byPlace[place] == ReplicaChoice.NONE; step++) {
      place = (place + stride(slot, byPlace.length)) % byPlace.length;
    }
    return byPlace[place];
  }

  /** From one voter to a slot's next. Half of the slots go each way round. */
  static int stride(int slot, int size) {
    return (slot & 1) == 0 ? 1 : size - 1;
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

  /** See {@link Peer#probeIfSilent}. */
  public void probeSilent(byte[] key, long now) {
    for (Peer voter : voters) {
      if (voter.condition.isSilent(now)
          && !requests.explain(voter.condition.silentNanos(now), now)) {
        voter.probeIfSilent(key, now);
      }
    }
  }

  boolean has(Peer[] others) {
    return Arrays.equals(voters, others);
  }

  boolean avoids(int index, long now) {
    return now - avoidUntilNanos[index] < 0;
  }
}
