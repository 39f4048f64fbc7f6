package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.join.Ending;
import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.lead.Leader;
import io.steadytail.cluster.lead.RollCall;
import io.steadytail.cluster.lease.LeaseKeeper;
import io.steadytail.cluster.raft.MapLog;
import io.steadytail.cluster.raft.SeatHolder;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Present;
import io.steadytail.cluster.wire.Control.Roll;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.peer.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control lane of a node that is in a cluster. */
final class Participant {
  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final long LEAD_NANOS = SECONDS.toNanos(5);
  private static final int NODES_CALLED_PER_TICK = 8;

  private final Site site;
  private final SeatHolder seats;
  private final Member self;
  private final SavedFile<Identity> file;
  private final HeldMap maps;
  private final HeldVersion version;
  private final OwnDisk disk;
  private final LeaseKeeper lease;
  private final Condition condition;
  private final RollCall rollCall;
  private final Doorman doorman = new Doorman();
  private @Nullable Leader leader;
  private boolean founding;
  private boolean opening;
  private boolean ended;
  private long ledUntilNanos;
  private long callsToRemoved;
  private long callsInDoubt;

  Participant(
      Site site,
      SavedFile<Identity> file,
      Identity identity,
      SeatHolder seats,
      HeldVersion version) {
    this.version = version;
    this.site = site;
    this.seats = seats;
    this.file = file;
    self = identity.member();
    ledUntilNanos = site.loop().nowNanos();
    maps = new HeldMap(site.loop(), file, site.spare(), identity, this::onMap);
    disk = new OwnDisk(site, maps, new DiskHost());
    lease =
        new LeaseKeeper(
            site.loop(), site.settings().lease(), self.id(), maps.current(), new LeaseHost());
    condition = new Condition(site, maps, lease, seats, version);
    rollCall = new RollCall(site.loop(), self.id(), this::send, condition::note);
  }

  void start(@Nullable Charter charter, boolean isFounding) {
    founding = isFounding;
    if (maps.identity().isRemoved()) {
      retire();
      return;
    }
    if (site.settings().name().isMissing() && maps.current().name().isEmpty()) {
      LOG.warn(
          "This cluster has no name. Set 'cluster = NAME' on every node, so that none can join the wrong one");
    }
    disk.start();
    lease.start(founding);
    seats.onMap(self.id(), maps.current());
    if (charter != null) {
      onCharter(charter);
    }
    tick();
  }

  HeldMap maps() {
    return maps;
  }

  OwnDisk disk() {
    return disk;
  }

  LeaseKeeper lease() {
    return lease;
  }

  Condition condition() {
    return condition;
  }

  /**
   * Whether it has a steady leader, or a new Raft group is about to elect one. The seats of a
   * forked map can depose each other's leaders for ever.
   */
  boolean isLed() {
    return ledUntilNanos - site.loop().nowNanos() > 0;
  }

  /** Whether its stores stay shut for want of a leader. */
  boolean needsLeader() {
    return !opening && condition.outlook() == null;
  }

  /** Whether it has left the cluster, and says only which copies it has. */
  boolean hasEnded() {
    return ended;
  }

  void stop() {
    ended = true;
    disk.stop();
    lease.stop();
    maps.save();
  }

  void send(int node, Control message) {
    Member member = maps.current().member(node);
    if (member != null && !member.isStandIn()) {
      site.links().send(member.control(), message);
    }
  }

  void lead(MapLog log) {
    if (leader != null) {
      leader.retire();
    }
    leader =
        new Leader(
            site.loop(),
            site.network(),
            site.life(),
            log,
            site.settings(),
            condition.lastOutlook(),
            this::send,
            this::onRoll);
  }

  void onControl(Link link, Control message) {
    switch (message) {
      case Roll roll when roll.clusterId().equals(maps.current().clusterId()) -> {
        maps.follow(link, roll.outlook().mapVersion());
        onRoll(roll, link::send);
      }
      case Present present -> rollCall.onPresent(present);
      case Control.Envelope envelope -> seats.onEnvelope(envelope);
      case Control.Claim(Member node) when maps.isOutdated(link, node) -> {}
      case Control.Claim(Member node) when !isListed(node) ->
          tellLeader(new Control.Hello(node, ClusterName.NONE, 0, true));
      case Control.Claim(Member node) -> maps.onClaim(link, node);
      case Control.Invite invite -> seats.onInvite(invite);
      case Control.Description description when leader != null -> leader.onRequest(description);
      case Control.Hello hello when !hello.relayed() -> {
        String objection = version.objectionToJoining(link.versions(), maps.current());
        if (objection != null) {
          link.send(new Control.Refusal(objection, Control.Refusal.Kind.FORBIDDEN));
        } else if (!doorman.answer(link, hello, maps.current(), condition.outlook() != null)) {
          tellLeader(new Control.Hello(hello.self(), hello.cluster(), hello.token(), true));
        }
      }
      case Control.Remove remove when !remove.relayed() -> {
        tellLeader(new Control.Remove(remove.nodes(), remove.giveUp(), true, remove.off()));
        condition.report(false, link::send);
      }
      case Control.AskNumber ask when !ask.relayed() -> tellLeader(ask.forLeader());
      case Control.Hello _, Control.Remove _, Control.AskNumber _, Control.ProposeName _
          when leader != null ->
          leader.onRequest(message);
      case Control.Pledge pledge ->
          version.pledge(pledge.version(), () -> condition.report(false, link::send));
      case Control.Raise raise -> {
        if (leader != null) {
          leader.onRequest(raise);
        }
        if (!raise.restores()) {
          condition.report(false, link::send);
        }
      }
      case Charter charter -> onCharter(charter);
      case Control.AskReport ask -> condition.report(ask.withFigures(), link::send);
      case Control.Drain drain -> {
        condition.drain(drain);
        condition.report(false, link::send);
      }
      case Control.AskCopies ask when condition.isStarted() ->
          site.node().copies(ask.losses(), held -> link.send(Control.Copies.of(self.id(), held)));
      case Control.Discard _ -> {
        site.node().discardSetAside();
        condition.report(false, link::send);
      }
      case Control.CountLoss _ -> {
        if (leader != null) {
          leader.onRequest(message);
        }
        condition.report(false, link::send);
      }
      case Control.AcceptLoss loss -> acceptLoss(link, loss);
      default -> {}
    }
  }

  private void acceptLoss(Link link, Control.AcceptLoss loss) {
    site.node()
        .acceptLoss(
            new LossOrder(
                loss.number(), loss.nodes(), loss.keepers(), loss.earlier(), loss.gate()));
    condition.report(false, link::send);
  }

  private void onRoll(Roll roll, Consumer<Present> up) {
    condition.onOutlook(roll.outlook());
    if (roll.outlook().steady()) {
      ledUntilNanos = site.loop().nowNanos() + LEAD_NANOS;
    }
    seats.onSeatsListed(roll.outlook().seats());
    rollCall.onRoll(roll, up);
  }

  private boolean isListed(Member node) {
    Member listed = maps.current().named(node.name());
    return listed != null && listed.isPlacedLike(node);
  }

  private void onCharter(Charter charter) {
    if (charter.map().clusterId().equals(maps.current().clusterId())) {
      doorman.remember(charter);
      maps.offer(charter.map());
      if (charter.isFirstOfGeneration() && charter.map().equals(maps.current())) {
        ledUntilNanos = site.loop().nowNanos() + LEAD_NANOS;
        maps.whenSaved(() -> seats.onCharter(charter));
      }
    }
  }

  private void tellLeader(Control request) {
    Outlook outlook = condition.outlook();
    if (leader != null && leader.isLeading()) {
      leader.onRequest(request);
    } else if (outlook != null && outlook.leader() != self.id()) {
      send(outlook.leader(), request);
    }
  }

  private void onMap(ClusterMap map) {
    if (ended) {
      return;
    }
    Member listed = map.member(self.id());
    String misfit = version.objectionTo(map);
    if (maps.identity().isRemoved() && maps.identity().isListed()) {
      site.node().onMap(map);
      retire();
    } else if (maps.identity().isRemoved()) {
      // If its id has passed to another node, the replicas must not take on that node's part.
      if (listed == null) {
        site.node().onMap(map);
      }
      end(Doorman.removedMessage(self.name()), Ending.REMOVED);
    } else if (listed != null && !listed.address().equals(self.address())) {
      end(self.name() + " has since been started at " + listed.address(), Ending.REPLACED);
    } else if (misfit != null) {
      end(misfit, Ending.REFUSED);
    } else {
      version.onMap(map);
      seats.onMap(self.id(), map);
      site.node().onMap(map);
      disk.onMap();
      lease.onMap(map);
    }
  }

  private void open() {
    if (!opening) {
      opening = true;
      Member running = self.withDisk(maps.identity().disk());
      site.node().open(maps.current(), running, founding, condition::onStarted);
    }
  }

  /** Its copies may be needed, and it bids for nothing, so its disk needs no number. */
  private void retire() {
    open();
    ended = true;
    disk.stop();
    lease.stop();
    seats.stop();
    Runnable end = () -> site.end(Doorman.removedMessage(self.name()), Ending.REMOVED);
    new Retirement(site, maps.current(), condition::isStarted, end).check();
  }

  private void end(String reason, Ending ending) {
    ended = true;
    disk.stop();
    lease.stop();
    seats.stop();
    site.end(reason, ending);
  }

  /** A node that nobody calls may be cut off, removed or leaderless, so it asks around. */
  private void tick() {
    if (ended) {
      return;
    }
    if (condition.outlook() == null) {
      askAround(new Control.Claim(self.withDisk(maps.identity().disk())));
    }
    disk.remindMap();
    ClusterName name = site.settings().name();
    if (name.isGiven() && maps.current().name().isEmpty()) {
      tellLeader(new Control.ProposeName(self.id(), name.text()));
    }
    askWhetherRemoved();
    int inUse = version.versionUnder(maps.current());
    if (inUse > maps.current().clusterVersion()) {
      tellLeader(new Control.Raise(inUse, new TreeSet<>(), true));
    }
    if (seats.seat() != null) {
      callRemovedNodes();
    }
    site.loop().schedule(TICK_NANOS, this::tick);
  }

  private void askAround(Control request) {
    List<Endpoint> others = seedsAndOthers();
    if (!others.isEmpty()) {
      Endpoint asked = others.get(site.loop().random().nextInt(others.size()));
      site.links().send(asked, maps.position());
      site.links().send(asked, request);
    }
  }

  private List<Endpoint> seedsAndOthers() {
    List<Endpoint> others = new ArrayList<>(site.seeds());
    maps.current().present().stream()
        .filter(member -> member.id() != self.id() && !member.isStandIn())
        .forEach(member -> others.add(member.control()));
    return others;
  }

  /** The members' calls may not reach it. Whoever has a newer map answers with that. */
  private void askWhetherRemoved() {
    if (!lease.isInForce()) {
      List<Endpoint> others =
          seedsAndOthers().stream().distinct().filter(at -> !at.equals(self.control())).toList();
      callsInDoubt += showPosition(others, callsInDoubt);
    }
  }

  /**
   * Nodes that were given up by force can grant each other a lease, and all whom they know to ask
   * may be down. One that sees a newer position fetches the map, and ends. Such a lease waits only
   * a few seconds for that.
   */
  private void callRemovedNodes() {
    List<Endpoint> removed =
        maps.current().members().values().stream()
            .filter(member -> member.status() == Member.Status.REMOVED && !member.isStandIn())
            .map(Member::control)
            .toList();
    if (removed.size() >= 2) {
      callsToRemoved += showPosition(removed, callsToRemoved);
    }
  }

  /** Calls the next few of these nodes in turn, and says how many. */
  private int showPosition(List<Endpoint> nodes, long callsBefore) {
    int calls = Math.min(nodes.size(), NODES_CALLED_PER_TICK);
    for (int i = 0; i < calls; i++) {
      Endpoint next = nodes.get((int) ((self.id() + callsBefore + i) % nodes.size()));
      site.links().send(next, maps.position());
    }
    return calls;
  }

  private final class DiskHost implements OwnDisk.Host {
    @Override
    public void ask(Control.AskNumber request) {
      if (condition.outlook() == null) {
        askAround(request);
      } else {
        tellLeader(request.forLeader());
      }
    }

    @Override
    public void numbered() {
      if (!ended) {
        open();
      }
    }

    @Override
    public void end(String reason) {
      if (!ended) {
        ended = true;
        lease.stop();
        site.afterSaving(file, () -> Participant.this.end(reason, Ending.REFUSED));
      }
    }
  }

  private final class LeaseHost implements LeaseKeeper.Host {
    @Override
    public void send(Member node, Message message) {
      site.links().send(node.control(), message);
    }

    @Override
    public Message position() {
      return maps.position();
    }

    @Override
    public boolean isDiskListed() {
      return maps.identity().hasLatestDisk();
    }

    @Override
    public void onLease(Lease latest) {
      site.node().onLease(latest);
    }
  }
}
