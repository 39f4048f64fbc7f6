package io.steadytail.client.quorum;

import static io.steadytail.protocol.quorum.Request.Read.ANY_WAIT;
import static io.steadytail.protocol.quorum.Request.Read.CACHE_ONLY;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.ReplicaChoice.Errand;
import io.steadytail.client.tail.Route;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;

/**
 * Whom one read asks for its value, and when. These choices affect only its cost and its speed.
 *
 * <p>Slow disks finish a write far apart, so a third of all reads may then find replicas that
 * disagree. So while disks are short, no value is asked for only to save a round. A read's second
 * value is then paid from the hedges' budget, and while that is spent, versions are read first.
 */
final class ValueRequests {
  private final Read read;
  private final int callers;

  private int sent;
  private boolean versionsFirst;

  ValueRequests(Read read, int callers) {
    this.read = read;
    this.callers = callers;
  }

  /**
   * Whether a read would begin with one request for the value and one for the version. Otherwise
   * {@link #askEarly} has something better.
   */
  static boolean beginsPlainly(Context context, Route route, int slot, int callers, long now) {
    return !needsVersionsFirst(context, route, slot, now)
        && !asksAll(context, route, slot, callers);
  }

  private static boolean needsVersionsFirst(Context context, Route route, int slot, long now) {
    return (context.flux.wasLately(slot) || !context.hedges.hasSpare()) && route.disksAreShort(now);
  }

  private static boolean asksAll(Context context, Route route, int slot, int callers) {
    return context.flux.isOften(slot) && (callers >= 3 || route.hasOwn());
  }

  /** Counts a request that the read's {@link FirstRound} sent. */
  void onFirstSent() {
    sent++;
  }

  void waitForVersions() {
    versionsFirst = true;
  }

  /** Asks while there is no quorum yet. Returns whether the other votes should wait. */
  boolean askEarly(Seats seats, long now) {
    if (versionsFirst) {
      return false;
    }
    int free = seats.free(now);
    if (sent > 0 || read.background) {
      askOneOf(seats, free, now);
    } else if (needsVersionsFirst(read.context, seats.route, read.slot, now)) {
      askVersionsFirst(seats, free, now);
    } else if (asksAll(read.context, seats.route, read.slot, callers)) {
      askAll(seats, free, now);
    } else if (asksOwnCache(seats, free, now)) {
      return true;
    } else {
      askOneOf(seats, free, now);
    }
    return false;
  }

  /** Asks for a value that the read can't do without. Only a first request may leave it out. */
  void askOneOf(Seats seats, int eligible, long now) {
    boolean first = sent == 0 && !read.background;
    Seat seat = seats.pick(eligible, first ? Errand.VALUE : Errand.VALUE_FROM_DISK, now);
    if (seat == null) {
      return;
    }
    Count why = read.cause == Count.FIRST_REQUESTS && sent > 0 ? Count.VALUE_REFETCHES : read.cause;
    // Passing a read from one overloaded replica to another adds load, so that is budgeted.
    if (why == Count.REDIRECTS
        && seat.peer.condition.isRefusing(now)
        && seats.where(each -> each.declined == Reason.BUSY) != 0
        && !read.mayAskBusyReplica(now)) {
      return;
    }
    int diskMicros =
        first && Integer.bitCount(eligible) > 1
            ? read.context.choice.diskMicros(seats.route, seat.index, now)
            : ANY_WAIT;
    if (!ask(seats, seat, diskMicros, why, now)) {
      askOneOf(seats, eligible & ~seat.bit(), now);
    }
  }

  /** Asks for a value that might save a round, if that is allowed. */
  boolean askSpare(Seats seats, Seat seat, Count why, long now) {
    return !seats.route.disksAreShort(now) && ask(seats, seat, ANY_WAIT, why, now);
  }

  /**
   * Asks the voter that is ahead for its value, along with the third. A key in flux has often moved
   * on by then, and the third's value alone would leave the read another round to go.
   */
  void askNewer(Seats seats, int sources, long now) {
    int free = sources & seats.free(now);
    if (free != 0 && read.context.flux.isOften(read.slot)) {
      askSpare(seats, seats.first(free), Count.VALUE_REFETCHES, now);
    }
  }

  /** Asks for a value that would save a write-back. That waits for a sync, so this is never cut. */
  void askOlder(Seats seats, int sources, long now) {
    Seat seat = sent < 3 ? seats.pick(sources & seats.responsive(now), Errand.VALUE, now) : null;
    if (seat != null) {
      ask(seats, seat, ANY_WAIT, Count.VALUE_REFETCHES, now);
    }
  }

  boolean ask(Seats seats, Seat seat, int diskMicros, Count why, long now) {
    Request request = read.valueRequest(seat.peer.nextId(), why == Count.HEDGES, diskMicros, now);
    if (!seats.send(seat, request, Kind.VALUE, why, now)) {
      return false;
    }
    read.context.counters.add(Count.VALUE_REQUESTS);
    if (sent++ > 0 && why != Count.HEDGES && seats.route.disksAreShort(now)) {
      read.context.hedges.trySpend(now);
    }
    return true;
  }

  /**
   * A value that is read before the versions are known may be wasted. The replica that caches the
   * slot must be among the voters, or a hot key's cold neighbours would be read from other disks.
   */
  private void askVersionsFirst(Seats seats, int free, long now) {
    versionsFirst = true;
    Seat source = seats.pick(free, Errand.VALUE, now);
    if (source != null && source.asks == 0) {
      read.askToVote(seats, source, read.cause, now);
    }
  }

  /**
   * One of three values is always the median's, so a key in flux can be read in a single round.
   * That is done for three callers, so that it takes no more than one value for each, and in a
   * node, where the replies of a whole pipeline wait behind it.
   */
  private void askAll(Seats seats, int free, long now) {
    askOneOf(seats, free, now);
    int others = seats.responsive(now);
    for (Seat seat : seats.all) {
      if ((others & seat.bit()) != 0) {
        Count why = Integer.bitCount(seats.awaited()) < 2 ? read.cause : Count.THIRD_REPLIES;
        askSpare(seats, seat, why, now);
      }
    }
  }

  /**
   * A node's own replica answers at once, so the others are asked only after it. On a hit no value
   * crosses the network. A miss is still a vote, and does not count as a request for the value.
   */
  private boolean asksOwnCache(Seats seats, int free, long now) {
    Seat own = seats.ownStandby(free, now);
    if (own == null || own.asks > 0) {
      return false;
    }
    Request request = read.valueRequest(own.peer.nextId(), false, CACHE_ONLY, now);
    return seats.send(own, request, Kind.VALUE, read.cause, now);
  }
}
