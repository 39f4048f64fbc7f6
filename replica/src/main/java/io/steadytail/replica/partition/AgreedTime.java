package io.steadytail.replica.partition;

import static io.steadytail.protocol.quorum.Time.TOLERANCE_MILLIS;

import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.ProvenTime;
import io.steadytail.replica.peer.WatchedClock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time by which a partition's values expire.
 *
 * <p>While at most one member's clock is wrong, the right time lies between any two of them. So
 * each pair gives bounds, and the tightest bounds are the median. Two readings make a pair only if
 * they hold for the same moment: otherwise a clock that was wrong could confirm one that is now.
 *
 * <p>The bounds are also widened by the round trips of the readings. The time is disputed only if
 * the clocks are apart whenever they were read, so a slow network refuses nothing. But a clock that
 * was just set may have taken over another's error within one request, so it must prove that it
 * agrees.
 */
public final class AgreedTime {
  private static final long MILLI = 1_000_000;

  private final Partition partition;

  /** What was proven with the peers that were last heard. It stands still without one. */
  private long provenMillis = Long.MIN_VALUE;

  /** For when the own clock is slow, and the peers can't hear each other. */
  private @Nullable ProvenTime ofPeers;

  /** The bounds that the last pairs gave, and when. */
  private long earliestMillis = Long.MIN_VALUE;

  private long latestMillis = Long.MAX_VALUE;
  private long agreedNanos;

  /** The closest that those bounds could be, if the moments of the readings were known. */
  private long innerEarliestMillis;

  private long innerLatestMillis;

  // The members. Reaching them through the placement takes five cache misses.
  private int first;
  private int second;
  private int third;

  AgreedTime(Partition partition) {
    this.partition = partition;
  }

  void setMembers(List<Integer> members) {
    List<Integer> sorted = members.stream().sorted().toList();
    first = sorted.get(0);
    second = sorted.get(1);
    third = sorted.get(2);
  }

  /** Draws it into the processor's caches. The result means nothing. */
  public int touch() {
    return first;
  }

  /** A time that has surely come, so that one wrong clock expires nothing. */
  public long agreedMillis() {
    long proven = Math.max(provenWith(first), Math.max(provenWith(second), provenWith(third)));
    provenMillis = proven == Long.MIN_VALUE ? provenMillis : proven;
    return Math.max(Math.min(provenMillis, partition.shard.loop().wallMillis()), provenByPeers());
  }

  /**
   * The earliest that the time may be, or zero if no two clocks have been compared. Unlike {@link
   * #agreedMillis}, it counts on from the last readings.
   */
  public long leastMillis() {
    long now = partition.shard.now();
    comparePairs(partition.shard.peers().readOwnClock(now), now);
    return earliestMillis == Long.MIN_VALUE ? 0 : earliestMillis + (now - agreedNanos) / MILLI;
  }

  /** For a request that waits for an expiry, which the next routine ping would prove too late. */
  public void askPeers() {
    for (int node : partition.state.placement().members()) {
      Peer peer = peer(node);
      if (peer != null) {
        peer.askTheTime();
      }
    }
  }

  /** This node's clock, kept within what the median may be. */
  public Time shown() {
    long now = partition.shard.now();
    partition.shard.peers().readOwnClock(now);
    return shownAt(now);
  }

  /** The same without reading a clock, so it may have missed a step that was just made. */
  public Time shownAt(long now) {
    WatchedClock own = partition.shard.peers().ownClock();
    long ownMillis = own.earliestMillis(now);
    if (!comparePairs(own, now)) {
      return shownWithoutPair(ownMillis, now);
    }
    // The peers' readings may have missed a suspension that was too short to show as a jump.
    long atMostMillis = latestMillis + WatchedClock.LEAST_JUMP_MILLIS;
    return isDisputed(now)
        ? new Time(latestMillis, false)
        : new Time(Math.max(earliestMillis, Math.min(ownMillis, atMostMillis)), true);
  }

  /**
   * Whether what it has just shown for that moment holds for another partition too: it came from
   * the members' clocks alone, and they are the same members.
   */
  public boolean speaksFor(AgreedTime other, long now) {
    return agreedNanos == now
        && first == other.first
        && second == other.second
        && third == other.third;
  }

  /** Keeps the bounds fresh, for a time when no peer is heard. */
  public void tick() {
    long now = partition.shard.now();
    comparePairs(partition.shard.peers().readOwnClock(now), now);
    var _ = agreedMillis();
  }

  /** The last bounds, carried forward, take the place of a second clock. */
  private Time shownWithoutPair(long ownMillis, long now) {
    if (earliestMillis == Long.MIN_VALUE) {
      return new Time(ownMillis, false);
    }
    long passedMillis = (now - agreedNanos) / MILLI;
    long earliest = earliestMillis + passedMillis;
    long latest = latestMillis + passedMillis + 1;
    boolean settled =
        !isDisputed(now)
            && ownMillis >= earliest - TOLERANCE_MILLIS
            && ownMillis <= latest + TOLERANCE_MILLIS;
    return new Time(Math.max(ownMillis, settled ? earliest : latest), settled);
  }

  private boolean isDisputed(long now) {
    WatchedClock own = partition.shard.peers().ownClock();
    return own.disputes(
        innerLatestMillis - innerEarliestMillis, latestMillis - earliestMillis, now);
  }

  /** Sets the bounds, if there is a pair. */
  private boolean comparePairs(WatchedClock own, long now) {
    WatchedClock a = clockOf(first, own);
    WatchedClock b = clockOf(second, own);
    WatchedClock c = clockOf(third, own);
    boolean paired = narrow(a, b, now, false);
    paired = narrow(a, c, now, paired);
    return narrow(b, c, now, paired);
  }

  private boolean narrow(
      @Nullable WatchedClock one, @Nullable WatchedClock other, long now, boolean paired) {
    if (one == null || other == null || !one.ranBeside(other, now)) {
      return paired;
    }
    long earliest = Math.min(one.earliestMillis(now), other.earliestMillis(now));
    long latest = Math.max(one.latestMillis(now), other.latestMillis(now));
    earliestMillis = paired ? Math.max(earliestMillis, earliest) : earliest;
    latestMillis = paired ? Math.min(latestMillis, latest) : latest;
    long lower = Math.min(one.latestMillis(now), other.latestMillis(now));
    long upper = Math.max(one.earliestMillis(now), other.earliestMillis(now));
    innerEarliestMillis = paired ? Math.max(innerEarliestMillis, lower) : lower;
    innerLatestMillis = paired ? Math.min(innerLatestMillis, upper) : upper;
    agreedNanos = now;
    return true;
  }

  private @Nullable WatchedClock clockOf(int node, WatchedClock own) {
    if (node == partition.shard.self()) {
      return own;
    }
    Peer peer = partition.peer(node);
    return peer != null && peer.clock().wasReadSinceLastJumpOf(own) ? peer.clock() : null;
  }

  private long provenByPeers() {
    int self = partition.shard.self();
    WatchedClock one = freshClockOf(first == self ? third : first);
    WatchedClock other = freshClockOf(second == self ? third : second);
    if (one == null || other == null) {
      return Long.MIN_VALUE;
    }
    if (ofPeers == null || !ofPeers.isOf(one, other)) {
      ofPeers = new ProvenTime(one, other);
    }
    ofPeers.advance();
    ofPeers.begin();
    return Math.min(ofPeers.millis(), Math.min(one.readMillis(), other.readMillis()));
  }

  private @Nullable WatchedClock freshClockOf(int node) {
    Peer peer = prover(node);
    return peer == null || !peer.clock().isFresh(partition.shard.now()) ? null : peer.clock();
  }

  private long provenWith(int node) {
    Peer peer = prover(node);
    return peer == null || !peer.clock().isFresh(partition.shard.now())
        ? Long.MIN_VALUE
        : peer.provenMillis();
  }

  /**
   * A replica that has missed a switch must end no life, since the new primary may have extended it
   * (R16). Both its peers have that gate, so every reading that could prove a later time says so.
   */
  private @Nullable Peer prover(int node) {
    Peer peer = peer(node);
    return peer == null || peer.knowsOfAStandbyAfter(partition.gate()) ? null : peer;
  }

  private @Nullable Peer peer(int node) {
    return node == partition.shard.self() ? null : partition.peer(node);
  }
}
