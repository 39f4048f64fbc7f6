package io.steadytail.client.tail;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.CoordinatorSettings.Choice;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.protocol.map.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Picks the voter to ask next: first by standing, then by cost.
 *
 * <p>Each slot has its own order of voters. Value reads follow it unless that costs several times
 * more, so that each replica caches a different third of the keys.
 */
public final class ReplicaChoice {
  public static final int NONE = -1;

  private static final int WELL = 0;
  private static final int SILENT = 1;
  private static final int NOT_VOTING = 2;
  private static final int DEAD = 3;

  /** A replica that is warming up gets more than its share only if the others are swamped. */
  private static final double WARMING_COST_NANOS = 40e6;

  /** Costs stop growing with the wait, so a longer queue than this is passed over like silence. */
  private static final long SWAMPED_NANOS = 300_000_000;

  private static final double AFFINITY_FACTOR = 4;
  private static final double AFFINITY_SLACK_NANOS = 2e6;

  /** One choice in this many ignores cost, which keeps an idle replica's estimate fresh. */
  private static final int TRICKLE = 61;

  /** About one turn of a busy loop. */
  private static final long PARTNER_NANOS = 300_000;

  private final CoordinatorSettings settings;
  private int untilTrickle = TRICKLE;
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
  public int pick(Route route, int eligible, int slot, Kind kind, long now) {
    if (eligible == 0) {
      return NONE;
    }
    if (settings.choice() == Choice.FIXED || Integer.bitCount(eligible) == 1) {
      return Integer.numberOfTrailingZeros(eligible);
    }
    return kind == Kind.VERSION && route.own != NONE
        ? nearest(route, eligible, slot, now)
        : cheapest(route, eligible, slot, kind, now);
  }

  /**
   * In a node, the own replica and then one partner for a while. A turn's requests for versions
   * then leave in one packet, and come back in one.
   */
  private int nearest(Route route, int eligible, int slot, long now) {
    if (isFit(route, eligible, route.own, now)) {
      return route.own;
    }
    for (int index = 0; index < route.size() && now - partnerSinceNanos < PARTNER_NANOS; index++) {
      if (route.voter(index) == partner && isFit(route, eligible, index, now)) {
        return index;
      }
    }
    int best = cheapest(route, eligible, slot, Kind.VERSION, now);
    partner = route.voter(best);
    partnerSinceNanos = now;
    return best;
  }

  private int cheapest(Route route, int eligible, int slot, Kind kind, long now) {
    boolean sticky = kind == Kind.VALUE && settings.keyAffinity();
    boolean trickle = --untilTrickle == 0;
    if (trickle) {
      untilTrickle = TRICKLE;
    }
    int size = route.size();
    int stride = (slot & 1) == 0 ? 1 : size - 1;
    int best = NONE;
    int bestStanding = Integer.MAX_VALUE;
    double costToBeat = 0;
    for (int step = 0, index = Placement.firstToRead(slot, size); step < size; step++) {
      if ((eligible & (1 << index)) != 0) {
        int standing = standing(route, index, now);
        if (standing <= bestStanding) {
          Peer peer = route.voter(index);
          int inFlight = peer.inFlight(kind, now);
          double cost =
              trickle && inFlight == 0 ? 0 : peer.latency(kind).peakNanos(now) * (inFlight + 1);
          cost += isWarming(route, peer, slot, now) ? WARMING_COST_NANOS : 0;
          if (standing < bestStanding || cost < costToBeat) {
            best = index;
            bestStanding = standing;
            costToBeat = sticky ? (cost - AFFINITY_SLACK_NANOS) / AFFINITY_FACTOR : cost;
          }
        }
      }
      index += index + stride >= size ? stride - size : stride;
    }
    return best;
  }

  /**
   * The voter that caches the slot's values, if only its disk is a reason to pass it over, or else
   * {@link #NONE}. Leaving it altogether would send all of its reads to the others' disks.
   */
  public int warmButSlow(Route route, int slot, long now) {
    int index = Placement.firstToRead(slot, route.size());
    Peer peer = route.voter(index);
    return settings.keyAffinity()
            && peer.hasSlowDisk(now)
            && standing(route, index, now) == WELL
            && !isWarming(route, peer, slot, now)
        ? index
        : NONE;
  }

  /** The own replica, if the slot's values are usually read elsewhere, or else {@link #NONE}. */
  public int ownStandby(Route route, int eligible, int slot, long now) {
    return route.own != NONE
            && route.own != Placement.firstToRead(slot, route.size())
            && isFit(route, eligible, route.own, now)
        ? route.own
        : NONE;
  }

  /** Whether a request that an operation could do without is likely to be answered. */
  public boolean isResponsive(Route route, int index, long now) {
    return !route.avoids(index, now) && !route.voter(index).isSilent(now);
  }

  /** When the others' disks are short, a cold replica's idle one is the better place to read. */
  private static boolean isWarming(Route route, Peer peer, int slot, long now) {
    return !peer.ramp.admits(slot, now) && !route.disksAreShort(now);
  }

  private static boolean isFit(Route route, int eligible, int index, long now) {
    return (eligible & (1 << index)) != 0 && standing(route, index, now) == WELL;
  }

  private static int standing(Route route, int index, long now) {
    Peer peer = route.voter(index);
    if (peer.isSilent(now)) {
      // A replica that has only just gone quiet is a better bet than one that can't vote.
      return peer.isDead(now) ? DEAD : SILENT;
    }
    if (route.avoids(index, now)) {
      return NOT_VOTING;
    }
    return peer.backlogNanos(now) > SWAMPED_NANOS ? SILENT : WELL;
  }
}
