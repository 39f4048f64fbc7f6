package io.steadytail.client.quorum;

import static io.steadytail.client.tail.ReplicaChoice.NONE;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Peer;
import io.steadytail.client.tail.ReplicaChoice.Errand;
import io.steadytail.client.tail.Route;
import io.steadytail.client.tally.ReadTally;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Time;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The way that most reads go: one voter gives the value, another the version, in time, and they
 * agree. That needs no seats, tally or plan, which would be most of a read's cost. Where the last
 * read ended by proxy, it asks the proxy and its seconder instead.
 *
 * <p>It sends what a {@link Read} would. At anything else it becomes one, which inherits its calls
 * and replies, so no request is repeated. See journal/redis-cost.md.
 */
final class FirstRound extends Alarmed implements Call.Caller {
  private final Context context;
  private final byte[] key;
  private final List<Command> query;
  private final int slot;
  private final int callers;
  private final long startNanos;
  private final long deadlineNanos;
  private final Outcome<@Nullable Found> outcome;
  private final Route route;

  private long dueNanos;
  private int heldBytes;

  /** The own replica is asked only for what it has cached, and a second voter only after that. */
  private boolean ownCacheFirst;

  private int source = NONE;
  private @Nullable Call valueCall;
  private @Nullable Reply valueReply;

  private int witness = NONE;
  private @Nullable Call versionCall;
  private @Nullable Reply versionReply;

  private FirstRound(
      Context context,
      byte[] key,
      List<Command> query,
      int slot,
      int callers,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome,
      Route route,
      long now) {
    this.context = context;
    this.key = key;
    this.query = query;
    this.slot = slot;
    this.callers = callers;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
    this.route = route;
    startNanos = now;
  }

  /** False if the read needs more care from the start. Nothing has then been sent. */
  static boolean tryStart(
      Context context,
      byte[] key,
      List<Command> query,
      int slot,
      int callers,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome,
      long now) {
    Route route = context.hasRoomForRead() ? context.routes.ofSlot(slot, now) : null;
    if (route == null
        || deadlineNanos - now <= 0
        || !route.requests.admitAtOnce(now)
        || !ValueRequests.beginsPlainly(context, route, slot, callers, now)) {
      return false;
    }
    int free = 0;
    for (int index = 0; index < route.size(); index++) {
      free |= route.voter(index).isUp() ? 1 << index : 0;
    }
    return Integer.bitCount(free) >= 2
        && new FirstRound(context, key, query, slot, callers, deadlineNanos, outcome, route, now)
            .start(free, now);
  }

  private boolean start(int free, long now) {
    boolean byProxy =
        route.proxy() != NONE
            && isFit(free, route.proxy(), now)
            && isFit(free, route.seconder(), now);
    source = byProxy ? route.proxy() : context.choice.ownStandby(route, free, slot, now);
    ownCacheFirst = !byProxy && source != NONE;
    int diskMicros = byProxy ? Request.Read.ANY_WAIT : Request.Read.CACHE_ONLY;
    if (source == NONE) {
      source = context.choice.pick(route, free, slot, Errand.VALUE, now);
      diskMicros = context.choice.diskMicros(route, source, now);
    }
    valueCall = send(source, Want.VALUE, Kind.VALUE, diskMicros, now);
    if (valueCall == null) {
      return false;
    }
    context.enter(0, false);
    route.requests.enter(1);
    context.retries.earn(now);
    dueNanos = now + Math.min(context.patience.lateNanos(), deadlineNanos - now);
    context.alarms.set(this, dueNanos, now);
    if (!ownCacheFirst) {
      context.counters.add(Count.VALUE_REQUESTS);
      if (byProxy) {
        askWitness(route.seconder(), Want.TO_SECOND, now);
      } else {
        askForVersion(now);
      }
    }
    return true;
  }

  private boolean isFit(int free, int voter, long now) {
    return (free & 1 << voter) != 0 && !route.voter(voter).condition.isSilent(now);
  }

  private void askForVersion(long now) {
    int others = 0;
    for (int index = 0; index < route.size(); index++) {
      others |= index != source && route.voter(index).isUp() ? 1 << index : 0;
    }
    askWitness(context.choice.pick(route, others, slot, Errand.VERSION, now), Want.VERSION, now);
  }

  private void askWitness(int voter, Want want, long now) {
    witness = voter;
    if (witness != NONE) {
      versionCall = send(witness, want, Kind.VERSION, Request.Read.ANY_WAIT, now);
    }
    route.probeSilent(key, now);
    if (versionCall == null) {
      wake(now);
    }
  }

  private @Nullable Call send(int voter, Want want, Kind kind, int diskMicros, long now) {
    Peer peer = route.voter(voter);
    int budgetMicros = Operation.budgetMicros(deadlineNanos, now);
    var read = new Request.Read(peer.nextId(), key, want, false, false, budgetMicros, diskMicros);
    Call call = peer.send(want == Want.VALUE ? read.with(query) : read, kind, this, now);
    if (call != null) {
      context.counters.add(Count.FIRST_REQUESTS);
    }
    return call;
  }

  @Override
  public void answered(Call call, Reply reply, long now) {
    if (call == valueCall) {
      valueReply = reply;
    } else {
      versionReply = reply;
    }
    if (!(reply instanceof Held held) || held.stamp().epoch() > route.epoch() || route.isStale()) {
      becomeRead(now);
    } else if (valueReply instanceof Held value && versionReply instanceof Held version) {
      conclude(value, version, now);
    } else if (call == valueCall) {
      holdValue(held, now);
    }
  }

  private void holdValue(Held held, long now) {
    int bytes = Math.max(0, held.valueBytes());
    if ((held.value() == null && held.valueBytes() >= 0) || !context.tryHoldValue(bytes)) {
      becomeRead(now);
      return;
    }
    heldBytes = bytes;
    if (ownCacheFirst) {
      askForVersion(now);
    }
  }

  private void conclude(Held value, Held version, long now) {
    Time time = value.time().and(version.time(), now - startNanos);
    // Only a whole read can say what it waited for.
    if (!ReadTally.agree(value, version)
        || (value.expires() && (!time.settled() || ReadTally.mayHaveExpired(value, time)))
        || (now - startNanos >= Operation.SLOW_NANOS && context.accounts.trySpend(now))) {
      becomeRead(now);
      return;
    }
    if (version.role() != Held.Role.SECONDER) {
      route.forgetProxy();
    }
    context.flux.record(slot, false);
    context.alarms.cancel(this);
    context.releaseValues(heldBytes);
    context.leave(0);
    route.requests.leave(1, true, now);
    outcome.succeeded(Read.found(value, time));
  }

  @Override
  public void dropped(Call call, long now) {
    Seats seats = becomeRead(now);
    seats.all[call == valueCall ? source : witness].dropped(call, now);
  }

  @Override
  void wake(long now) {
    becomeRead(now).operation.wake(now);
  }

  @Override
  void fail(Failure failure, String reason) {
    handOver(context.loop.nowNanos()).operation.fail(failure, reason);
  }

  /** The read has an alarm, or has ended, only once it has heard of some event. */
  private Seats becomeRead(long now) {
    Seats seats = handOver(now);
    if (valueReply != null) {
      seats.all[source].answered(Objects.requireNonNull(valueCall), valueReply, now);
    }
    if (versionReply != null) {
      seats.all[witness].answered(Objects.requireNonNull(versionCall), versionReply, now);
    }
    return seats;
  }

  private Seats handOver(long now) {
    context.alarms.unlink(this);
    context.releaseValues(heldBytes);
    var read = new Read(context, key, slot, true, callers, false, deadlineNanos, outcome);
    read.query = query;
    if (!ownCacheFirst) {
      read.values.onFirstSent();
    }
    Seats seats = read.takeOver(route, startNanos, dueNanos, now);
    inherit(seats, source, valueCall);
    inherit(seats, witness, versionCall);
    return seats;
  }

  private static void inherit(Seats seats, int voter, @Nullable Call call) {
    if (call != null) {
      seats.all[voter].asked(call, call.kind());
      call.handTo(seats.all[voter]);
    }
  }
}
