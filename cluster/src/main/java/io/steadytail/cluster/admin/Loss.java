package io.steadytail.cluster.admin;

import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What is left of the partitions that have lost two disks. The cost that is printed and the order
 * that is given both come from here, so every copy that is counted is used.
 */
final class Loss {
  private final Census census;
  private final NavigableSet<Integer> accepted;
  private final SortedMap<Integer, Control.Copies> copies = new TreeMap<>();

  /** By partition, if there are two or more. */
  private final SortedMap<Integer, Set<Integer>> lostDisks = new TreeMap<>();

  Loss(Census census, NavigableSet<Integer> accepted, Collection<Control.Copies> answers) {
    this.census = census;
    this.accepted = accepted;
    answers.forEach(answer -> copies.put(answer.node(), answer));
    for (int partition = 0; partition < census.map.placements().size(); partition++) {
      for (int node : members(partition)) {
        Behind copy = census.behind(node, partition);
        if (census.map.isRemoved(node) || (copy != null && copy.knownBad())) {
          lostOf(partition).add(node);
        }
      }
    }
    // Replicas go by their own members and their own maps, which may differ from this one.
    census.reports.values().stream()
        .flatMap(report -> report.behind().stream())
        .filter(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR)
        .forEach(copy -> lostOf(copy.partition()).addAll(copy.nodes()));
    lostDisks.values().removeIf(lost -> lost.size() < 2);
  }

  Control.AcceptLoss order() {
    SortedMap<Integer, List<Integer>> keepers = new TreeMap<>();
    lostDisks.keySet().forEach(partition -> keepers.put(partition, keepers(partition)));
    return new Control.AcceptLoss(census.map.header().losses(), accepted, keepers);
  }

  LossCost cost() {
    int withGoodCopy = 0;
    int withBadCopies = 0;
    long keysInBadCopies = 0;
    int withNothing = 0;
    int stillWaiting = 0;
    Set<Integer> waitingFor = new TreeSet<>();
    for (var lost : lostDisks.entrySet()) {
      Set<Integer> needed = needed(lost.getKey(), lost.getValue());
      long mostKeys = mostKeys(lost.getKey());
      if (!needed.isEmpty()) {
        stillWaiting++;
        waitingFor.addAll(needed);
      } else if (lost.getValue().size() == 2) {
        withGoodCopy++;
      } else if (mostKeys > 0) {
        withBadCopies++;
        keysInBadCopies += mostKeys;
      } else {
        withNothing++;
      }
    }
    return new LossCost(
        withGoodCopy,
        withBadCopies,
        keysInBadCopies,
        withNothing,
        stillWaiting,
        waitingFor.stream().map(census::name).toList(),
        unheard());
  }

  private Set<Integer> needed(int partition, Set<Integer> lost) {
    Set<Integer> needed = new TreeSet<>(lost);
    needed.removeAll(accepted);
    members(partition).stream()
        .filter(node -> !lost.contains(node) && !census.isServing(node))
        .forEach(needed::add);
    if (census.silent().size() >= 2) {
      // They might be serving the partition, unknown to the map.
      census.silent().forEach(node -> needed.add(node.id()));
    }
    return needed;
  }

  private long mostKeys(int partition) {
    return copies.values().stream()
        .mapToLong(node -> node.values().getOrDefault(partition, 0L))
        .max()
        .orElse(0);
  }

  private List<Integer> keepers(int partition) {
    return copies.values().stream()
        .filter(node -> node.values().containsKey(partition))
        .map(Control.Copies::node)
        .toList();
  }

  /** Of the removed nodes, only those that the partitions have yet to replace. */
  private List<String> unheard() {
    return census.map.members().values().stream()
        .filter(node -> !copies.containsKey(node.id()))
        .filter(node -> !census.map.isRemoved(node.id()) || accepted.contains(node.id()))
        .map(Member::name)
        .toList();
  }

  private List<Integer> members(int partition) {
    return census.map.placements().get(partition).members();
  }

  private Set<Integer> lostOf(int partition) {
    return lostDisks.computeIfAbsent(partition, _ -> new TreeSet<>());
  }
}
