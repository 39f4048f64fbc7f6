package io.steadytail.client.tail;

import io.steadytail.protocol.map.Placement;
import org.jspecify.annotations.Nullable;

/** The voters of one partition in one epoch, each on a different node. */
public final class Route {
  private static final long AVOID_NANOS = 250_000_000;
  private static final int PLACES = 3;

  /** For reads. Its replies are all those that wait only for the replicas' loops. */
  public final Windows requests;

  /** For writes, so that no read waits in line for a slow log. */
  public final Windows stores;

  private final Routes table;
  private final int partition;
  private final Placement placement;
  private final int epoch;
  private final Voters shards;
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
    this.shards = shards;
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

  /**
   * The time to allow for so many steps, of which the last waits for the logs: what the next reply
   * should take, and half again of the longest delay that has lasted. In a flood, a slow reply is
   * taken for a queue at once.
   */
  public long nanosFor(int steps, long now) {
    long stepNanos = requests.lastingNanos(now);
    long lastingNanos = Math.max(stepNanos, stores.lastingNanos(now));
    long latestNanos =
        stores.overrunNanos(now) > 0
            ? Math.max(requests.latestNanos(now), stores.latestNanos(now))
            : Math.max(requests.nextNanos(now), stores.nextNanos(now));
    return (steps - 1) * stepNanos + latestNanos + Math.min(lastingNanos, latestNanos) / 2;
  }

  /**
   * The same for an operation that has yet to begin. The margin is wider, so that few begin and
   * then have no time to store.
   */
  public long nanosToBegin(int steps, long now) {
    long stepNanos = requests.nextNanos(now);
    long lastNanos = Math.max(stepNanos, steps > 1 ? stores.nextNanos(now) : 0);
    return (steps - 1) * stepNanos + 2 * lastNanos;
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

  /**
   * The voter that ended the last read of these shards by voting for its stopped partner too, or
   * {@link ReplicaChoice#NONE}. It only tells whom to ask first.
   */
  public int proxy() {
    return shards.proxy;
  }

  /** The voter that seconded the {@link #proxy}. */
  public int seconder() {
    return shards.seconder;
  }

  public void rememberProxy(int proxy, int seconder) {
    shards.proxy = proxy;
    shards.seconder = seconder;
  }

  public void forgetProxy() {
    shards.proxy = ReplicaChoice.NONE;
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
    if (allSeemDead(now)) {
      probeOneOfAll(key, now);
      return;
    }
    for (Peer voter : voters) {
      if (voter.condition.isSilent(now)
          && !requests.explain(voter.condition.silentNanos(now), now)) {
        voter.probeIfSilent(key, now);
      }
    }
  }

  private boolean allSeemDead(long now) {
    for (Peer voter : voters) {
      if (voter.isUp() && !voter.condition.isDead(now)) {
        return false;
      }
    }
    return true;
  }

  /**
   * They probably have one trouble, so they take turns, and one answer brings probes of the rest.
   */
  private void probeOneOfAll(byte[] key, long now) {
    Peer next = null;
    for (Peer voter : voters) {
      if (!voter.isUp()) {
        continue;
      }
      if (!voter.isDueForProbe(now)) {
        return;
      }
      if (next == null || voter.condition.unaskedNanos(now) > next.condition.unaskedNanos(now)) {
        next = voter;
      }
    }
    if (next != null && !requests.explain(next.condition.silentNanos(now), now)) {
      next.probe(key, now);
    }
  }

  boolean avoids(int index, long now) {
    return avoidUntilNanos != null && now - avoidUntilNanos[index] < 0;
  }
}
