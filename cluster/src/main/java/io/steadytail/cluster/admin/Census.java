package io.steadytail.cluster.admin;

import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Behind;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The newest map that any node has, and what each node that answered says of itself. */
final class Census {
  final ClusterMap map;
  final NavigableMap<Integer, Report> reports = new TreeMap<>();

  /** Why this process could not talk to some of the silent nodes. */
  final Map<Integer, String> refusals = new HashMap<>();

  private final Map<Integer, Map<Integer, Behind>> behind = new HashMap<>();
  private final Map<Integer, Integer> memberships = new HashMap<>();
  private final Map<Integer, Integer> unaccounted = new HashMap<>();
  private final Map<Integer, Long> mappedDigests = new HashMap<>();

  Census(ClusterMap map, Collection<Report> answers) {
    this.map = map;
    for (Report report : answers) {
      if (map.member(report.node()) != null && !map.isRemoved(report.node())) {
        reports.put(report.node(), report);
        unaccounted.put(report.node(), -report.whole());
        Map<Integer, Behind> byPartition = new HashMap<>();
        report.behind().forEach(each -> byPartition.put(each.partition(), each));
        behind.put(report.node(), byPartition);
      }
    }
    for (int partition = 0; partition < map.placements().size(); partition++) {
      Placement placement = map.placements().get(partition);
      placement.members().forEach(node -> memberships.merge(node, 1, Integer::sum));
      for (int node : placement.voters()) {
        if (behind(node, partition) == null) {
          unaccounted.merge(node, 1, Integer::sum);
          mappedDigests.merge(node, ShardStatus.digestOf(partition, placement), Long::sum);
        }
      }
    }
  }

  boolean isServing(int node) {
    Report report = reports.get(node);
    return report != null && report.started();
  }

  @Nullable Behind behind(int node, int partition) {
    return behind.getOrDefault(node, Map.of()).get(partition);
  }

  /** The copies on a node that an accepted loss went on without. */
  List<Behind> setAside(int node) {
    return behind.getOrDefault(node, Map.of()).values().stream()
        .filter(copy -> copy.stage() == ShardStatus.Stage.SET_ASIDE)
        .toList();
  }

  /** How many of its partitions a node says nothing of, as when its map is older than ours. */
  int unaccounted(int node) {
    return Math.max(0, unaccounted.getOrDefault(node, 0));
  }

  /** Whether the replicas that a node calls whole are the map's, with the map's members. */
  boolean followsMap(Report report) {
    return report.membersDigest() == mappedDigests.getOrDefault(report.node(), 0L);
  }

  boolean votes(int node, int partition) {
    Behind lag = behind(node, partition);
    return takesPart(node, partition) && (lag == null || lag.voting());
  }

  boolean isWhole(int node, int partition) {
    return takesPart(node, partition) && behind(node, partition) == null;
  }

  /** Whether the other members go on without it. A node that is cut off doesn't know. */
  boolean isLeftOut(int node, int partition) {
    return map.placements().get(partition).members().stream()
        .map(reports::get)
        .anyMatch(peer -> peer != null && peer.contact().leavesOut(node, partition));
  }

  /** Whether a node has long not heard from a peer that serves, and so could answer it. */
  boolean failsToReach(int node, int peer) {
    Report report = reports.get(node);
    return report != null && report.contact().unreached().contains(peer) && isServing(peer);
  }

  boolean doubtsClockOf(int node, int peer) {
    Report report = reports.get(node);
    return report != null && report.contact().otherTime().contains(peer);
  }

  long wholeMembers(int partition) {
    return map.placements().get(partition).members().stream()
        .filter(node -> isWhole(node, partition))
        .count();
  }

  private boolean takesPart(int node, int partition) {
    return isServing(node)
        && !lacksLease(node)
        && !sickness(node).stopsLog()
        && !isLeftOut(node, partition);
  }

  boolean lacksLease(int node) {
    Report report = reports.get(node);
    return report != null && !report.lease().inForce();
  }

  Trouble sickness(int node) {
    Report report = reports.get(node);
    return report == null ? Trouble.NONE : report.sickness();
  }

  /**
   * Whether a removal has it hand its data over. One that only lacks room is given up only where
   * that costs no partition its second copy.
   */
  boolean handsOver(int node) {
    Report report = reports.get(node);
    return report != null
        && (!report.outOfService() || (report.sickness().isShortage() && !areAllWholeBut(node)));
  }

  /** The other members of its partitions, be they removed. */
  List<Integer> partnersOf(int node) {
    return map.placements().stream()
        .map(Placement::members)
        .filter(members -> members.contains(node))
        .flatMap(List::stream)
        .filter(other -> other != node)
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether a node that was given up has yet to be replaced in a partition of this one's. */
  boolean sharesWithRemoved(int node) {
    return partnersOf(node).stream().anyMatch(map::isRemoved);
  }

  /** One that is opening, has just fallen sick or is cut off may not say that it is behind. */
  boolean isInService(int node) {
    Report report = reports.get(node);
    return report != null && report.started() && !report.outOfService() && !isCutOff(node);
  }

  /** Whether it can't reach a peer that serves, or a peer goes on without it. */
  boolean isCutOff(int node) {
    return reports.values().stream()
        .anyMatch(
            peer -> failsToReach(node, peer.node()) || peer.contact().leftOut().containsKey(node));
  }

  private boolean areAllWholeBut(int node) {
    return !sharesWithRemoved(node)
        && map.present().stream()
            .filter(other -> other.id() != node)
            .map(other -> reports.get(other.id()))
            .allMatch(
                report ->
                    report != null
                        && isInService(report.node())
                        && report.behind().stream().allMatch(copy -> copy.stage().takesNoVote()));
  }

  int partitionsOf(int node) {
    return memberships.getOrDefault(node, 0);
  }

  /** The report of the node that heard from a leader last, if any has lately. */
  Optional<Report> bestLed() {
    return reports.values().stream()
        .filter(report -> report.outlook() != null)
        .max(Comparator.comparingLong(Report::mapVersion).thenComparingLong(r -> -r.unledMillis()));
  }

  Optional<Outlook> outlook() {
    return bestLed().map(Report::outlook);
  }

  /** The least time for which any node has gone without a leader. */
  long unledMillis() {
    return reports.values().stream().mapToLong(Report::unledMillis).min().orElse(0);
  }

  /** Whether the map's leader, at its last word, had not missed the node. */
  boolean isHeardByLeader(int node) {
    return outlook().filter(heard -> !heard.silentMillis().containsKey(node)).isPresent();
  }

  /** Whether some node has whole copies that the map doesn't give it. */
  boolean holdsMoreThanMapped() {
    return unaccounted.values().stream().anyMatch(count -> count < 0);
  }

  List<Member> silent() {
    return map.present().stream().filter(member -> !reports.containsKey(member.id())).toList();
  }

  Member member(int node) {
    return Objects.requireNonNull(map.member(node));
  }

  Member named(String name) {
    Member member = map.named(name);
    if (member == null) {
      throw new IllegalArgumentException("the cluster has no node named '" + name + "'");
    }
    return member;
  }

  String name(int node) {
    Member member = map.member(node);
    return member == null ? "node #" + node : member.name();
  }

  String names(Collection<Integer> nodes, String separator) {
    return nodes.stream().map(this::name).collect(Collectors.joining(separator));
  }

  private boolean isSoundButWaits(int node, int partition) {
    Behind copy = behind(node, partition);
    return copy != null && !copy.knownBad() && !copy.voting() && copy.missingKeys() == 0;
  }

  /**
   * Of the disks that a partition counts as lost, those that only may be snapshots. Empty if two
   * are really lost. Otherwise going on loses nothing, unless one is a snapshot.
   */
  List<Integer> onlyDoubted(int partition, Collection<Integer> lost) {
    List<Integer> sound = lost.stream().filter(node -> isSoundButWaits(node, partition)).toList();
    return lost.size() - sound.size() <= 1 ? sound : List.of();
  }
}
