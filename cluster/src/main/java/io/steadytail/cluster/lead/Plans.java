package io.steadytail.cluster.lead;

import io.steadytail.cluster.plan.Planner;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a plan that fits the members. It lives only here: a new leader makes its own. */
final class Plans {
  /** Nodes that join together are planned for together, so that nothing moves twice. */
  private static final Duration QUIET_AFTER_JOIN = Duration.ofSeconds(3);

  private final Loop loop;
  private List<Member> members = List.of();
  private Planner.Unable unable = Planner.Unable.NOBODY;
  private long dueAtNanos;
  private @Nullable Planner planner;
  private @Nullable List<List<Integer>> plan;

  Plans(Loop loop) {
    this.loop = loop;
  }

  /** Null while one is being made. */
  @Nullable List<List<Integer>> current() {
    return plan;
  }

  void update(ClusterMap map, Planner.Unable nowUnable) {
    List<Member> nowMembers = List.copyOf(map.members().values());
    if (!nowMembers.equals(members) || !nowUnable.equals(unable)) {
      boolean joined = !members.isEmpty() && nowMembers.size() > members.size();
      dueAtNanos = loop.nowNanos() + (joined ? QUIET_AFTER_JOIN.toNanos() : 0);
      members = nowMembers;
      unable = nowUnable;
      planner = null;
      plan = null;
    }
    if (planner == null && plan == null && loop.nowNanos() - dueAtNanos >= 0) {
      planner =
          new Planner(members, map.placements().stream().map(Plans::outcome).toList(), unable);
      work(planner);
    }
  }

  /** Copies that are not yet where the plan wants them, or -1 without a plan. */
  int movesLeft(ClusterMap map) {
    if (plan == null) {
      return -1;
    }
    int left = 0;
    for (int partition = 0; partition < plan.size(); partition++) {
      Placement placement = map.placements().get(partition);
      left += placement.phase() == Placement.Phase.STABLE ? 0 : 1;
      for (int node : plan.get(partition)) {
        left += placement.holders().contains(node) ? 0 : 1;
      }
    }
    return left;
  }

  private void work(Planner started) {
    if (!started.equals(planner)) {
      return;
    }
    if (started.step()) {
      plan = started.result();
      planner = null;
    } else {
      loop.schedule(0, () -> work(started));
    }
  }

  private static List<Integer> outcome(Placement placement) {
    return (placement.phase() == Placement.Phase.STABLE ? placement : placement.promoted())
        .members();
  }
}
