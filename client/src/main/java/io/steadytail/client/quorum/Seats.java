package io.steadytail.client.quorum;

import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tail.Route;
import io.steadytail.protocol.quorum.Reply.Reason;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The voters of one step of one operation. A set of them is a bit mask of their indexes. */
final class Seats {
  final Route route;
  final Seat[] all;

  private final Context context;
  private final int slot;

  Seats(Operation<?> operation, Route route, long now) {
    this.route = route;
    context = operation.context;
    slot = operation.slot;
    all = new Seat[route.size()];
    for (int i = 0; i < all.length; i++) {
      all[i] = new Seat(operation, this, i, now);
    }
  }

  String nameOf(Seat seat) {
    return context.routes.nameOf(seat.peer.nodeId());
  }

  Seat first(int set) {
    return all[Integer.numberOfTrailingZeros(set)];
  }

  Seat last(int set) {
    return all[31 - Integer.numberOfLeadingZeros(set)];
  }

  @Nullable Seat pick(int eligible, Kind kind, long now) {
    int index = context.choice.pick(route, eligible, slot, kind, now);
    return index == ReplicaChoice.NONE ? null : all[index];
  }

  @Nullable Seat ownStandby(int eligible, long now) {
    int index = context.choice.ownStandby(route, eligible, slot, now);
    return index == ReplicaChoice.NONE ? null : all[index];
  }

  @Nullable Seat warmButSlow(long now) {
    int index = context.choice.warmButSlow(route, slot, now);
    return index == ReplicaChoice.NONE ? null : all[index];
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
    return free(now) & where(seat -> context.choice.isResponsive(route, seat.index, now));
  }

  int voted() {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.stamp != null ? seat.bit() : 0;
    }
    return set;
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
      set |= seat.call != null && seat.askedForValue ? seat.bit() : 0;
    }
    return set;
  }

  /** The seats whose awaited reply is not late yet. */
  int timely(long now) {
    return where(seat -> seat.call != null && !context.patience.isLate(seat.call, now));
  }

  int busy() {
    return where(seat -> seat.declined == Reason.BUSY);
  }

  /** Whether the voters whose requests would queue for longer leave too few for a quorum. */
  boolean queueLongerThan(long nanos, long now) {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.peer.backlogNanos(now) > nanos ? seat.bit() : 0;
    }
    return areNeeded(set);
  }

  /** The same for the voters that have more stores in flight. */
  boolean storeMoreThan(int stores, long now) {
    int set = 0;
    for (Seat seat : all) {
      set |= seat.peer.storesInFlight(now) > stores ? seat.bit() : 0;
    }
    return areNeeded(set);
  }

  private boolean areNeeded(int set) {
    return set != 0 && Integer.bitCount(~set & where(seat -> seat.peer.isUp())) < 2;
  }

  int where(Predicate<Seat> test) {
    int set = 0;
    for (Seat seat : all) {
      set |= test.test(seat) ? seat.bit() : 0;
    }
    return set;
  }

  /** The replica whose stamp was left behind is asked last, so that not every read finds it out. */
  void avoidOutvoted(int quorum, long now) {
    int outvoted = voted() & ~quorum;
    if (outvoted != 0) {
      route.avoid(first(outvoted).index, now);
    }
  }

  void probeSilent(byte[] key, long now) {
    for (Seat seat : all) {
      seat.peer.probeIfSilent(key, now);
    }
  }

  void abandonCalls() {
    for (Seat seat : all) {
      if (seat.call != null) {
        seat.call.abandon();
      }
    }
  }

  /** Until a call may need a hedge, or {@code Long.MAX_VALUE} if all are late already. */
  long nanosUntilLate(long now) {
    long wait = Long.MAX_VALUE;
    for (Seat seat : all) {
      Call call = seat.call;
      if (call != null && !context.patience.isLate(call, now)) {
        long lateIn = call.sentNanos() + context.patience.lateNanos(call.kind()) - now;
        wait =
            Math.min(
                wait,
                call.kind() == Kind.UNTIMED
                    ? lateIn
                    : Math.min(lateIn, context.patience.frozenNanos()));
      }
    }
    return wait;
  }
}
