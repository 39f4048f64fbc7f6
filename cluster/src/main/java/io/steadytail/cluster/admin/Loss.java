package io.steadytail.cluster.admin;

import static java.util.Collections.disjoint;
import static java.util.Comparator.comparingLong;

import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What is left of the partitions that have lost two disks. The cost that is printed and the order
 * that is given both come from here, so every copy that is counted is used.
 */
public final class Loss {
  private final Census census;
  private final NavigableSet<Integer> accepted;
  private final SortedMap<Integer, Control.Copies> copies = new TreeMap<>();

  /** By partition, if there are two or more. */
  private final Map<Integer, Set<Integer>> lostDisks = new TreeMap<>();

  Loss(Census census, NavigableSet<Integer> named, Collection<Control.Copies> answers) {
    this.census = census;
    accepted = new TreeSet<>(named);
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
    copies.values().forEach(this::countGivenUpAsLost);
    lostDisks.forEach((partition, lost) -> includeRestarts(partition, lost, named));
  }

  /** Naming a lost disk covers the restarts beside it, unless those have more to give up. */
  private void includeRestarts(int partition, Set<Integer> lost, Set<Integer> named) {
    List<Integer> doubted = census.onlyDoubted(partition, lost);
    if (lost.stream().anyMatch(node -> !doubted.contains(node) && named.contains(node))) {
      doubted.stream()
          .filter(node -> !accepted.contains(node) && isNeverMoreThanDoubted(node))
          .forEach(accepted::add);
    }
  }

  private boolean isNeverMoreThanDoubted(int node) {
    return lostDisks.entrySet().stream()
        .filter(lost -> lost.getValue().contains(node))
        .allMatch(
            lost ->
                isOnlyInDoubt(lost.getKey(), lost.getValue())
                    && census.onlyDoubted(lost.getKey(), lost.getValue()).contains(node));
  }

  /**
   * A member's disk that an earlier loss gave up looks good until it hears of that loss. It needs
   * no second word from the operator, unless it has anything more to give up.
   */
  private void countGivenUpAsLost(Control.Copies answer) {
    boolean lookedGood = false;
    for (int partition : givenUpBy(answer)) {
      if (members(partition).contains(answer.node())) {
        lookedGood |= lostOf(partition).add(answer.node());
      }
    }
    if (lookedGood
        && disjoint(answer.values().keySet(), lostDisks.keySet())
        && disjoint(answer.losses().keySet(), lostDisks.keySet())) {
      accepted.add(answer.node());
    }
  }

  /** It covers only the partitions that the agreed cost showed as going on. */
  Control.AcceptLoss order(Loss agreed) {
    SortedMap<Integer, List<Integer>> keepers = new TreeMap<>();
    lostDisks.keySet().stream()
        .filter(agreed::goesOn)
        .forEach(partition -> keepers.put(partition, keepers(partition)));
    return new Control.AcceptLoss(
        census.map.header().losses(), accepted, keepers, earlier(), gate());
  }

  /** The cluster's gate, for the partitions that go on. If none is served, it may be lost (R16). */
  private WriteGate gate() {
    WriteGate highest =
        copies.values().stream()
            .flatMap(answer -> Stream.ofNullable(answer.gate()))
            .reduce(WriteGate.FIRST, WriteGate::orLater);
    boolean isKnown =
        IntStream.range(0, census.map.placements().size()).anyMatch(this::showsItsGate);
    return isKnown ? highest : highest.afterLoss();
  }

  /** Two replicas had saved the last change of role, so one of any two whole ones has it. */
  private boolean showsItsGate(int partition) {
    return !lostDisks.containsKey(partition)
        && members(partition).stream()
                .filter(node -> census.isServing(node) && census.behind(node, partition) == null)
                .filter(node -> !census.map.isRemoved(node))
                .map(node -> copies.get(node))
                .filter(answer -> answer != null && answer.gate() != null)
                .count()
            >= 2;
  }

  /** Whether the partitions that go on will wait for {@code standby open}. */
  public boolean leavesClosed() {
    return gate().role() == WriteGate.Role.CLOSED;
  }

  List<String> names() {
    return accepted.stream().map(census::name).toList();
  }

  /**
   * The last loss of each partition that has had one. A whole member knows best, and a silent one
   * may be whole. Any other may have restarted on a disk that missed it.
   */
  SortedMap<Integer, AcceptedLoss> earlier() {
    SortedMap<Integer, AcceptedLoss> earlier = new TreeMap<>();
    lostDisks.forEach(
        (partition, lost) -> {
          List<Integer> whole =
              members(partition).stream()
                  .filter(node -> !lost.contains(node) && census.behind(node, partition) == null)
                  .toList();
          lastLoss(partition, whole.isEmpty() ? copies.keySet() : whole)
              .ifPresent(last -> earlier.put(partition, last));
        });
    return earlier;
  }

  /** Marks order only one history. It is the members', unless none of them remembers a loss. */
  private Optional<AcceptedLoss> lastLoss(int partition, Collection<Integer> nodes) {
    List<Integer> members = nodes.stream().filter(members(partition)::contains).toList();
    AcceptedLoss history =
        lossesOf(partition, members)
            .max(AcceptedLoss.BY_SEEMING_AGE)
            .or(() -> lossesOf(partition, nodes).max(AcceptedLoss.BY_SEEMING_AGE))
            .orElse(AcceptedLoss.NONE);
    return lossesOf(partition, nodes)
        .filter(loss -> !loss.hasPartedFrom(history))
        .max(comparingLong(AcceptedLoss::mark).thenComparingInt(loss -> loss.used().size()));
  }

  private Stream<AcceptedLoss> lossesOf(int partition, Collection<Integer> nodes) {
    return copies.values().stream()
        .filter(answer -> nodes.contains(answer.node()))
        .flatMap(answer -> Stream.ofNullable(answer.losses().get(partition)));
  }

  /** Fails if a removed node offers a copy, and can't tell whether it was given up before. */
  void requireAllJudged() {
    Set<Integer> afterLoss = earlier().keySet();
    List<Integer> unable =
        copies.values().stream()
            .filter(answer -> answer.givenUp() == null && census.map.isRemoved(answer.node()))
            .filter(answer -> answer.values().keySet().stream().anyMatch(afterLoss::contains))
            .map(Control.Copies::node)
            .toList();
    if (!unable.isEmpty()) {
      throw new IllegalStateException(
          ("nothing was changed: an earlier accept-loss may have given up the copies on %s, whose"
                  + " release can't tell. Start this release there, and repeat the command")
              .formatted(census.names(unable, ", ")));
    }
  }

  /** Fails if this would give up anything that {@code assessed} did not. */
  void requireNoWorseThan(Loss assessed) {
    Set<Integer> gone = new TreeSet<>();
    lostDisks.forEach(
        (partition, lost) -> {
          Set<Integer> lostBefore = assessed.lostDisks.getOrDefault(partition, Set.of());
          lost.stream().filter(node -> !lostBefore.contains(node)).forEach(gone::add);
          List<Integer> keepers = keepers(partition);
          assessed.keepers(partition).stream()
              .filter(node -> !keepers.contains(node))
              .forEach(gone::add);
        });
    List<Integer> silent =
        gone.stream()
            .filter(node -> assessed.copies.containsKey(node) && !copies.containsKey(node))
            .toList();
    if (!silent.isEmpty()) {
      throw new IllegalStateException(
          ("nothing was changed: no answer from %s, whose copies were counted. Start what has"
                  + " stopped, and repeat the command")
              .formatted(assessed.census.names(silent, ", ")));
    } else if (!gone.isEmpty()) {
      throw new IllegalStateException(
          ("nothing was changed: copies on %s have been lost since the cost was worked out."
                  + " Repeat the command to see the new cost")
              .formatted(census.names(gone, ", ")));
    }
  }

  public LossCost cost() {
    int withTwoCopies = 0;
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
      } else if (isOnlyInDoubt(lost.getKey(), lost.getValue())) {
        withTwoCopies++;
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
        withTwoCopies,
        withGoodCopy,
        withBadCopies,
        keysInBadCopies,
        withNothing,
        stillWaiting,
        waitingFor.stream().map(census::name).toList(),
        unheard(),
        givenUp());
  }

  private boolean isOnlyInDoubt(int partition, Set<Integer> lost) {
    List<Integer> doubted = census.onlyDoubted(partition, lost);
    return !doubted.isEmpty()
        && doubted.stream()
            .map(node -> copies.get(node))
            .allMatch(answer -> answer != null && !givenUpBy(answer).contains(partition));
  }

  private boolean goesOn(int partition) {
    Set<Integer> lost = lostDisks.get(partition);
    return lost != null && needed(partition, lost).isEmpty();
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

  private List<String> givenUp() {
    return copies.values().stream()
        .filter(answer -> !givenUpBy(answer).isEmpty())
        .map(answer -> census.name(answer.node()))
        .toList();
  }

  /** The waiting partitions of which the node has found its copy to be worth nothing. */
  private List<Integer> givenUpBy(Control.Copies answer) {
    Set<Integer> givenUp = answer.givenUp();
    return givenUp == null ? List.of() : givenUp.stream().filter(lostDisks::containsKey).toList();
  }

  private List<Integer> members(int partition) {
    return census.map.placements().get(partition).members();
  }

  private Set<Integer> lostOf(int partition) {
    return lostDisks.computeIfAbsent(partition, _ -> new TreeSet<>());
  }
}
