package io.steadytail.client.tail;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.CoordinatorSettings.Choice;
import io.steadytail.protocol.quorum.Load;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/**
 * Picks the voter to ask next: first by standing, then by cost.
 *
 * <p>Each slot has its own order of voters. Value reads follow it unless that costs several times
 * more, so that each replica caches a different third of the keys. Only the replica knows whether
 * it has a value cached, so a first request tells it {@link #diskMicros how much its disk may
 * cost}.
 */
public final class ReplicaChoice {
  public static final int NONE = -1;

  /** What a request is for. */
  public enum Errand {
    VERSION,
    /** A value, which is likely to be cached. */
    VALUE,
    /** A value that a first request did not bring. */
    VALUE_FROM_DISK
  }

  private enum Standing {
    WELL,
    /** One that has only just gone quiet is a better bet than one that can't vote. */
    SILENT,
    NOT_VOTING,
    DEAD
  }

  /** A slot leaves its replica for one that is this many times cheaper, and the slack besides. */
  private static final int AFFINITY_FACTOR = 4;

  static final long SLACK_NANOS = 2_000_000;

  /** A replica that is warming up gets more than its share only if the others are swamped. */
  private static final long WARMING_COST_NANOS = 40_000_000;

  /** A replica that loses one call in a hundred decides the p99, so that costs the slack. */
  private static final long LOSS_COST_NANOS = 100 * SLACK_NANOS;

  /** About one turn of a busy loop. Waits shorter than this tell no replica from another. */
  private static final long TURN_NANOS = 300_000;

  private final CoordinatorSettings settings;
  private int picks;
  private @Nullable Peer partner;
  private long partnerSinceNanos;

  public ReplicaChoice(CoordinatorSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns a voter's index, or {@link #NONE}.
   *
   * @param eligible a bit for each voter that may be picked
   */
  public int pick(Route route, int eligible, int slot, Errand errand, long now) {
    if (eligible == 0) {
      return NONE;
    }
    if (settings.choice() == Choice.FIXED || Integer.bitCount(eligible) == 1) {
      return Integer.numberOfTrailingZeros(eligible);
    }
    return errand == Errand.VERSION && route.own != NONE
        ? nearest(route, eligible, slot, now)
        : cheapest(route, eligible, slot, errand, now);
  }

  /** The wait for a voter's disk past which the value is better read from another's. */
  public int diskMicros(Route route, int index, long now) {
    long least = Long.MAX_VALUE;
    for (int other = 0; other < route.size(); other++) {
      if (other != index && route.voter(other).isUp() && isResponsive(route, other, now)) {
        Condition condition = route.voter(other).condition;
        least = Math.min(least, condition.waitNanos(now) + condition.diskNanos(now));
      }
    }
    return least == Long.MAX_VALUE || settings.choice() == Choice.FIXED
        ? Request.Read.ANY_WAIT
        : Math.clamp((AFFINITY_FACTOR * least + SLACK_NANOS) / 1000, 1, Request.Read.ANY_WAIT);
  }

  /** The own replica, if the slot's values are usually read elsewhere, or else {@link #NONE}. */
  public int ownStandby(Route route, int eligible, int slot, long now) {
    return route.own != NONE
            && route.own != route.firstToRead(slot)
            && isFit(route, eligible, route.own, now)
        ? route.own
        : NONE;
  }

  /** Whether a request that an operation could do without is likely to be answered. */
  public static boolean isResponsive(Route route, int index, long now) {
    return standing(route, index, now) == Standing.WELL;
  }

  /**
   * In a node, the own replica and then one partner for a while. A turn's requests for versions
   * then leave in one packet, and come back in one.
   */
  private int nearest(Route route, int eligible, int slot, long now) {
    if (isFit(route, eligible, route.own, now)) {
      return route.own;
    }
    for (int index = 0; index < route.size() && now - partnerSinceNanos < TURN_NANOS; index++) {
      if (route.voter(index) == partner && isFit(route, eligible, index, now)) {
        return index;
      }
    }
    int best = cheapest(route, eligible, slot, Errand.VERSION, now);
    partner = route.voter(best);
    partnerSinceNanos = now;
    return best;
  }

  private int cheapest(Route route, int eligible, int slot, Errand errand, long now) {
    int size = route.size();
    int stride = Route.stride(slot, size);
    int index = settings.keyAffinity() ? route.firstToRead(slot) : (picks++ >>> 1) % size;
    int best = NONE;
    Standing bestStanding = Standing.DEAD;
    long costToBeat = Long.MAX_VALUE;
    for (int step = 0; step < size; step++) {
      if ((eligible & (1 << index)) != 0) {
        Standing standing = standing(route, index, now);
        long cost = cost(route, route.voter(index), slot, errand, now);
        if (standing == bestStanding ? cost < costToBeat : standing.compareTo(bestStanding) < 0) {
          best = index;
          bestStanding = standing;
          costToBeat = errand == Errand.VERSION ? cost : (cost - SLACK_NANOS) / AFFINITY_FACTOR;
        }
        if (bestStanding == Standing.WELL && costToBeat <= 0) {
          break;
        }
      }
      index += index + stride >= size ? stride - size : stride;
    }
    return best;
  }

  /** The one cost. Versions can go anywhere, so they also even out the requests in flight. */
  private static long cost(Route route, Peer peer, int slot, Errand errand, long now) {
    long wait =
        Math.max(peer.condition.waitNanos(now), peer.queueNanos(now))
            + (long) (peer.losses.share(now) * LOSS_COST_NANOS);
    long cost =
        switch (errand) {
          case VERSION -> Math.max(wait, TURN_NANOS) * (1 + peer.readsInFlight(now));
          case VALUE -> wait;
          case VALUE_FROM_DISK -> wait + peer.condition.diskNanos(now);
        };
    return cost + (isWarming(route, peer, slot, now) ? WARMING_COST_NANOS : 0);
  }

  /**
   * It gets a growing, stable set of slots, so that what it caches stays useful. But when the
   * others' disks are short, its idle one is the better place to read.
   */
  private static boolean isWarming(Route route, Peer peer, int slot, long now) {
    int warmth = peer.condition.load(now).warmth();
    return warmth < Load.WARM
        && (slot * 0x9E3779B9) >>> 24 > Math.max(Load.WARM / 40, warmth)
        && !route.disksAreShort(now);
  }

  private static boolean isFit(Route route, int eligible, int index, long now) {
    return (eligible & (1 << index)) != 0 && isResponsive(route, index, now);
  }

  private static Standing standing(Route route, int index, long now) {
    Peer peer = route.voter(index);
    if (peer.condition.isSilent(now)) {
      return peer.condition.isDead(now) ? Standing.DEAD : Standing.SILENT;
    }
    if (route.avoids(index, now)) {
      return Standing.NOT_VOTING;
    }
    // Costs stop growing at about this wait, so a longer queue is passed over like silence.
    return peer.queueNanos(now) > Condition.LONGEST_WAIT_NANOS ? Standing.SILENT : Standing.WELL;
  }
}
