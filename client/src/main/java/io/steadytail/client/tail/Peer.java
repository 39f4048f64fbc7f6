package io.steadytail.client.tail;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/**
 * One shard of one node: the link to it, and what its replies and its silences have shown.
 *
 * <p>Slow is told from dead by version requests. A replica answers those from memory however bad
 * its disk is, so only one that leaves them unanswered loses its calls outside any budget.
 */
public final class Peer {
  private static final long MILLI = 1_000_000;

  private static final long NEVER = Long.MIN_VALUE;

  final Endpoint endpoint;
  final Ramp ramp;
  final DiskShortage shortage = new DiskShortage();

  private final int nodeId;
  private final Loop loop;
  private final Network network;
  private final Patience patience;
  private final Counters counters;
  private final OpenCalls calls;
  private final LatencyEstimate versionLatency;
  private final LatencyEstimate valueLatency;
  private final LatencyReport report;
  private final Backlog backlog;
  private final LastTime busy = new LastTime();
  private final LastTime droppedHedge = new LastTime();
  private final Link link;

  // When the first read, and the first version request, were sent since the last reply.
  private long unansweredSinceNanos = NEVER;
  private long challengedAtNanos = NEVER;

  private long probedAtNanos;
  private boolean down;
  private boolean exited;
  private @Nullable Peer bulk;

  Peer(
      int nodeId,
      Endpoint endpoint,
      Loop loop,
      Network network,
      Patience patience,
      Counters counters) {
    this.nodeId = nodeId;
    this.endpoint = endpoint;
    this.loop = loop;
    this.network = network;
    this.patience = patience;
    this.counters = counters;
    long now = loop.nowNanos();
    calls = new OpenCalls(loop.random().nextLong());
    versionLatency = new LatencyEstimate(now);
    valueLatency = new LatencyEstimate(now);
    report = new LatencyReport(now);
    backlog = new Backlog(now);
    ramp = new Ramp(now);
    probedAtNanos = now;
    link = network.connect(endpoint, new Replies());
  }

  public int nodeId() {
    return nodeId;
  }

  boolean isLocal() {
    return link.isLocal();
  }

  public boolean isUp() {
    return link.isUp();
  }

  /** A second link to the same shard, so that reads don't queue behind large values. */
  public Peer bulk() {
    if (bulk == null) {
      bulk = new Peer(nodeId, endpoint, loop, network, patience, counters);
    }
    return bulk;
  }

  /** The id that the next request must carry. */
  public long nextId() {
    return calls.nextId();
  }

  /** Returns null if the link did not take the request. */
  public @Nullable Call send(Request request, Kind kind, Call.@Nullable Caller caller, long now) {
    if (!link.send(request)) {
      return null;
    }
    Call call = new Call(kind, now, caller);
    call.hedge = request instanceof Request.Read read && read.hedge();
    calls.add(call);
    if (kind != Kind.UNTIMED && unansweredSinceNanos == NEVER) {
      unansweredSinceNanos = now;
    }
    if (kind == Kind.VERSION && challengedAtNanos == NEVER) {
      challengedAtNanos = now;
    }
    return call;
  }

  /** How long it has owed a prompt reply and sent nothing at all. */
  public long silentNanos(long now) {
    return unansweredSinceNanos == NEVER ? 0 : now - unansweredSinceNanos;
  }

  public boolean isSilent(long now) {
    return silentNanos(now) >= patience.silentNanos();
  }

  public boolean isDead(long now) {
    return challengedAtNanos != NEVER && now - challengedAtNanos >= patience.deadNanos();
  }

  public boolean wasBusyWithin(long nanos, long now) {
    return busy.isWithin(nanos, now);
  }

  public boolean droppedHedgeWithin(long nanos, long now) {
    return droppedHedge.isWithin(nanos, now);
  }

  /** Nobody chooses a silent replica, so this is how it gets to show that it is back. */
  public void probeIfSilent(byte[] key, long now) {
    if (!isSilent(now)) {
      return;
    }
    long interval = Math.clamp(silentNanos(now) / 4, 4 * MILLI, 100 * MILLI);
    if (challengedAtNanos == NEVER || (isDead(now) && now - probedAtNanos >= interval)) {
      probedAtNanos = now;
      var probe = new Request.Read(nextId(), key, Request.Want.VERSION, false, false, 1_000_000);
      if (send(probe, Kind.VERSION, null, now) != null) {
        counters.add(Count.PROBES);
      }
    }
  }

  /** How long a value that is not in its cache might take. */
  public double valueNanos(long now) {
    return valueLatency.peakNanos(now);
  }

  /** Whether a value that is not in its cache would be too late anyway. */
  public boolean isShortOfDisk(long now) {
    return valueLatency.peakNanos(now) > DiskShortage.SLOW_READ_NANOS;
  }

  /** Whether its values are slow though its loop is not. */
  boolean hasSlowDisk(long now) {
    return valueLatency.peakNanos(now) > 2 * versionLatency.peakNanos(now) + MILLI;
  }

  /** See {@link Backlog#waitNanos}. */
  public long backlogNanos(long now) {
    return backlog.waitNanos(calls.count(Kind.VERSION), now);
  }

  /** Writes, and the few other requests that wait for a sync. */
  public int storesInFlight(long now) {
    return inFlight(Kind.UNTIMED, now);
  }

  public void noteLate(Call call, long now) {
    if (call.kind != Kind.UNTIMED) {
      latency(call.kind).raise(now - call.sentNanos, now);
    }
  }

  LatencyEstimate latency(Kind kind) {
    return kind == Kind.VALUE ? valueLatency : versionLatency;
  }

  int inFlight(Kind kind, long now) {
    calls.forgetOld(now);
    return calls.count(kind);
  }

  boolean seemsDown(long now) {
    return link.isUp() ? isDead(now) : down;
  }

  void close() {
    link.close();
    dropCalls();
    if (bulk != null) {
      bulk.close();
    }
  }

  private void hear(Reply reply) {
    long now = loop.nowNanos();
    unansweredSinceNanos = NEVER;
    challengedAtNanos = NEVER;
    Call call = calls.remove(reply.id());
    if (call == null) {
      return;
    }
    shortage.hear(call, reply, versionLatency, now);
    if (call.hedge && reply instanceof Reply.Declined no && no.reason() == Reason.BUSY) {
      // Hedges go long before reads do, so this must not send the replica's reads elsewhere.
      droppedHedge.set(now);
    } else if (call.kind != Kind.UNTIMED) {
      learn(call.kind, reply, now - call.sentNanos, now);
    }
    if (call.caller != null) {
      call.caller.answered(call, reply, now);
    }
  }

  private void learn(Kind kind, Reply reply, long latencyNanos, long now) {
    if (kind == Kind.VERSION) {
      backlog.record(latencyNanos, now);
    }
    if (reply instanceof Reply.Held held) {
      if (kind.isForValue() && held.valueBytes() >= Bulky.LARGE_BYTES) {
        return; // Its time tells of its size, not of the replica.
      }
      latency(kind).record(latencyNanos, now);
      valueLatency.raise(1000L * held.queueMicros(), now);
      patience.record(kind, latencyNanos);
      report.record(latencyNanos, now);
      if (report.isDue(now)) {
        link.send(new Request.Latency(report.takeMicros(now)));
      }
    } else if (reply instanceof Reply.Declined declined) {
      if (declined.reason() == Reason.BUSY) {
        busy.set(now);
        latency(kind).raise(2 * patience.deadNanos(), now);
      } else if (declined.reason() == Reason.CATCHING_UP) {
        ramp.setBack(now);
      }
    }
  }

  private void dropCalls() {
    long now = loop.nowNanos();
    unansweredSinceNanos = NEVER;
    challengedAtNanos = NEVER;
    for (Call call : calls.removeAll()) {
      if (call.caller != null) {
        call.caller.disconnected(now);
      }
    }
  }

  private final class Replies implements Receiver {
    @Override
    public void onMessage(Link from, Message message) {
      if (message instanceof Reply reply) {
        hear(reply);
      }
    }

    @Override
    public void onUp(Link up) {
      down = false;
      if (exited) {
        ramp.restart(loop.nowNanos());
      }
    }

    @Override
    public void onDown(Link lost) {
      if (!down) {
        // A node that fell silent first was frozen or cut off, and comes back with a warm cache.
        exited = !isDead(loop.nowNanos());
      }
      down = true;
      dropCalls();
    }
  }
}
