package io.steadytail.cluster.plan;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Members and their placement, changed by carrying out each plan at once. */
final class Fleet {
  private static final int PARTITIONS = ClusterMap.DEFAULT_PARTITIONS;

  final NavigableMap<Integer, Member> members = new TreeMap<>();
  List<List<Integer>> holders = Collections.nCopies(PARTITIONS, List.of(0, 0, 0));

  /** The last change's moves, over the least that any plan with the same loads needs. */
  double movesOverLeast;

  private final int zones;
  private final int shards;
  private int lastId;

  Fleet(int zones) {
    this(zones, 4);
  }

  Fleet(int zones, int shards) {
    this.shards = shards;
    this.zones = zones;
  }

  Fleet growTo(int nodes) {
    while (members.size() < nodes) {
      int id = ++lastId;
      members.put(
          id,
          new Member(id, "n" + id, "z" + id % zones, "h" + id, 1, shards, Member.Status.ACTIVE));
    }
    return replan();
  }

  Fleet remove(int... ids) {
    IntStream.of(ids).forEach(members::remove);
    return replan();
  }

  Fleet replan() {
    Planner planner = new Planner(members.values(), holders, Planner.Unable.NOBODY);
    List<List<Integer>> before = holders;
    Map<Integer, List<Integer>> had = partitionsByNode();
    holders = planner.finish();
    long moves =
        IntStream.range(0, PARTITIONS)
            .mapToLong(p -> holders.get(p).stream().filter(n -> !before.get(p).contains(n)).count())
            .sum();
    long least =
        partitionsByNode().entrySet().stream()
            .mapToLong(e -> Math.max(0, e.getValue().size() - had.get(e.getKey()).size()))
            .sum();
    movesOverLeast = moves == 0 ? 0 : (double) moves / least;
    return this;
  }

  /** How far the node furthest from the mean is from it, as a share. */
  double imbalance() {
    double mean = 3.0 * PARTITIONS / members.size();
    return partitionsByNode().values().stream()
        .mapToDouble(held -> Math.abs(held.size() - mean) / mean)
        .max()
        .orElseThrow();
  }

  IntSummaryStatistics peers() {
    return partitionsByNode().values().stream()
        .mapToInt(
            held -> {
              Set<Integer> peers = new HashSet<>();
              held.forEach(partition -> peers.addAll(holders.get(partition)));
              return peers.size() - 1;
            })
        .summaryStatistics();
  }

  /** The most by which any shard exceeds its node's mean, in partitions. */
  double worstShardExcess() {
    double worst = 0;
    for (List<Integer> held : partitionsByNode().values()) {
      int[] counts = new int[shards];
      held.forEach(partition -> counts[partition % shards]++);
      worst =
          Math.max(worst, IntStream.of(counts).max().orElseThrow() - (double) held.size() / shards);
    }
    return worst;
  }

  /** The mean length of a run of partitions with the same holders. */
  double meanRun() {
    long breaks =
        IntStream.range(1, PARTITIONS)
            .filter(p -> !holders.get(p).containsAll(holders.get(p - 1)))
            .count();
    return (double) PARTITIONS / (breaks + 1);
  }

  int fewestZones() {
    return holders.stream()
        .mapToInt(ids -> (int) ids.stream().map(id -> members.get(id).zone()).distinct().count())
        .min()
        .orElseThrow();
  }

  private Map<Integer, List<Integer>> partitionsByNode() {
    Map<Integer, List<Integer>> held = new TreeMap<>();
    members.keySet().forEach(id -> held.put(id, new ArrayList<>()));
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (int id : holders.get(partition)) {
        held.getOrDefault(id, new ArrayList<>()).add(partition);
      }
    }
    return held;
  }

  @Override
  public String toString() {
    return "%d nodes, %d zones: imbalance %.1f%%, moves %.3fx, peers %d/%.1f/%d, shard +%.1f, run %.1f"
        .formatted(
            members.size(),
            zones,
            100 * imbalance(),
            movesOverLeast,
            peers().getMin(),
            peers().getAverage(),
            peers().getMax(),
            worstShardExcess(),
            meanRun());
  }
}
