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
import java.util.stream.Collectors;

/** Whether a node, or a whole zone, can stop now without costing a quorum or a lease. */
final class StopCheck {
  private StopCheck() {}

  /** The reasons against it, which are none if it is safe. */
  static List<String> objections(Census census, Member node) {
    return objections(census, Set.of(node.id()));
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
    return objections(census, stopping);
  }

  private static List<String> objections(Census census, Set<Integer> stopping) {
    List<String> objections = objectionsOfPartitions(census, stopping);
    return objections.isEmpty() && !leasesLast(census, stopping)
        ? List.of("the nodes that stay up would be too few to renew their leases")
        : objections;
  }

  /** A node that is being drained has been cleared to stop too, or soon will be. */
  private static boolean leasesLast(Census census, Set<Integer> stopping) {
    return new Electorate(census.map)
        .isMajority(
            node ->
                !stopping.contains(node)
                    && census.isServing(node)
                    && !Objects.requireNonNull(census.reports.get(node)).draining());
  }

  private static List<String> objectionsOfPartitions(Census census, Set<Integer> stopping) {
    SortedMap<String, Integer> partitionsByReason = new TreeMap<>();
    for (int partition = 0; partition < census.map.placements().size(); partition++) {
      for (String reason : reasons(census, stopping, partition)) {
        partitionsByReason.merge(reason, 1, Integer::sum);
      }
    }
    return partitionsByReason.entrySet().stream()
        .map(reason -> reason.getKey() + " (" + reason.getValue() + " partitions)")
        .toList();
  }

  private static List<String> reasons(Census census, Set<Integer> stopping, int partition) {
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
        String fault = peer == node ? "" : fault(census, node, peer, partition);
        if (!fault.isEmpty()) {
          reasons.add(census.name(peer) + " " + fault);
        }
      }
    }
    return reasons;
  }

  private static String fault(Census census, int stopping, int peer, int partition) {
    Report report = census.reports.get(peer);
    if (census.map.isRemoved(peer)) {
      return "is gone, and its copies are not restored yet";
    } else if (report == null) {
      return "doesn't answer";
    } else if (report.outOfService() || (lacksRoom(report) && hasRoom(census, stopping))) {
      Trouble why = report.sickness() == Trouble.NONE ? shortageOf(report) : report.sickness();
      return "can't store: its " + why.describe();
    } else if (report.draining()) {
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
  private static boolean hasRoom(Census census, int node) {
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
