package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Ownership;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Peer;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tail.ReplicaChoice.Errand;
import io.steadytail.client.tail.Route;
import io.steadytail.protocol.quorum.Request;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The voters of one step of one operation. A set of them is a bit mask of their indexes. */
final class Seats {
  final Operation<?> operation;
  final Route route;
  final Seat[] all;

  private final Context context;
  private @Nullable Clearance clearance;

  Seats(Operation<?> operation, Route route, long now) {
    this.operation = operation;
    this.route = route;
    context = operation.context;
    all = new Seat[route.size()];
    for (int i = 0; i < all.length; i++) {
      Peer peer = route.voter(i);
      all[i] = new Seat(this, i, operation.isBulky() ? peer.bulk() : peer, now);
    }
  }

  /** Sends a request that carries the peer's next id. If the link won't take it, the seat rests. */
  boolean send(Seat seat, Request request, Kind kind, Count why, long now) {
    if (request instanceof Request.Write write && !mayStore(write)) {
      return false;
    }
    Call call =
        operation.isDone()
            ? null
            : seat.peer.send(request, operation.background ? Kind.UNTIMED : kind, seat, now);
    if (call == null) {
      seat.restUntilNanos = now + Operation.backoffNanos(1);
      return false;
    }
    seat.asked(call, kind);
    if (why != Count.FIRST_REQUESTS && operation instanceof Read && !operation.background) {
      seat.peer.hurry(); // The read has waited for one flush already.
    }
    context.counters.add(why);
    return true;
  }

  /** Null unless the coordinator's writes need an {@link Ownership}. */
  @Nullable Clearance clearance() {
    Ownership ownership = context.settings.ownership();
    if (clearance == null && ownership != null) {
      clearance = new Clearance(this, ownership);
    }
    return clearance;
  }

  Seat first(int set) {
    return all[Integer.numberOfTrailingZeros(set)];
  }

  @Nullable Seat pick(int eligible, Errand errand, long now) {
    return at(context.choice.pick(route, eligible, slot(), errand, now));
  }

  @Nullable Seat ownStandby(int eligible, long now) {
    return at(context.choice.ownStandby(route, eligible, slot(), now));
  }

  int free(long now) {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.isFree(now) ? seat.bit() : 0;
    }
    return set;
  }

  /** The free seats that are worth a request that the operation could do without. */
  int responsive(long now) {
    return where(seat -> seat.isFree(now) && ReplicaChoice.isResponsive(route, seat.index, now));
  }

  int awaited() {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.call != null ? seat.bit() : 0;
    }
    return set;
  }

  int awaitedValues() {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.call != null && seat.forValue ? seat.bit() : 0;
    }
    return set;
  }

  /** The seats whose awaited reply is not late yet. */
  int timely(long now) {
    return where(seat -> seat.call != null && !context.patience.isLate(seat.call, now));
  }

  int where(Predicate<Seat> test) {
    int set = 0;
    for (Seat seat : all) {
      set |= test.test(seat) ? seat.bit() : 0;
    }
    return set;
  }

  /** The replica whose stamp was left behind is asked last, so that not every read finds it out. */
  void avoidOutvoted(long now) {
    int outvoted = operation.votes().voted() & ~operation.votes().quorum();
    if (outvoted != 0) {
      route.avoid(first(outvoted).index, now);
    }
  }

  void probeSilent(byte[] key, long now) {
    route.probeSilent(key, now);
    if (operation.isBulky()) {
      for (Seat seat : all) {
        seat.peer.probeIfSilent(key, now);
      }
    }
  }

  void abandonCalls() {
    for (Seat seat : all) {
      if (seat.call != null) {
        seat.call.abandon();
      }
    }
  }

  /** A value is offered only once two voters have reserved its version under that fence (R1). */
  private boolean mayStore(Request.Write write) {
    Clearance needed = clearance();
    return needed == null
        || needed.isGivenFor(write.fence(), () -> operation.wake(context.loop.nowNanos()));
  }

  private int slot() {
    return operation.slot;
  }

  private @Nullable Seat at(int index) {
    return index == ReplicaChoice.NONE ? null : all[index];
  }
}
