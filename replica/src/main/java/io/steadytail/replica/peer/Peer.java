package io.steadytail.replica.peer;

import io.steadytail.core.Loop;
import io.steadytail.engine.Position;
import io.steadytail.engine.Pulse;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.replica.peer.PeerMessage.Displaced;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.PeerMessage.Ping;
import io.steadytail.replica.peer.PeerMessage.Pong;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The link to one shard of another node: whether it answers, its clock, and the calls to it. */
public final class Peer implements Receiver {
  private static final int PINGS_MISSED_BY_THE_UNREACHABLE = 5;

  /** Long enough to dial again, if only the connection was lost. */
  private static final int PINGS_MISSED_BY_THE_DEAD = 2;

  public final SumChecks sums;

  private final int self;
  private final int node;
  private final Endpoint endpoint;
  private final Loop loop;
  private final Network network;
  private final Consumer<Displaced> onDisplaced;
  private final long patienceNanos;
  private final long redialNanos;
  private final Link link;
  private final WatchedClock clock;
  private final WatchedClock ownClock;
  private final ProvenTime provenTime;
  private final Map<Long, Call> calls = new LinkedHashMap<>();

  /** Starts at random, so that an answer to an earlier incarnation matches no call. */
  private long nextCall;

  private long heardNanos;
  private long wellNanos;
  private int unusedTicks;
  private long tickedNanos;

  /** How long the link has spent on large messages in all, which no call is blamed for. */
  private long heldUpNanos;

  private @Nullable Pong pong;

  /** Whether the last pong came over the present connection. */
  private boolean pongIsCurrent;

  private @Nullable AddressCheck check;
  private @Nullable Position head;
  private long headNanos;

  private record Call(long deadlineNanos, Consumer<@Nullable PeerMessage> done) {}

  Peer(
      int self,
      int node,
      Endpoint endpoint,
      Loop loop,
      Network network,
      long pingNanos,
      WatchedClock ownClock,
      Consumer<Displaced> onDisplaced) {
    this.self = self;
    this.node = node;
    this.endpoint = endpoint;
    this.loop = loop;
    this.network = network;
    this.onDisplaced = onDisplaced;
    this.patienceNanos = PINGS_MISSED_BY_THE_UNREACHABLE * pingNanos;
    this.redialNanos = PINGS_MISSED_BY_THE_DEAD * pingNanos;
    this.sums = new SumChecks(this, patienceNanos);
    this.nextCall = loop.random().nextLong();
    this.heardNanos = loop.nowNanos();
    this.tickedNanos = heardNanos;
    this.wellNanos = heardNanos;
    this.clock = new WatchedClock(patienceNanos);
    this.provenTime = new ProvenTime(ownClock, clock);
    this.ownClock = ownClock;
    this.link = network.connect(endpoint, this);
  }

  /** Whether calls to it can be answered. One that can't save is not asked to promise anything. */
  public boolean isReachable() {
    return pong != null
        && link.isUp()
        && silentNanos() < patienceNanos
        && pong.fitness() != Fitness.STOPPED;
  }

  public boolean runsWithoutStoring() {
    return pong != null && silentNanos() < patienceNanos && pong.fitness() == Fitness.STOPPED;
  }

  public boolean isWell() {
    return pong != null && pong.fitness() == Fitness.WELL && isReachable();
  }

  /** Whether its last word was that the others should go on without it. */
  public boolean stepsAside() {
    return pong != null && pong.fitness() != Fitness.WELL;
  }

  public boolean isLeaving() {
    return pong != null && pong.fitness() == Fitness.LEAVING;
  }

  /** Tells its present process from every other. It must be reachable. */
  public long life() {
    return Objects.requireNonNull(pong).life();
  }

  /** Whether a process that is new here may act as this node. It may, unless another answers. */
  public AddressCheck.Finding vet(long life) {
    if (pong == null || !pongIsCurrent || pong.life() == life || silentNanos() >= patienceNanos) {
      return AddressCheck.Finding.ADMITTED;
    }
    if (check == null || check.life != life) {
      check = new AddressCheck(self, life, endpoint, loop, network, patienceNanos);
    }
    return check.finding();
  }

  /** For how long it has stepped aside, if it does. */
  public long asideNanos() {
    return loop.nowNanos() - wellNanos;
  }

  public long silentNanos() {
    return loop.nowNanos() - heardNanos;
  }

  /**
   * For how long its process has seemed dead: its connection has ended, and no other can be made. A
   * stall or a pause ends none. Negative if it does not seem so.
   */
  public long deadNanos() {
    return pong == null || link.isUp() ? -1 : silentNanos() - redialNanos;
  }

  /** Whether it has just said that it would go on without that node too. */
  public boolean agreesIsSilent(int other) {
    return pong != null && isReachable() && pong.silentNodes().contains(other);
  }

  public WatchedClock clock() {
    return clock;
  }

  /** See {@link ProvenTime}. */
  public long provenMillis() {
    return provenTime.millis();
  }

  /** Reads its clock now, unless a reading is on its way. */
  public void askTheTime() {
    if (!provenTime.isUnderWay()) {
      ping();
    }
  }

  /** Notes where its log ended, which a listing of any of its partitions shows. */
  public void sawHead(Position position) {
    head = position;
    headNanos = loop.nowNanos();
  }

  public boolean hadHeadWithin(Position position, long nanos) {
    return position.equals(head) && loop.nowNanos() - headNanos < nanos;
  }

  public boolean tell(Message message) {
    return link.send(message);
  }

  /** Sends a message that carries the given call id. {@code done} gets null, later, on failure. */
  public void call(
      LongFunction<PeerMessage> message, long timeoutNanos, Consumer<@Nullable PeerMessage> done) {
    long id = nextCall++;
    if (isReachable() && link.send(message.apply(id))) {
      calls.put(id, new Call(callClockNanos() + timeoutNanos, done));
    } else {
      loop.execute(() -> done.accept(null));
    }
  }

  @Override
  public void onMessage(Link from, Message message) {
    switch (message) {
      case Pong fresh -> {
        heardNanos = loop.nowNanos();
        wellNanos = stepsAside() ? wellNanos : heardNanos;
        pong = fresh;
        pongIsCurrent = true;
        clock.record(fresh.wallMillis(), fresh.pingSentNanos(), heardNanos);
        ownClock.record(loop.wallMillis(), heardNanos, heardNanos);
        // Each process counts from zero.
        clock.noteSettings(fresh.life() + fresh.clockSettings());
        ownClock.noteSettings(loop.clockSettings());
        provenTime.advance();
      }
      case Exchange exchange when exchange.from() == node -> answer(exchange.call(), exchange);
      case PeerMessage.FromChain given -> answer(given.call(), given);
      case PeerMessage.Verdict verdict -> answer(verdict.call(), verdict);
      case PeerMessage.Sums given -> answer(given.call(), given);
      case Moved moved -> answer(moved.call(), moved);
      case Displaced displaced -> onDisplaced.accept(displaced);
      default -> {}
    }
  }

  @Override
  public void onUp(Link up) {
    ping(up);
  }

  @Override
  public void onDown(Link down) {
    pongIsCurrent = false;
    failCalls(true);
  }

  public int node() {
    return node;
  }

  public Endpoint endpoint() {
    return endpoint;
  }

  /** Whether the cluster has become a standby since that gate, as far as this peer has said. */
  public boolean knowsOfAStandbyAfter(WriteGate gate) {
    return pong != null && pong.lastStandby() > gate.generation();
  }

  Pulse pulse() {
    return pong == null ? Pulse.NONE : pong.pulse();
  }

  void markUsed() {
    unusedTicks = 0;
  }

  int unusedTicks() {
    return unusedTicks;
  }

  void tick() {
    unusedTicks++;
    long now = loop.nowNanos();
    if (link.isReceiving()) {
      // Pongs and answers wait behind a large message, which shows as well that the peer is alive.
      heardNanos = now;
      heldUpNanos += now - tickedNanos;
    }
    tickedNanos = now;
    ping();
    sums.send();
    failCalls(!isReachable());
  }

  void ping() {
    ping(link);
  }

  private void ping(Link through) {
    long now = loop.nowNanos();
    ownClock.record(loop.wallMillis(), now, now);
    ownClock.noteSettings(loop.clockSettings());
    if (through.send(new Ping(self, now))) {
      provenTime.begin();
    }
  }

  void close() {
    link.close();
    sums.send();
    failCalls(true);
  }

  private void answer(long id, PeerMessage answer) {
    Call call = calls.remove(id);
    if (call != null) {
      call.done().accept(answer);
    }
  }

  private long callClockNanos() {
    return loop.nowNanos() - heldUpNanos;
  }

  private void failCalls(boolean all) {
    long now = callClockNanos();
    List<Call> failed = new ArrayList<>();
    calls.values().removeIf(call -> (all || now - call.deadlineNanos() >= 0) && failed.add(call));
    failed.forEach(call -> loop.execute(() -> call.done().accept(null)));
  }
}
