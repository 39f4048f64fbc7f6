package io.steadytail.cluster.lead;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.lead.Replacement.Verdict;
import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.plan.Planner;
import io.steadytail.cluster.raft.MapLog;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Present;
import io.steadytail.cluster.wire.Control.Roll;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Network;
import io.steadytail.replica.Dispute;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leading. It keeps nothing that the next leader can't work out from the map. */
public final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final int TICKS_PER_IDLE_ROLL = 5;
  private static final int TICKS_PER_SEAT_CHECK = 3;

  /** How long a new leader listens before it holds anyone's silence against them. */
  private static final int TICKS_OF_LISTENING = 10;

  /** Plans leave out nodes that are silent for longer than a restart takes. */
  private static final Duration PLAN_AROUND_AFTER = Duration.ofSeconds(30);

  private final Loop loop;
  private final MapLog log;
  private final BiConsumer<Roll, Consumer<Present>> rollCall;
  private final Attendance attendance;
  private final Settlement settlement;
  private final Roster roster;
  private final DiskRegistry disks;
  private final Naming naming = new Naming();
  private final Raising raising = new Raising();
  private final Plans plans;
  private final Mover mover;
  private final SeatKeeper seats;
  private final Replacement replacement;
  private Verdict verdict = Verdict.NONE;
  private long ticks;
  private long rolledVersion;
  private @Nullable Long lossToCount;
  private int movesLeft = -1;
  private boolean retired;

  /** Until then some node may hold a map that the log has forgotten, so nothing is changed. */
  private boolean heardEveryone;

  /** Starts leading, from what the last leader told, if any. */
  public Leader(
      Loop loop,
      Network network,
      long life,
      MapLog log,
      ClusterSettings settings,
      @Nullable Outlook last,
      BiConsumer<Integer, Control> send,
      BiConsumer<Roll, Consumer<Present>> rollCall) {
    this.loop = loop;
    this.log = log;
    this.rollCall = rollCall;
    attendance = new Attendance(loop, last == null ? Map.of() : last.silentMillis());
    replacement = new Replacement(loop, attendance, settings.replaceAfter());
    replacement.recallGrace(last == null ? null : last.graceMillis());
    settlement = new Settlement(log.map());
    roster = new Roster(attendance, settlement);
    disks = new DiskRegistry(loop, network, life, attendance);
    plans = new Plans(loop);
    seats = new SeatKeeper(loop, log, attendance, send);
    mover = new Mover(loop, attendance, seats, settings.movesPerNode());
    loop.execute(this::tick);
  }

  public boolean isLeading() {
    return !retired && log.isLeading();
  }

  public void retire() {
    retired = true;
  }

  public void onRequest(Control request) {
    switch (request) {
      case Control.Hello hello -> roster.onHello(hello.self());
      case Control.AskNumber ask -> disks.onRequest(ask, log.map());
      case Control.ProposeName proposal -> naming.onProposal(proposal, log.map());
      case Control.Raise raise -> raising.onRequest(raise);
      case Control.CountLoss loss -> lossToCount = loss.token();
      case Control.Remove remove -> roster.onRemove(remove);
      case Control.Description description -> seats.onDescription(description);
      default -> {}
    }
  }

  private void tick() {
    if (!isLeading()) {
      return;
    }
    ClusterMap map = log.map();
    if (attendance.newestMap() > map.version()
        || log.seats().stream().anyMatch(seat -> map.member(seat.node()) == null)) {
      // Either another leads by now, or the map has forked.
      // Then the nodes, left without a leader, rebuild the map from what they hold.
      LOG.warn(
          "No longer leading: a node holds a map that the log, at version {}, lacks",
          map.version());
      retire();
      return;
    }
    boolean changed = map.version() != rolledVersion;
    boolean busy = changed || movesLeft != 0 || disks.needsRoll() || settlement.isBarring(map);
    if (busy || ticks % TICKS_PER_IDLE_ROLL == 0) {
      review(map);
      callRoll(map);
    }
    if (log.isIdle() && ticks % TICKS_PER_SEAT_CHECK == 0) {
      seats.tend();
    }
    heardEveryone = heardEveryone || attendance.isTaken();
    if (log.isIdle() && heardEveryone) {
      change(map);
    }
    ticks++;
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void review(ClusterMap map) {
    Set<Integer> silent = attendance.silentMillis(PLAN_AROUND_AFTER).keySet();
    Set<Integer> full = silent.stream().filter(attendance::isOnlyFull).collect(Collectors.toSet());
    plans.update(map, new Planner.Unable(silent, full));
    movesLeft = plans.movesLeft(map);
    if (ticks >= TICKS_OF_LISTENING) {
      Verdict now = replacement.judge(map);
      if (!now.brake().isEmpty() && !now.brake().equals(verdict.brake())) {
        LOG.warn("A silent node is not being replaced: {}", now.brake());
      }
      verdict = now;
    }
  }

  private void callRoll(ClusterMap map) {
    rolledVersion = map.version();
    int self = log.seat().node();
    List<Integer> nodes = map.present().stream().map(Member::id).toList();
    Outlook outlook =
        new Outlook(
            self,
            ticks >= TICKS_OF_LISTENING,
            map.version(),
            map.digest(),
            log.seats(),
            attendance.silentMillis(Attendance.DOWN_AFTER),
            movesLeft,
            verdict.brake(),
            replacement.graceMillis());
    List<Integer> others = nodes.stream().filter(node -> node != self).toList();
    Roll roll = new Roll(map.clusterId(), attendance.call(nodes), others, outlook);
    settlement.onRoll(map, roll.round());
    rollCall.accept(
        roll,
        present -> {
          attendance.hear(present);
          settlement.hear(present);
          present.notes().forEach(note -> replacement.recallGrace(note.graceMillis()));
        });
  }

  /** Where replicas and the map disagree, the replicas are right (R11). */
  private SortedMap<Integer, Placement> settlements(ClusterMap map) {
    SortedMap<Integer, Placement> settlements = new TreeMap<>();
    for (Dispute dispute : attendance.disputes()) {
      if (dispute.mapped().equals(map.placements().get(dispute.partition()))) {
        settlements.merge(
            dispute.partition(),
            dispute.settlement(),
            BinaryOperator.maxBy(Comparator.comparingInt(Placement::epoch)));
      }
    }
    return settlements;
  }

  private void change(ClusterMap map) {
    MapDelta rise = raising.decide(map);
    if (rise != null) {
      LOG.info("The cluster version rises to {}", rise.header().clusterVersion());
      log.propose(rise);
      return;
    }
    Long token = lossToCount;
    lossToCount = null;
    if (token != null && token != map.header().lastLossToken()) {
      LOG.warn("An operator is accepting a loss");
      MapDelta delta = MapDelta.next(map, List.of(), new TreeMap<>());
      log.propose(delta.withHeader(map.header().countingLoss(token)));
      return;
    }
    String name = naming.decide(map);
    if (name != null) {
      LOG.info("The cluster is now named {}", name);
      log.propose(
          MapDelta.next(map, List.of(), new TreeMap<>()).withHeader(map.header().withName(name)));
      return;
    }
    List<Member> members = disks.decide(map);
    if (members.isEmpty() && ticks >= 2) {
      members = roster.decide(map, log.seats());
    }
    Member silent = verdict.node();
    if (members.isEmpty() && silent != null && map.present().contains(silent)) {
      members = roster.giveUp(map, List.of(silent));
      if (members.stream().anyMatch(member -> member.status() == Member.Status.REMOVED)) {
        LOG.warn("Replacing {}, silent for {}", silent.name(), attendance.silence(silent.id()));
      }
      verdict = Verdict.NONE;
    }
    SortedMap<Integer, Placement> placements =
        movesLeft == 0 ? new TreeMap<>() : mover.decide(map, plans.current());
    SortedMap<Integer, Placement> settlements = settlements(map);
    if (members.isEmpty() && !settlements.isEmpty()) {
      LOG.warn(
          "The map was wrong about {} partitions, and follows their holders", settlements.size());
      placements.putAll(settlements);
      members = Roster.standIns(map, settlements.values());
    }
    int margin = settlement.marginOf(map);
    if (!members.isEmpty() || !placements.isEmpty() || margin != map.header().margin()) {
      members.forEach(
          m ->
              LOG.info(
                  "{} at {} becomes {}, on disk {}",
                  m.name(),
                  m.address(),
                  m.isBarred() ? "barred" : m.status(),
                  m.disk()));
      MapDelta delta = MapDelta.next(map, members, placements);
      if (!members.isEmpty()) {
        margin = Electorate.marginAfter(margin, map, delta.applyTo(map));
      }
      delta = delta.withHeader(delta.header().withMargin(margin));
      Steps.check(map, delta, settlements.keySet());
      log.propose(delta);
    }
  }
}
