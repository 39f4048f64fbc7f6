package io.steadytail.cluster.admin;

import io.steadytail.cluster.lease.Electorate;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.engine.Store;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.Shortage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Whether a node, or a whole zone, can stop now without costing a quorum or a lease. */
final class StopCheck {
  private final Census census;

  /** Of the nodes that are being drained, those that count as stopping. */
  private final Predicate<Report> goesFirst;

  private StopCheck(Census census, Predicate<Report> goesFirst) {
    this.census = census;
    this.goesFirst = goesFirst;
  }

  /** The reasons against it, which are none if it is safe. */
  static List<String> objections(Census census, Member node) {
    return new StopCheck(census, _ -> true).objections(Set.of(node.id()));
  }

  /**
   * The same for a node that is being drained. It may pass drains that only wait, since each of
   * those checks again once it has made its claim. Of those that could go, the lowest id does.
   */
  static List<String> objectionsToDrain(Census census, Member node) {
    Predicate<Report> isClaimed = report -> !Boolean.TRUE.equals(report.drainWaits());
    var ofClaims = new StopCheck(census, isClaimed);
    Set<Integer> ahead =
        census.reports.values().stream()
            .filter(rival -> rival.draining() && rival.node() < node.id())
            .map(Report::node)
            .filter(rival -> ofClaims.objections(Set.of(rival)).isEmpty())
            .collect(Collectors.toSet());
    return new StopCheck(census, isClaimed.or(rival -> ahead.contains(rival.node())))
        .objections(Set.of(node.id()));
  }

  /** The same for all the nodes of a zone at once. */
  static List<String> objectionsToZone(Census census, String zone) {
    Set<Integer> stopping =
        census.map.present().stream()
            .filter(node -> node.zone().equals(zone))
            .map(Member::id)
            .collect(Collectors.toSet());
    if (stopping.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no node in a zone named '" + zone + "'");
    }
    return new StopCheck(census, _ -> true).objections(stopping);
  }

  private List<String> objections(Set<Integer> stopping) {
    List<String> objections = objectionsOfPartitions(stopping);
    return objections.isEmpty() && !leasesLast(stopping)
        ? List.of("the nodes that stay up would be too few to renew their leases")
        : objections;
  }

  /** A node that is being drained has been cleared to stop too, or soon will be. */
  private boolean stopsToo(Report report) {
    return report.draining() && goesFirst.test(report);
  }

  private boolean leasesLast(Set<Integer> stopping) {
    return new Electorate(census.map)
        .isMajority(
            node ->
                !stopping.contains(node)
                    && census.isServing(node)
                    && !stopsToo(Objects.requireNonNull(census.reports.get(node))));
  }

  private List<String> objectionsOfPartitions(Set<Integer> stopping) {
    SortedMap<String, Integer> partitionsByReason = new TreeMap<>();
    for (int partition = 0; partition < census.map.placements().size(); partition++) {
      for (String reason : reasons(stopping, partition)) {
        partitionsByReason.merge(reason, 1, Integer::sum);
      }
    }
    return partitionsByReason.entrySet().stream()
        .map(reason -> reason.getKey() + " (" + reason.getValue() + " partitions)")
        .toList();
  }

  private List<String> reasons(Set<Integer> stopping, int partition) {
    Placement placement = census.map.placements().get(partition);
    List<Integer> going = placement.members().stream().filter(stopping::contains).sorted().toList();
    if (placement.phase() == Placement.Phase.SWAPPED
        && placement.holders().stream().anyMatch(stopping::contains)) {
      return List.of("a move is handing over");
    } else if (going.size() > 1) {
      return List.of(census.names(going, " and ") + " hold the same data");
    }
    List<String> reasons = new ArrayList<>();
    for (int node : going) {
      for (int peer : placement.members()) {
        String fault = peer == node ? "" : fault(node, peer, partition);
        if (!fault.isEmpty()) {
          reasons.add(census.name(peer) + " " + fault);
        }
      }
    }
    return reasons;
  }

  private String fault(int stopping, int peer, int partition) {
    Report report = census.reports.get(peer);
    if (census.map.isRemoved(peer)) {
      return "is gone, and its copies are not restored yet";
    } else if (report == null) {
      return "doesn't answer";
    } else if (report.outOfService() || (lacksRoom(report) && hasRoom(stopping))) {
      Trouble why = report.sickness() == Trouble.NONE ? shortageOf(report) : report.sickness();
      return "can't store: its " + why.describe();
    } else if (stopsToo(report)) {
      return "is being drained";
    }
    for (int partner : census.map.placements().get(partition).members()) {
      if (partner != stopping && census.failsToReach(peer, partner)) {
        return "can't reach " + census.name(partner);
      } else if (partner != stopping && census.doubtsClockOf(peer, partner)) {
        return "and " + census.name(partner) + " disagree on the time";
      }
    }
    if (!census.isWhole(peer, partition) || census.unaccounted(peer) > 0) {
      return "is catching up";
    } else if (!census.followsMap(report)) {
      return "and the map differ on who holds its partitions";
    }
    return report.warming() ? "is warming up" : "";
  }

  /** Stopping a node that refuses writes already costs no write, and is how it gets more room. */
  private boolean hasRoom(int node) {
    Report report = census.reports.get(node);
    return report != null && !lacksRoom(report);
  }

  private static boolean lacksRoom(Report report) {
    return report.sickness() != Trouble.NONE || shortageOf(report) != Trouble.NONE;
  }

  private static Trouble shortageOf(Report report) {
    return Objects.requireNonNullElse(report.shortages(), List.<Shortage>of()).stream()
        .map(each -> each.full() == Store.Put.INDEX_FULL ? Trouble.INDEX_FULL : Trouble.DISK_FULL)
        .findFirst()
        .orElse(Trouble.NONE);
  }
}
