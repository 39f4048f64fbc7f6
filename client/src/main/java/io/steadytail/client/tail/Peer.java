package io.steadytail.client.tail;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Call.Caller;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/** One shard of one node: the link to it, and the calls that it has not answered. */
public final class Peer {
  /** A window hides the wait that there would be, and the node must go on shedding for it. */
  private static final int SWAMPED_MICROS = 1_000_000;

  /** It outlasts the time between two reports. */
  private static final long PRESSED_NANOS = 400_000_000;

  public final Condition condition;
  final Window requests;
  final Window stores;
  final Endpoint endpoint;
  final Losses losses;

  private final int nodeId;
  private final Loop loop;
  private final Network network;
  private final Patience patience;
  private final Counters counters;
  private final Runnable onConnected;
  private final OpenCalls calls;
  private final LatencyReport report;
  private final Releases releases;
  private final Link link;

  private long probedNanos;
  private long pressedNanos;
  private long upNanos;
  private boolean down;
  private @Nullable Peer bulk;

  Peer(
      int nodeId,
      Endpoint endpoint,
      Loop loop,
      Network network,
      Patience patience,
      Counters counters,
      Runnable onConnected) {
    this.onConnected = onConnected;
    this.nodeId = nodeId;
    this.endpoint = endpoint;
    this.loop = loop;
    this.network = network;
    this.patience = patience;
    this.counters = counters;
    long now = loop.nowNanos();
    releases = new Releases(loop);
    condition = new Condition(patience, now);
    requests = new Window(condition, null, now);
    stores = new Window(condition, requests, now);
    calls = new OpenCalls(loop.random().nextLong());
    losses = new Losses(calls, condition, patience, now);
    report = new LatencyReport(now);
    probedNanos = now - patience.lostNanos();
    pressedNanos = now - PRESSED_NANOS;
    upNanos = now;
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

  /** Whether it has not connected again since then. */
  public boolean hasBeenUpSince(long nanos) {
    return link.isUp() && upNanos - nanos <= 0;
  }

  /** See {@link Link#isSending}. */
  public boolean isSending() {
    return link.isSending();
  }

  /** See {@link Link#isReceiving}. */
  public boolean isReceiving() {
    return link.isReceiving();
  }

  /** A second link to the same shard, so that reads don't queue behind large values. */
  public Peer bulk() {
    if (bulk == null) {
      bulk = new Peer(nodeId, endpoint, loop, network, patience, counters, onConnected);
    }
    return bulk;
  }

  /** The id that the next request must carry. */
  public long nextId() {
    return calls.nextId();
  }

  /** Returns null if the link did not take the request. */
  public @Nullable Call send(Request request, Kind kind, @Nullable Caller caller, long now) {
    // The report waits for a request, so that it costs no packet of its own.
    if (report.isDue(now)) {
      int micros = report.takeMicros(now);
      link.send(new Request.Latency(isPressed(now) ? SWAMPED_MICROS : micros));
    }
    if (!link.send(request)) {
      return null;
    }
    Call call = new Call(kind, now, graceNanos(request, kind, now), caller);
    call.id = nextId();
    call.hedge = request instanceof Request.Read read && read.hedge();
    call.store = request instanceof Request.Write;
    losses.update(now);
    calls.add(call);
    condition.sent(call);
    return call;
  }

  /**
   * Nobody chooses a silent replica, so this is how it gets to show that it is back. Probes are
   * rare, since it will have those of hundreds of clients to answer just when it is behind.
   */
  public void probeIfSilent(byte[] key, long now) {
    if (isDueForProbe(now)) {
      probe(key, now);
    }
  }

  /** Once it seems dead, any other request does a probe's work. */
  boolean isDueForProbe(long now) {
    long silentNanos = condition.silentNanos(now);
    if (silentNanos < patience.frozenNanos()) {
      return false;
    }
    long interval = Math.clamp(silentNanos / 4, patience.lostNanos(), 4 * patience.lostNanos());
    return condition.isChallenged()
        ? condition.isDead(now) && condition.unaskedNanos(now) >= interval
        : now - probedNanos >= interval;
  }

  /** Asks for something that a live replica answers at once. */
  public void probe(byte[] key, long now) {
    probedNanos = now;
    var probe = new Request.Read(nextId(), key, Request.Want.VERSION, false, false, 0);
    if (send(probe, Kind.VERSION, null, now) != null) {
      counters.add(Count.PROBES);
    }
  }

  /** See {@link Link#hurry}. */
  public void hurry() {
    link.hurry();
  }

  /** See {@link Request.Confirm}. */
  public void confirm(long ticket, int question) {
    link.send(new Request.Confirm(ticket, question));
  }

  public void release(Request.Release release) {
    releases.add(release);
    releases.send(link);
  }

  int readsInFlight(long now) {
    calls.forgetOld(now);
    return calls.reads();
  }

  /** Hears that its queue holds operations back in this client. */
  void notePressed(long now) {
    pressedNanos = now;
  }

  boolean isPressed(long now) {
    return now - pressedNanos < PRESSED_NANOS;
  }

  /** What its last reply took, if replies keep waiting in a queue, or else zero. */
  long queueNanos(long now) {
    return requests.isSlow(now) ? requests.replies.latestNanos(now) : 0;
  }

  boolean seemsDown(long now) {
    return link.isUp() ? condition.isDead(now) : down;
  }

  void close() {
    link.close();
    dropCalls();
    if (bulk != null) {
      bulk.close();
    }
  }

  private long graceNanos(Request request, Kind kind, long now) {
    long diskNanos = kind == Kind.VALUE ? condition.diskNanos(now) : 0;
    return diskNanos > ReplicaChoice.SLACK_NANOS
            && request instanceof Request.Read read
            && diskNanos < 1000L * read.diskMicros()
        ? 2 * diskNanos
        : 0;
  }

  private void hear(Reply reply, long now) {
    condition.heard(now);
    releases.send(link);
    if (reply instanceof Reply.Pending note) {
      hearPending(note, now);
      return;
    }
    Call call = calls.remove(reply.id());
    if (call == null) {
      // In a queue that outlasts their calls, replies would otherwise tell of no delay at all.
      long tookNanos = calls.forgottenNanos(reply.id(), now);
      if (tookNanos > 0) {
        (reply instanceof Reply.Stored ? stores : requests).replies.record(tookNanos, now);
      }
      return;
    }
    call.tookNanos = now - call.sentNanos;
    call.versionShown = reply instanceof Reply.Held held ? held.version() : Version.ABSENT;
    condition.answered(call, reply, now);
    losses.onAnswered(call, reply instanceof Reply.Stored);
    releases.onAnswered(call);
    if (call.kind != Kind.UNTIMED) {
      time(call, reply, now);
    } else if (call.store && reply instanceof Reply.Stored) {
      stores.replies.record(call.tookNanos, now);
    } else if (reply instanceof Reply.Reserved) {
      requests.replies.record(call.tookNanos, now);
    }
    if (call.caller != null) {
      call.caller.answered(call, reply, now);
    }
  }

  private void hearPending(Reply.Pending note, long now) {
    Call call = calls.get(note.id());
    if (call != null) {
      call.notedNanos = now;
    }
    boolean wanted = call != null && call.caller != null && call.caller.pending(call, note, now);
    // Notes keep coming while a withdrawal is in a queue, so ever fewer of them are answered.
    if (!wanted && (call == null || Integer.bitCount(++call.unwantedNotes) == 1)) {
      confirm(note.ticket(), Request.Confirm.WITHDRAWN);
    }
  }

  /** What the disk took is the replica's to say. The rest is its loop, the network and queues. */
  private void time(Call call, Reply reply, long now) {
    long tookNanos = call.tookNanos;
    long diskNanos = call.kind == Kind.VALUE ? condition.diskNanos(now) : 0;
    long waitNanos =
        Math.max(0, tookNanos - (diskNanos > ReplicaChoice.SLACK_NANOS ? diskNanos : 0));
    // A large value's time tells of its size, not of the replica.
    if (reply instanceof Reply.Held held
        && held.value() != null
        && held.valueBytes() >= Bulky.LARGE_BYTES) {
      return;
    }
    requests.replies.record(waitNanos, now);
    if (reply instanceof Reply.Held held) {
      if (held.load().keepsUp()) {
        requests.replies.recordUnqueued(waitNanos);
      }
      condition.waited(call, waitNanos, now);
      if (!link.isLocal()) { // Half of a node's replies are its own, and say nothing of the others.
        patience.record(waitNanos);
      }
      report.record(tookNanos, now);
    }
  }

  private void dropCalls() {
    long now = loop.nowNanos();
    condition.heard(now);
    for (Call call : calls.removeAll()) {
      if (call.caller != null) {
        call.caller.dropped(call, now);
      }
    }
  }

  private final class Replies implements Receiver {
    @Override
    public void onMessage(Link from, Message message) {
      if (message instanceof Reply reply) {
        hear(reply, loop.nowNanos());
      }
    }

    @Override
    public void onUp(Link up) {
      down = false;
      upNanos = loop.nowNanos();
      onConnected.run();
      releases.send(up);
    }

    @Override
    public void onDown(Link lost) {
      down = true;
      releases.onLinkLost();
      dropCalls();
    }
  }
}
