package io.steadytail.cluster.lead;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether to give up on a silent node without being asked. That can't be undone, so it is done only
 * when it looks like one node's failure and costs no partition its second copy.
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

  private final Loop loop;
  private final Attendance attendance;
  private final Duration after;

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
    List<Member> due = silentFor(present, after);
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
        .filter(member -> othersAreWhole(map, member.id()))
        .findFirst()
        .map(member -> new Verdict(member, ""))
        .orElse(braked("some of its partitions lack another copy too"));
  }

  private List<Member> silentFor(List<Member> nodes, Duration duration) {
    return nodes.stream().filter(node -> attendance.isSilentFor(node.id(), duration)).toList();
  }

  private boolean othersAreWhole(ClusterMap map, int node) {
    for (int partition = 0; partition < map.placements().size(); partition++) {
      List<Integer> members = map.placements().get(partition).members();
      if (members.contains(node)) {
        List<Integer> others = members.stream().filter(other -> other != node).toList();
        if (attendance.isAnyBehind(others, partition)) {
          return false;
        }
        for (int other : others) {
          if (!attendance.isFit(other) || attendance.isStarved(other, partition)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private static Verdict braked(String why) {
    return new Verdict(null, why);
  }
}
