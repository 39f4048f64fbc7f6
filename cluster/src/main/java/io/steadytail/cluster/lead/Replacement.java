package io.steadytail.cluster.lead;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.cluster.lease.Bar;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether to give up on a silent node without being asked. That can't be undone, so it is done only
 * when it looks like one node's failure and costs no partition its second copy. A node that keys
 * are waiting for gets less time.
 */
final class Replacement {
  /**
   * What to do about the nodes that are due.
   *
   * @param node the one to remove now
   * @param brake why they are left alone, or empty
   */
  record Verdict(@Nullable Member node, String brake) {
    static final Verdict NONE = new Verdict(null, "");
  }

  /** Longer than most machines take to reboot. */
  private static final Duration KEYS_WAIT_AT_MOST = Duration.ofMinutes(2);

  private final Loop loop;
  private final Attendance attendance;
  private final Duration after;

  /** By silent node, since when replicas have said without a break that they wait for it. */
  private final Map<Integer, Long> awaitedSinceNanos = new HashMap<>();

  /** Nodes that left together return one by one, so the last get their whole time from then on. */
  private long graceEndsNanos;

  Replacement(Loop loop, Attendance attendance, Duration after) {
    this.loop = loop;
    this.attendance = attendance;
    this.after = after;
    graceEndsNanos = loop.nowNanos();
  }

  /** What is left of the grace, if any. */
  @Nullable Long graceMillis() {
    long left = NANOSECONDS.toMillis(graceEndsNanos - loop.nowNanos());
    return left > 0 ? left : null;
  }

  /** Carries on an earlier leader's. */
  void recallGrace(@Nullable Long millis) {
    if (millis != null && graceMillis() == null) {
      graceEndsNanos = loop.nowNanos() + MILLISECONDS.toNanos(millis);
    }
  }

  Verdict judge(ClusterMap map) {
    List<Member> present = map.present();
    int mostDown = Math.max(1, present.size() / 10);
    if (silentFor(present, after.dividedBy(2)).size() > mostDown) {
      graceEndsNanos = loop.nowNanos() + after.toNanos();
    }
    noteAwaited(map);
    List<Member> due =
        present.stream()
            .filter(node -> attendance.isSilentFor(node.id(), after) || isLongAwaited(node.id()))
            .toList();
    if (due.isEmpty()) {
      return Verdict.NONE;
    }
    long down = present.stream().filter(member -> !attendance.isUp(member.id())).count();
    if (down > mostDown) {
      return braked(
          "%d of %d nodes are silent, which looks like a network split or a lost zone"
              .formatted(down, present.size()));
    }
    long takers =
        present.stream()
            .filter(
                member -> member.status() == Member.Status.ACTIVE && attendance.isUp(member.id()))
            .count();
    if (takers < 3) {
      return braked("there is no node to take its place");
    }
    if (!attendance.disputes().isEmpty()) {
      return braked("the map is wrong about some partitions");
    }
    if (graceMillis() != null) {
      return braked("it may be about to return from a wider outage");
    }
    return due.stream()
        .filter(member -> othersCanDoWithout(map, member.id()))
        .findFirst()
        .map(member -> new Verdict(member, ""))
        .orElse(braked("some of its partitions lack another copy too"));
  }

  private List<Member> silentFor(List<Member> nodes, Duration duration) {
    return nodes.stream().filter(node -> attendance.isSilentFor(node.id(), duration)).toList();
  }

  /**
   * Such a node may be cut off and hold a seal, so it is removed only where a bar makes that safe.
   */
  private void noteAwaited(ClusterMap map) {
    List<Integer> awaited =
        attendance.holdingOthersUp().stream()
            .filter(node -> attendance.isSilentFor(node, Attendance.DOWN_AFTER))
            .filter(node -> new Bar(map, Set.of(node)).isOfUse())
            .toList();
    awaitedSinceNanos.keySet().retainAll(awaited);
    awaited.forEach(node -> awaitedSinceNanos.putIfAbsent(node, loop.nowNanos()));
  }

  private boolean isLongAwaited(int node) {
    Long since = awaitedSinceNanos.get(node);
    return since != null
        && loop.nowNanos() - since >= Math.min(after.toNanos(), KEYS_WAIT_AT_MOST.toNanos());
  }

  private boolean othersCanDoWithout(ClusterMap map, int node) {
    return IntStream.range(0, map.placements().size())
        .allMatch(
            partition -> canDoWithout(map.placements().get(partition).members(), partition, node));
  }

  private boolean canDoWithout(List<Integer> members, int partition, int node) {
    if (!members.contains(node)) {
      return true;
    }
    List<Integer> others = members.stream().filter(other -> other != node).toList();
    List<Integer> mustBeWhole =
        others.stream()
            .filter(other -> !isLongAwaited(node) || !attendance.isHeldUp(other, partition, node))
            .toList();
    return !attendance.isAnyBehind(mustBeWhole, partition)
        && others.stream()
            .allMatch(other -> attendance.isFit(other) && !attendance.isStarved(other, partition));
  }

  private static Verdict braked(String why) {
    return new Verdict(null, why);
  }
}
