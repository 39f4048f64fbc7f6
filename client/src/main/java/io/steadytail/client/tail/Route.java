package io.steadytail.client.tail;

import io.steadytail.protocol.map.Placement;
import org.jspecify.annotations.Nullable;

/** The voters of one partition in one epoch, each on a different node. */
public final class Route {
  private static final long AVOID_NANOS = 250_000_000;
  private static final int PLACES = 3;

  /** For every operation, since all wait for the replicas' loops. */
  public final Windows requests;

  /** For plain writes, which also wait for their logs. */
  public final Windows stores;

  private final Routes table;
  private final int partition;
  private final Placement placement;
  private final int epoch;
  private final Peer[] voters;

  /** Two bits for each of the three members: one more than its index among the voters. */
  private final int byPlace;

  /** A bit for each member that votes, and is in the coordinator's zone. */
  private final int nearPlaces;

  /** The voter on the coordinator's own loop, or {@link ReplicaChoice#NONE}. */
  final int own;

  private long @Nullable [] avoidUntilNanos;
  private long mapsSeen;
  private boolean stale;

  Route(Routes table, int partition, Placement placement, Voters shards) {
    this.table = table;
    this.partition = partition;
    this.placement = placement;
    epoch = placement.epoch(); // Every reply asks, and would miss the cache for it.
    voters = shards.peers;
    requests = shards.requests;
    stores = shards.stores;
    own = shards.own;
    mapsSeen = table.mapsTaken();
    nearPlaces = table.nearPlaces(placement, voters);
    int indexes = 0;
    for (int index = 0; index < voters.length; index++) {
      indexes |= (index + 1) << (2 * placement.members().indexOf(voters[index].nodeId()));
    }
    byPlace = indexes;
  }

  public int epoch() {
    return epoch;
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
   * out, the others keep their slots, and those that they took over while it was silent. A
   * coordinator that knows its zone goes on to the first voter there.
   */
  int firstToRead(int slot) {
    return firstAmong(nearPlaces, slot);
  }

  /** The same for all coordinators, and through any move but that voter's own. */
  public int firstToPropose(int slot) {
    return firstAmong(0, slot);
  }

  private int firstAmong(int places, int slot) {
    int place = Placement.firstToRead(slot, PLACES);
    for (int step = 1; step < PLACES && !isAmong(places, place); step++) {
      place = (place + stride(slot, PLACES)) % PLACES;
    }
    return voterAt(place);
  }

  /** No places stand for those of all voters. */
  private boolean isAmong(int places, int place) {
    return places == 0 ? voterAt(place) != ReplicaChoice.NONE : (places & (1 << place)) != 0;
  }

  private int voterAt(int place) {
    return ((byPlace >> (2 * place)) & 3) - 1;
  }

  /** From one voter to a slot's next. Half of the slots go each way round. */
  static int stride(int slot, int size) {
    return (slot & 1) == 0 ? 1 : size - 1;
  }

  /**
   * Whether a newer map has replaced this route. A route meets a new map only here, since a walk
   * over all of them would hold up reads for milliseconds.
   */
  public boolean isStale() {
    if (mapsSeen != table.mapsTaken() && !stale) {
      stale = !table.stillGives(partition, placement, voters, nearPlaces, mapsSeen);
      mapsSeen = table.mapsTaken();
    }
    return stale;
  }

  /** Asks a voter last for a while, because it can't vote on this partition now. */
  public void avoid(int index, long now) {
    if (avoidUntilNanos == null) {
      avoidUntilNanos = new long[] {now, now, now};
    }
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

  boolean avoids(int index, long now) {
    return avoidUntilNanos != null && now - avoidUntilNanos[index] < 0;
  }
}
