package io.steadytail.cluster.plan;

import static io.steadytail.cluster.plan.Layout.COPIES;
import static io.steadytail.cluster.plan.Layout.VACANT;

import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Works out who should hold each partition, in steps short enough for a loop.
 *
 * <p>Copies go only from nodes above their quota to nodes below it, so the plan moves the least
 * that it can. The freedom that is left is spent on keeping each node's peers near {@link #PEERS},
 * its shards even, and its partitions in runs. A new cluster is the case where no copy has a
 * holder.
 */
public final class Planner {
  /** Enough that a node's failure adds a few percent to each peer, and few enough to stay cheap. */
  public static final int PEERS = 20;

  /** For each partition by which a shard is above its node's mean. */
  private static final double SHARD_COST = 4;

  /** For starting in the middle of a run. */
  private static final double SPLIT_COST = 8;

  private static final double EXTRA_PEER_COST = 2;
  private static final double SAME_HOST_COST = 50;
  private static final double VACANCY_BONUS = 1000;
  private static final int SCANS_PER_STEP = 16;

  private final List<List<Integer>> current;
  private final Layout layout;
  private final boolean[] frozen;
  private final boolean[] stuck;
  private final int[] quota;

  /** How many partitions two peers should share, which is also the length of a run. */
  private final int run;

  private boolean filledVacancies;

  /**
   * The nodes that can take no copy now.
   *
   * @param full those of them that can still give some away
   */
  public record Unable(Set<Integer> silent, Set<Integer> full) {
    public static final Unable NOBODY = new Unable(Set.of(), Set.of());
  }

  /**
   * Starts a plan.
   *
   * @param current the holders of each partition, who may be no member at all
   */
  public Planner(Collection<Member> members, List<List<Integer>> current, Unable unable) {
    this.current = current;
    List<Member> nodes = members.stream().filter(m -> m.status() == Member.Status.ACTIVE).toList();
    layout = new Layout(nodes, current.size());
    frozen = new boolean[nodes.size()];
    Map<Integer, Integer> indexOf = new HashMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      indexOf.put(nodes.get(node).id(), node);
      frozen[node] = unable.silent().contains(nodes.get(node).id());
    }
    for (int partition = 0; partition < current.size(); partition++) {
      for (int copy = 0; copy < COPIES; copy++) {
        layout.assign(
            partition, copy, indexOf.getOrDefault(current.get(partition).get(copy), VACANT));
      }
    }
    vacateCrowdedZones();
    IntPredicate gives = node -> unable.full().contains(nodes.get(node).id());
    int[] fair = Quotas.of(layout, node -> frozen[node] && !gives.test(node));
    quota =
        Quotas.of(
            layout, node -> frozen[node] && !(gives.test(node) && fair[node] < layout.load[node]));
    stuck = frozen.clone();
    run = Math.ceilDiv(2 * COPIES * current.size(), PEERS * Math.max(1, nodes.size()));
  }

  /** Does a few milliseconds of work, and says whether the plan is complete. */
  public boolean step() {
    for (int scan = 0; scan < SCANS_PER_STEP; scan++) {
      int taker = neediest();
      if (taker != VACANT) {
        stuck[taker] = !takeBestRun(taker);
      } else if (filledVacancies) {
        return true;
      } else {
        fillVacancies();
      }
    }
    return false;
  }

  /** Takes all the steps that are left, and returns the {@link #result}. */
  List<List<Integer>> finish() {
    boolean complete;
    do {
      complete = step();
    } while (!complete);
    return result();
  }

  /** The holders of each partition. A copy that nobody can take stays where it is. */
  public List<List<Integer>> result() {
    Set<Integer> active = layout.nodes.stream().map(Member::id).collect(Collectors.toSet());
    Comparator<Integer> activeFirst = Comparator.comparing(id -> !active.contains(id));
    List<List<Integer>> result = new ArrayList<>();
    for (int partition = 0; partition < layout.partitions; partition++) {
      List<Integer> ids = new ArrayList<>();
      for (int copy = 0; copy < COPIES; copy++) {
        int node = layout.holder(partition, copy);
        if (node != VACANT) {
          ids.add(layout.nodes.get(node).id());
        }
      }
      // A holder that only crowds its zone stays, if that lets the taker replace one that is gone.
      for (int id : current.get(partition).stream().sorted(activeFirst).toList()) {
        if (ids.size() < COPIES && !ids.contains(id)) {
          ids.add(id);
        }
      }
      result.add(List.copyOf(ids));
    }
    return result;
  }

  private void vacateCrowdedZones() {
    for (int partition = 0; partition < layout.partitions; partition++) {
      for (int round = 1; round < COPIES; round++) {
        int busiest = VACANT;
        for (int copy = 0; copy < COPIES; copy++) {
          int node = layout.holder(partition, copy);
          if (node != VACANT
              && !layout.allows(partition, copy, node)
              && (busiest == VACANT
                  || layout.load[node] > layout.load[layout.holder(partition, busiest)])) {
            busiest = copy;
          }
        }
        if (busiest != VACANT) {
          layout.assign(partition, busiest, VACANT);
        }
      }
    }
  }

  private int neediest() {
    int best = VACANT;
    for (int node = 0; node < quota.length; node++) {
      if (!stuck[node] && surplus(node) < 0 && (best == VACANT || surplus(node) < surplus(best))) {
        best = node;
      }
    }
    return best;
  }

  private int surplus(int node) {
    return layout.load[node] - quota[node];
  }

  private boolean canTake(int taker, int partition, int copy) {
    int giver = layout.holder(partition, copy);
    return (giver == VACANT || surplus(giver) > 0) && layout.allows(partition, copy, taker);
  }

  private boolean takeBestRun(int taker) {
    double bestCost = Double.MAX_VALUE;
    int first = VACANT;
    int bestCopy = 0;
    int bestLength = 0;
    for (int partition = 0, end = 0; partition < layout.partitions; partition++) {
      double split = partition < end ? SPLIT_COST : 0;
      while (end < layout.partitions && sameHolders(partition, end)) {
        end++;
      }
      for (int copy = 0; copy < COPIES; copy++) {
        if (!canTake(taker, partition, copy)) {
          continue;
        }
        int giver = layout.holder(partition, copy);
        int most = Math.min(-surplus(taker), giver == VACANT ? run : Math.min(run, surplus(giver)));
        int length = Math.min(most, end - partition);
        double cost = cost(taker, partition, length, copy) + split;
        if (cost < bestCost) {
          bestCost = cost;
          bestLength = length;
          first = partition;
          bestCopy = copy;
        }
      }
    }
    if (first == VACANT) {
      return false;
    }
    for (int p = first; p < first + bestLength; p++) {
      layout.assign(p, bestCopy, taker);
    }
    return true;
  }

  private boolean sameHolders(int partition, int other) {
    for (int copy = 0; copy < COPIES; copy++) {
      if (layout.holder(partition, copy) != layout.holder(other, copy)) {
        return false;
      }
    }
    return true;
  }

  /** For each partition of a run that has the same holders. */
  private double cost(int taker, int first, int length, int copy) {
    int giver = layout.holder(first, copy);
    double excess = 0;
    for (int partition = first; partition < first + length; partition++) {
      excess += layout.shardExcess(taker, partition);
      excess -= giver == VACANT ? 0 : layout.shardExcess(giver, partition);
    }
    double cost = giver == VACANT ? -VACANCY_BONUS : -costOfHolding(giver, first, copy, 1);
    return cost + costOfHolding(taker, first, copy, 0) + SHARD_COST * excess / length;
  }

  /** What one copy costs its holder, whose counts include it {@code counted} times. */
  private double costOfHolding(int node, int partition, int copy, int counted) {
    double cost = 0;
    for (int i = 1; i < COPIES; i++) {
      int peer = layout.holder(partition, copy + i);
      if (peer != VACANT) {
        cost += costOfSharing(node, peer, layout.shared(node, peer) - counted);
        cost += layout.hostOf[node] == layout.hostOf[peer] ? SAME_HOST_COST : 0;
      }
    }
    return cost;
  }

  /** Filling a run is cheapest. A new peer beats a double run until either node has enough. */
  private double costOfSharing(int node, int peer, int already) {
    if (already == 0) {
      int most = Math.max(layout.peers[node], layout.peers[peer]) + 1;
      return 1 + EXTRA_PEER_COST * Math.max(0, most - PEERS);
    }
    double runs = (double) already / run;
    return runs < 1 ? 1 - runs : 1 + runs;
  }

  /** Copies that no node below its quota could take go to any, which then passes others on. */
  private void fillVacancies() {
    for (int partition = 0; partition < layout.partitions; partition++) {
      for (int copy = 0; copy < COPIES; copy++) {
        if (layout.holder(partition, copy) == VACANT) {
          layout.assign(partition, copy, cheapestTaker(partition, copy));
        }
      }
    }
    filledVacancies = true;
    System.arraycopy(frozen, 0, stuck, 0, frozen.length);
  }

  private int cheapestTaker(int partition, int copy) {
    int best = VACANT;
    double bestCost = Double.MAX_VALUE;
    for (int node = 0; node < quota.length; node++) {
      if (!frozen[node] && layout.allows(partition, copy, node)) {
        double cost = cost(node, partition, 1, copy) + 4.0 * surplus(node) / run;
        if (cost < bestCost) {
          best = node;
          bestCost = cost;
        }
      }
    }
    return best;
  }
}
