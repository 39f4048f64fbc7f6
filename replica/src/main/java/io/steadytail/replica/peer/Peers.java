package io.steadytail.replica.peer;

import static java.util.Comparator.comparing;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.engine.Pulse;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import io.steadytail.replica.peer.PeerMessage.Pong;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The shards that share partitions with this one. A link lasts while some partition uses it. */
public final class Peers {
  private static final int IDLE_PINGS_BEFORE_CLOSING = 100;

  private final int self;
  private final Loop loop;
  private final Network network;
  private final long pingNanos;
  private final long sealAfterNanos;
  private final Long2ObjectHashMap<Peer> byShard = new Long2ObjectHashMap<>(8, 0.5f, false);
  private final WatchedClock ownClock = new WatchedClock(Long.MAX_VALUE);
  private final Witness witness;
  private final HeldLease lease;
  private final Runnable displaced;
  private SortedMap<Integer, Member> members = new TreeMap<>();

  /** The same, for the lookups that every write makes. */
  private final Int2ObjectHashMap<Member> byId = new Int2ObjectHashMap<>();

  private List<Integer> silentNodes = List.of();
  private long lastStandby;
  private int clusterVersion;
  private Fitness ownFitness = Fitness.WELL;
  private Pulse ownPulse = Pulse.NONE;
  private long storedNanos;

  /**
   * @param displaced runs when a peer has found another process at this node's address
   */
  public Peers(
      int self,
      Loop loop,
      Network network,
      long pingNanos,
      long sealAfterNanos,
      Runnable displaced) {
    this.displaced = displaced;
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.pingNanos = pingNanos;
    this.sealAfterNanos = sealAfterNanos;
    this.witness = new Witness(loop.random().nextLong());
    this.storedNanos = loop.nowNanos();
    this.lease = new HeldLease(loop, sealAfterNanos);
    readOwnClock(loop.nowNanos());
  }

  /** Tells this process from every other. */
  public long life() {
    return witness.life;
  }

  /** As it was last read, which each tick does. */
  public WatchedClock ownClock() {
    return ownClock;
  }

  public WatchedClock readOwnClock(long nowNanos) {
    ownClock.record(loop.wallMillis(), nowNanos, nowNanos);
    return ownClock;
  }

  /** The highest that a map has shown, so every member's release has it (R14). */
  public int clusterVersion() {
    return clusterVersion;
  }

  public void onMap(ClusterMap map) {
    clusterVersion = Math.max(clusterVersion, map.clusterVersion());
    if (!members.equals(map.members())) {
      members = map.members();
      byId.clear();
      byId.putAll(members);
      byShard.values().removeIf(peer -> closeIf(isGone(peer), peer));
    }
  }

  /** The shard of a node that would hold a partition. Null if it is removed or not known yet. */
  public @Nullable Peer of(int node, int partition) {
    Member member = byId.get(node);
    return member == null || member.status() == Member.Status.REMOVED
        ? null
        : linkTo(member, partition);
  }

  /** The same, but a removed node will do, since it may keep the last copy (R11). */
  public @Nullable Peer keeper(int node, int partition) {
    Member member = byId.get(node);
    return member == null ? null : linkTo(member, partition);
  }

  private Peer linkTo(Member member, int partition) {
    int node = member.id();
    long key = (long) node << 16 | member.shardOf(partition);
    Peer peer = byShard.get(key);
    if (peer == null) {
      peer =
          new Peer(
              self,
              node,
              member.endpointOf(partition),
              loop,
              network,
              pingNanos,
              ownClock,
              this::onDisplaced);
      byShard.put(key, peer);
    }
    peer.markUsed();
    return peer;
  }

  public boolean isRemoved(int node) {
    Member member = byId.get(node);
    return member != null && member.status() == Member.Status.REMOVED;
  }

  public boolean isBarred(int node) {
    Member member = byId.get(node);
    return member != null && member.isBarred();
  }

  public HeldLease lease() {
    return lease;
  }

  /**
   * False unless a node is removed, or at the last tick stepped aside, seemed dead or had long been
   * silent.
   */
  public boolean isMissed(int node) {
    return silentNodes.contains(node) || isRemoved(node);
  }

  public Fitness ownFitness() {
    return ownFitness;
  }

  public void setOwnFitness(Fitness fitness) {
    ownFitness = fitness;
  }

  public void setOwnPulse(Pulse saved) {
    ownPulse = saved;
  }

  /** The last that each peer has shown. */
  public List<Pulse> pulses() {
    return byShard.values().stream().map(Peer::pulse).filter(pulse -> pulse.count() > 0).toList();
  }

  public void noteGate(WriteGate gate) {
    lastStandby = Math.max(lastStandby, gate.lastStandby());
  }

  public Pong pong(PeerMessage.Ping ping) {
    return new Pong(
        ping.sentNanos(),
        loop.wallMillis(),
        loop.clockSettings(),
        silentNodes,
        ownFitness,
        life(),
        ownPulse,
        lastStandby);
  }

  public PeerMessage.Verdict judge(PeerMessage.Claim claim) {
    return witness.judge(claim);
  }

  /**
   * The first active node after one, going round by id, that is not among some. Or none. Those in
   * its zone come last, since a zone may be stopped as a whole.
   */
  public int nextNodeOutside(List<Integer> nodes, int after) {
    Member leaver = clusterVersion >= ClusterVersion.RELEASE_0_6 ? byId.get(after) : null;
    return Stream.concat(
            members.tailMap(after).values().stream(), members.headMap(after).values().stream())
        .filter(member -> member.status() == Member.Status.ACTIVE && !nodes.contains(member.id()))
        .sorted(comparing(member -> leaver != null && member.zone().equals(leaver.zone())))
        .map(Member::id)
        .findFirst()
        .orElse(Member.NONE);
  }

  /** Call once every ping interval. */
  public void tick() {
    lease.readClocks();
    readOwnClock(loop.nowNanos());
    byShard
        .values()
        .removeIf(peer -> closeIf(peer.unusedTicks() > IDLE_PINGS_BEFORE_CLOSING, peer));
    byShard.values().forEach(Peer::tick);
    listSilentNodes();
  }

  /** Whether a peer has stepped aside since this shard last showed that it can store. */
  public boolean awaitsProofOfStore() {
    return byShard.values().stream().anyMatch(peer -> peer.stepsAside() && !hasStoredSince(peer));
  }

  /** Hears that a write which began then is durable. */
  public void noteStored(long beganNanos) {
    storedNanos = beganNanos;
    listSilentNodes();
  }

  /** A peer with an old map may have dialled an address that this node has left. */
  private void onDisplaced(PeerMessage.Displaced word) {
    Member own = byId.get(self);
    if (word.life() == life() && own != null && own.address().equals(word.address())) {
      displaced.run();
    }
  }

  private boolean hasStoredSince(Peer aside) {
    return loop.nowNanos() - storedNanos <= aside.asideNanos();
  }

  private void listSilentNodes() {
    silentNodes =
        byShard.values().stream()
            .filter(
                peer ->
                    peer.silentNanos() >= sealAfterNanos
                        || (peer.deadNanos() >= 0 && clusterVersion >= ClusterVersion.RELEASE_0_6)
                        || (peer.stepsAside() && hasStoredSince(peer)))
            .map(Peer::node)
            .toList();
  }

  private boolean isGone(Peer peer) {
    Member member = members.get(peer.node());
    return member == null
        || member.status() == Member.Status.REMOVED
        || !member.endpointOf(peer.endpoint().lane()).equals(peer.endpoint());
  }

  private static boolean closeIf(boolean condition, Peer peer) {
    if (condition) {
      peer.close();
    }
    return condition;
  }
}
