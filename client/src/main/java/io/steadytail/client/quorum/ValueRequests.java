package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Call.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Whom one read asks for its value, and when. These choices affect only its cost and its speed:
 * {@link Read} decides what may be returned.
 */
final class ValueRequests {
  /** How long a replica that said "busy" is presumed to be overloaded when another one is. */
  private static final long OVERLOADED_NANOS = 1_000_000_000;

  private final Read read;
  private final Context context;
  private final int callers;

  private int sent;
  private boolean versionsFirst;

  ValueRequests(Read read, int callers) {
    this.read = read;
    this.callers = callers;
    context = read.context;
  }

  /** Asks while there is no quorum yet. Returns whether the other votes should wait. */
  boolean askEarly(Seats seats, long now) {
    if (versionsFirst) {
      return false;
    }
    int free = seats.free(now);
    boolean first = sent == 0;
    boolean inFlux = context.flux.isInFlux(read.slot);
    if (first && inFlux && !context.spares.areAllowed(seats, now)) {
      askVersionsFirst(seats, free, now);
    } else if (first && !inFlux && asksOwnCache(seats, free, now)) {
      return true;
    } else {
      askOneOf(seats, free, now);
      if (first && wantsAll(seats, inFlux)) {
        askOthers(seats, now);
      }
    }
    return false;
  }

  /** Asks for a value that the read can't do without. */
  void askOneOf(Seats seats, int eligible, long now) {
    Seat seat = seats.pick(eligible, Kind.VALUE, now);
    if (seat == null) {
      return;
    }
    Count why = read.cause == Count.FIRST_REQUESTS && sent > 0 ? Count.VALUE_REFETCHES : read.cause;
    Seat warm = warmButSlow(seats, eligible, now);
    // A slow disk's cache is as quick as ever. A miss moves on only to a disk that isn't short.
    if (warm != null && warm != seat) {
      Kind kind = seat.peer.isShortOfDisk(now) ? Kind.VALUE : Kind.CACHED_VALUE;
      if (ask(seats, warm, kind, why, now)) {
        return;
      }
    }
    // Passing a read from one overloaded replica to another adds load, so that is budgeted.
    boolean overloaded =
        why == Count.REDIRECTS
            && seats.busy() != 0
            && seat.peer.wasBusyWithin(OVERLOADED_NANOS, now);
    if ((!overloaded || read.mayAskBusyReplica(now)) && !ask(seats, seat, Kind.VALUE, why, now)) {
      askOneOf(seats, eligible & ~seat.bit(), now);
    }
  }

  /** Asks for a value that might save a round, if that is allowed. */
  boolean askSpare(Seats seats, Seat seat, Count why, long now) {
    return context.spares.areAllowed(seats, now)
        && ask(seats, seat, SpareValues.kind(seats, now), why, now);
  }

  /** Asks for a value that would save a write-back. That waits for a sync, so this is never cut. */
  void askOlder(Seats seats, int sources, long now) {
    Seat seat = sent < 3 ? seats.pick(sources & seats.responsive(now), Kind.VALUE, now) : null;
    if (seat != null) {
      ask(seats, seat, Kind.VALUE, Count.VALUE_REFETCHES, now);
    }
  }

  boolean ask(Seats seats, Seat seat, Kind kind, Count why, long now) {
    if (!read.ask(seat, kind, why, now)) {
      return false;
    }
    context.counters.add(Count.VALUE_REQUESTS);
    if (sent++ > 0) {
      context.spares.charge(seats, now);
    }
    return true;
  }

  /**
   * A value that is read before the versions are known may be wasted. The replica that caches the
   * slot must be among the voters, or a hot key's cold neighbours would be read from other disks.
   */
  private void askVersionsFirst(Seats seats, int free, long now) {
    versionsFirst = true;
    Seat warm = warmButSlow(seats, free, now);
    Seat source = warm != null ? warm : seats.pick(free, Kind.VALUE, now);
    if (source != null && source.asks == 0) {
      read.askToVote(source, read.cause, now);
    }
  }

  private @Nullable Seat warmButSlow(Seats seats, int eligible, long now) {
    Seat warm = sent == 0 && !read.background ? seats.warmButSlow(now) : null;
    return warm != null && (eligible & warm.bit()) != 0 ? warm : null;
  }

  /**
   * A node's own replica answers at once, so the others are asked only after it. On a hit no value
   * crosses the network. A miss is still a vote, and does not count as a request for the value.
   */
  private boolean asksOwnCache(Seats seats, int free, long now) {
    Seat own = read.background ? null : seats.ownStandby(free, now);
    return own != null && own.asks == 0 && read.ask(own, Kind.CACHED_VALUE, read.cause, now);
  }

  /**
   * One of three values is always the median's, so a key in flux can be read in a single round.
   * That is done for three callers, so that it takes no more than one value for each, and in a
   * node, where the replies of a whole pipeline wait behind it. Where packets are short, extra
   * values ride in those that leave anyway, and a second round is what costs.
   */
  private boolean wantsAll(Seats seats, boolean inFlux) {
    return !read.background
        && ((inFlux && (callers >= 3 || seats.route.hasOwn()))
            || (context.slightFlux.isInFlux(read.slot) && context.network.isShortOfPackets()));
  }

  private void askOthers(Seats seats, long now) {
    int others = seats.responsive(now);
    for (Seat seat : seats.all) {
      if ((others & seat.bit()) != 0) {
        Count why = Integer.bitCount(seats.awaited()) < 2 ? read.cause : Count.THIRD_REPLIES;
        askSpare(seats, seat, why, now);
      }
    }
  }
}
