package io.steadytail.cluster.lease;

import static io.steadytail.cluster.lease.Renewal.NO_CALL;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.peer.Lease;
import io.steadytail.replica.peer.Pauses;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's lease, by gossip and with no leader (R13).
 *
 * <p>A lease states a fact about the cluster: a lease's length before its end, or later, each of a
 * majority of an electorate still had that electorate. So a node may pass it to any other that has
 * the same electorate, and a restart costs one round trip. Partners also merge their {@link Tally
 * tallies}, and whoever first counts a majority has a new lease.
 *
 * <p>Invariant: what a node is told is counted from before it asked, so no delay lengthens a lease.
 *
 * <p>A disk may be a snapshot, whose map has forgotten a removal. So the replicas are also told
 * once a lease was granted wholly after this process began. No grant passes to a node with an older
 * map.
 *
 * <p>Nodes that were given up by force may be a majority of the map that they remember. So after a
 * start or a pause, a lease comes into force only once the cluster has had time to call, unless a
 * node whose own is in force has answered, or every node has.
 */
public final class LeaseKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseKeeper.class);
  private static final int TICKS_PER_CALM_CALL = 5;
  private static final int MAX_OPEN_CALLS = 256;

  /** The rest of the node. */
  public interface Host {
    void send(Member node, Message message);

    /** Where its map stands. Whichever of two nodes is behind then gets the other's. */
    Message position();

    /** Whether it has the latest of the node's disk numbers. */
    boolean isDiskListed();

    /** The node may vote until then. It is told so at every tick for which that is true. */
    void onLease(Lease lease);
  }

  private final Loop loop;
  private final LeaseTerms terms;
  private final int self;
  private final Host host;
  private final Partners partners;
  private final Clearance clearance;
  private final Pauses pauses;
  private final long startBootNanos;

  /** By call, the moment before it was made. */
  private final SequencedMap<Long, Lease> calls = new LinkedHashMap<>();

  /** The others that have answered since the lease was last in force. */
  private final Set<Integer> heard = new HashSet<>();

  private ClusterMap map;
  private Electorate electorate;
  private int ownPlace;
  private Tally tally = new Tally(0, new BitSet(), Lease.NONE);
  private Lease lease = Lease.NONE;
  private boolean inForce;
  private boolean founding;
  private boolean mapIsConfirmed;

  /** For how long it has had a lease that is not in force. A pause adds nothing to it. */
  private long ticksWaited;

  private long ticks;
  private long lastCall;
  private boolean stopped;

  public LeaseKeeper(Loop loop, LeaseTerms terms, int self, ClusterMap map, Host host) {
    this.loop = loop;
    this.terms = terms;
    this.self = self;
    this.host = host;
    this.map = map;
    startBootNanos = loop.bootNanos();
    electorate = new Electorate(map);
    partners = new Partners(loop.random());
    pauses = new Pauses(loop, terms.timeForCalls().toNanos());
    clearance = new Clearance(loop, terms, map);
    // At random, so that an answer to an earlier process matches no call.
    lastCall = loop.random().nextLong(1L << 52);
  }

  /**
   * @param founder whether this process creates the cluster, which can't have given it up yet
   */
  public void start(boolean founder) {
    founding = founder;
    mapIsConfirmed = founder;
    onElectorate();
    partners.all().forEach(node -> host.send(node, host.position()));
    tick();
  }

  public void stop() {
    stopped = true;
  }

  public boolean isInForce() {
    return inForce && lease.millisLeft(loop) > 0;
  }

  public LeaseReport report() {
    return clearance.report(isInForce());
  }

  public void onMap(ClusterMap newer) {
    if (stopped) {
      return;
    }
    ClusterMap old = map;
    map = newer;
    clearance.onMap(newer);
    if (!newer.members().equals(old.members())
        || Generation.of(newer.version()) != Generation.of(old.version())) {
      long before = electorate.digest();
      electorate = new Electorate(newer);
      if (electorate.digest() != before) {
        onElectorate();
      }
    }
    readClocks();
    if (!inForce) {
      call(partners.all());
    }
  }

  public void onRenewal(Link link, Renewal theirs) {
    readClocks();
    partners.noteHeard(theirs.from());
    Lease asked = calls.remove(theirs.answers());
    // A newer map may have given this node's partitions to others.
    if (theirs.electorate() != electorate.digest() || theirs.mapVersion() > map.version()) {
      link.send(host.position());
    } else {
      if (theirs.round() > tally.round()) {
        beginTally(theirs.round());
      }
      if (asked != null) {
        take(theirs, asked);
      }
    }
    if (theirs.call() != NO_CALL) {
      link.send(renewal(theirs.answers() == NO_CALL ? newCall() : NO_CALL, theirs.call()));
    }
  }

  private void onElectorate() {
    ownPlace = electorate.placeOf(self);
    partners.chooseAmong(electorate.nodes().stream().filter(node -> node.id() != self).toList());
    heard.clear();
    beginTally(tally.round() + 1);
  }

  private void tick() {
    if (stopped) {
      return;
    }
    readClocks();
    countTally();
    if (!inForce && lease.millisLeft(loop) > 0) {
      ticksWaited++;
      enforceIfDue(false);
    } else if (inForce) {
      tellHost();
    }
    boolean turn = ++ticks % TICKS_PER_CALM_CALL == 0;
    if (!inForce || 3 * lease.millisLeft(loop) < 2 * terms.length().toMillis()) {
      if (ticks % 2 == 0) {
        partners.replaceOldest();
      }
      call(partners.all());
    } else if (!mapIsConfirmed) {
      call(partners.all());
    } else if (turn) {
      call(partners.next());
    }
    loop.schedule(terms.tick().toNanos(), this::tick);
  }

  private void take(Renewal theirs, Lease asked) {
    BitSet granted = BitSet.valueOf(theirs.granted());
    Lease end = asked.longerBy(theirs.grantMillis());
    if (!inForce) {
      heard.add(theirs.from());
    }
    if (isFresh(end) && theirs.round() == tally.round()) {
      granted.or(tally.granted());
      boolean older = end.millisLeft(loop) < tally.end().millisLeft(loop);
      tally = new Tally(tally.round(), granted, older ? end : tally.end());
      countTally();
    }
    Lease shared = asked.longerBy(theirs.leaseMillis());
    extendTo(shared);
    grant();
    enforceIfDue(theirs.inForce() && shared.millisLeft(loop) > 0);
    if (inForce && !mapIsConfirmed && isGrantedSinceStart()) {
      tellHost();
    }
  }

  private void countTally() {
    if (electorate.isMajority(tally.granted())) {
      extendTo(tally.end());
      beginTally(tally.round() + 1);
    }
  }

  private void beginTally(long round) {
    Lease end = Lease.endingNow(loop).longerBy(terms.length().toMillis());
    tally = new Tally(round, new BitSet(), end);
    grant();
  }

  /** A disk that is not listed may have forgotten a later electorate. */
  private void grant() {
    if (host.isDiskListed()) {
      BitSet granted = (BitSet) tally.granted().clone();
      granted.set(ownPlace);
      tally = new Tally(tally.round(), granted, tally.end());
    }
  }

  private void extendTo(Lease offered) {
    if (offered.millisLeft(loop) > lease.millisLeft(loop)) {
      lease = offered;
    }
  }

  private void enforceIfDue(boolean vouchedFor) {
    boolean waited = ticksWaited * terms.tick().toNanos() >= terms.timeForCalls().toNanos();
    boolean unanimous = heard.size() == electorate.nodes().size() - 1;
    if (!inForce && lease.millisLeft(loop) > 0 && (vouchedFor || founding || unanimous || waited)) {
      inForce = true;
      founding = false;
      LOG.info("This node has a lease, and may vote");
      tellHost();
    }
  }

  private void tellHost() {
    mapIsConfirmed = mapIsConfirmed || isGrantedSinceStart();
    host.onLease(mapIsConfirmed ? lease.withMapConfirmed() : lease);
  }

  private boolean isGrantedSinceStart() {
    return terms.isGrantedWithin(lease.millisLeft(loop), loop.bootNanos() - startBootNanos);
  }

  private void readClocks() {
    if (!lease.equals(Lease.NONE) && lease.millisLeft(loop) == 0) {
      LOG.warn("This node's lease has ended: it casts no vote until it hears from most nodes");
      lease = Lease.NONE;
      suspend();
    }
    if (pauses.hasJustEnded()) {
      suspend();
    }
    if (!isFresh(tally.end())) {
      beginTally(tally.round());
    }
  }

  private void suspend() {
    inForce = false;
    founding = false;
    ticksWaited = 0;
    heard.clear();
    calls.clear();
  }

  /** A tally that has waited long, or met a wrong clock, would spoil all that it is merged with. */
  private boolean isFresh(Lease end) {
    return 2 * end.millisLeft(loop) > terms.length().toMillis();
  }

  private void call(List<Member> nodes) {
    nodes.forEach(node -> host.send(node, renewal(newCall(), NO_CALL)));
  }

  private long newCall() {
    if (calls.size() == MAX_OPEN_CALLS) {
      calls.pollFirstEntry();
    }
    calls.put(++lastCall, Lease.endingNow(loop));
    return lastCall;
  }

  private Renewal renewal(long call, long answers) {
    return new Renewal(
        self,
        electorate.digest(),
        map.version(),
        call,
        answers,
        lease.millisLeft(loop),
        inForce,
        tally.round(),
        tally.end().millisLeft(loop),
        tally.granted().toByteArray());
  }
}
