package io.steadytail.client.feed;

import io.steadytail.client.feed.Pass.Manner;
import io.steadytail.core.Version;
import io.steadytail.protocol.feed.Place;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One partition's progress, and the choice of two voters for its next pass. */
final class Track {
  /** A voter that has failed a pass is asked last for so many. */
  private static final int PASSES_AVOIDED = 30;

  /** Another source would repeat what this one has given since it was last read to its head. */
  private static final int MISSES_BEFORE_LEAVING_A_BACKLOG = 20;

  private static final int MISSES_BEFORE_GOING_AHEAD = 5;
  private static final int MOST_UNREAD = 8;

  private record Voter(int node, ShardLinks.Shard shard) {}

  final int partition;

  /** How many partitions of its source were being listed when its own listing began. */
  int listedAmong = Integer.MAX_VALUE;

  boolean isInRound;

  private final Laps laps = new Laps();

  /** Whether it is to end, even if that takes a walk through all its keys. */
  private final boolean mustEnd;

  /** Whether this reader began the listing, which so has no key that was deleted before it. */
  private boolean beganListing;

  /** Whether its listing has waited for others. If a purge came meanwhile, it begins afresh. */
  private boolean wasPutOff;

  /** By node, for the logs that it has been behind in. */
  private final Map<Integer, Chase> chases = new TreeMap<>();

  private @Nullable Walk walk;

  /** What the consumer's cursor was last given. */
  private Progress given;

  /** It is ahead of that only while some keys are unread. */
  private Progress progress;

  private Map<ByteBuffer, Version> unread = Map.of();
  private @Nullable ClusterMap mapOfVoters;
  private List<Voter> voters = List.of();

  /** The source to stay with, until the consumer has caught up. */
  private int source = Member.NONE;

  private boolean behind;
  private boolean lapped;
  private boolean keepsUp;
  private boolean listedTooSlowly;
  private int misses;
  private int avoided = Member.NONE;
  private int passesToAvoid;

  Track(int partition, Progress progress, boolean mustEnd) {
    this.mustEnd = mustEnd;
    this.partition = partition;
    this.progress = progress;
    given = progress;
  }

  /** Null if it must wait for its voters. */
  @Nullable Pass begin(ClusterMap map, ShardLinks links, boolean skipsExisting) {
    follow(map, links);
    boolean stays = behind && misses < MISSES_BEFORE_LEAVING_A_BACKLOG && isVoter(source);
    List<Integer> line = new ArrayList<>(voters.size());
    for (Voter voter : voters) {
      if (voter.shard.isUsable()) {
        line.add(stays && voter.node == source ? 0 : line.size(), voter.node);
      }
    }
    if (line.size() < 2 || (stays && line.getFirst() != source)) {
      misses++;
      return null;
    }
    if (passesToAvoid > 0 && line.size() > 2 && !(stays && avoided == source)) {
      line.remove(Integer.valueOf(avoided));
    }
    int first = line.get(0);
    int second = line.get(1);
    boolean swaps = hasPlace(second) && (second == source || !hasPlace(first));
    boolean walks = unread.isEmpty() && chases.values().stream().anyMatch(Chase::isLost);
    Manner manner = lapped ? Manner.KEYS_FIRST : behind ? Manner.FAR_BEHIND : Manner.USUAL;
    var pass =
        new Pass(
            partition,
            swaps ? second : first,
            swaps ? first : second,
            progress,
            walks ? Manner.BY_KEY : manner,
            skipsExisting);
    if (beganListing && progress.listing() && !wasPutOff) {
      pass.outlastPurges();
    }
    if (!walks) {
      pass.tolerate(misses >= MISSES_BEFORE_GOING_AHEAD ? MOST_UNREAD : 0, unread);
    } else if (walk != null) {
      pass.goOnWith(walk);
    }
    return pass;
  }

  @Nullable Chase chaseOf(int node) {
    return chases.get(node);
  }

  /** Of a voter of the last pass to begin. */
  ShardLinks.Shard shardOf(int node) {
    for (Voter voter : voters) {
      if (voter.node == node) {
        return voter.shard;
      }
    }
    throw new IllegalArgumentException("not a voter: " + node);
  }

  /** Whether all its keys are to be listed, and none has been. */
  boolean awaitsListing() {
    return progress.listing() && progress.places().isEmpty();
  }

  void putOff() {
    wasPutOff = awaitsListing();
  }

  boolean isBeingListed() {
    return progress.listing() && !progress.places().isEmpty();
  }

  /** Whether its last pass ended a listing that must be repeated. */
  boolean wasListedTooSlowly() {
    return listedTooSlowly;
  }

  /** Whether its last pass caught up. */
  boolean keepsUp() {
    return keepsUp;
  }

  /** How many attempts in a row have not moved the cursor. */
  int misses() {
    return misses;
  }

  void end(Pass pass, FeedStep step) {
    listedTooSlowly = false;
    if (pass.stage() == Pass.Stage.FAILED) {
      int either = misses++ % 2 == 0 ? pass.partner : pass.source;
      avoided = pass.blamed() == Member.NONE ? either : pass.blamed();
      passesToAvoid = PASSES_AVOIDED;
      progress = given;
      unread = Map.of();
      return;
    }
    wasPutOff = false;
    int earlier = step.events.size();
    boolean wasBeingListed = isBeingListed();
    progress = pass.finish(step.events);
    listedTooSlowly =
        wasBeingListed && (pass.catchesUp() ? pass.outlastedAPurge() : awaitsListing());
    List<FeedEvent> events = step.events.subList(earlier, step.events.size());
    beganListing |= !events.isEmpty() && events.getFirst() instanceof FeedEvent.Relist;
    if (lapped || pass.catchesUp()) {
      lapped = false;
      laps.forget();
    } else {
      lapped = laps.areClosedBy(events);
    }
    if (pass.catchesUp() && !pass.outlastedAPurge()) {
      step.caughtUp.add(partition);
    }
    unread = pass.unread();
    walk = pass.walk();
    // To a consumer a walk is one pass, which has only the writes from before it began.
    if (unread.isEmpty() && walk == null) {
      given = progress;
      step.progress.put(partition, given);
    }
    noteChase(pass);
    source = pass.catchesUp() ? Member.NONE : pass.source;
    behind = pass.staysBehind();
    keepsUp = pass.catchesUp();
    misses = unread.isEmpty() ? 0 : misses + 1;
    passesToAvoid = Math.max(0, passesToAvoid - 1);
  }

  private void noteChase(Pass pass) {
    if (pass.catchesUp() || awaitsListing()) {
      chases.clear();
    } else if (mustEnd) {
      int ahead = pass.staysBehind() ? pass.source : pass.partner;
      Place reached = progress.places().getOrDefault(ahead, Place.START);
      chases.computeIfAbsent(ahead, node -> new Chase()).moveTo(reached.sequence());
    }
  }

  private boolean hasPlace(int node) {
    return progress.places().containsKey(node);
  }

  private boolean isVoter(int node) {
    return voters.stream().anyMatch(voter -> voter.node == node);
  }

  /**
   * A shard ranks the same for all its partitions, so that their values, which share its log, are
   * read together.
   */
  @SuppressWarnings("ReferenceEquality") // Comparing whole maps would cost far more than a pass.
  private void follow(ClusterMap map, ShardLinks links) {
    if (map == mapOfVoters) {
      return;
    }
    mapOfVoters = map;
    List<Member> members = ShardLinks.votersOf(map, partition);
    members.sort(
        Comparator.<Member>comparingInt(member -> (member.id() + member.shardOf(partition)) % 3)
            .thenComparingInt(Member::id));
    voters =
        members.stream()
            .map(member -> new Voter(member.id(), links.to(member.endpointOf(partition))))
            .toList();
  }
}
