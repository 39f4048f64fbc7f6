package io.steadytail.cluster.admin;

import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.engine.Store;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.Shortage;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Whether a node can stop now without costing any partition its quorum. */
final class StopCheck {
  private StopCheck() {}

  /** The reasons against it, which are none if it is safe. */
  static List<String> objections(Census census, Member node) {
    SortedMap<String, Integer> partitionsByReason = new TreeMap<>();
    for (int partition = 0; partition < census.map.placements().size(); partition++) {
      Placement placement = census.map.placements().get(partition);
      if (!placement.holders().contains(node.id())) {
        continue;
      }
      if (placement.phase() == Placement.Phase.SWAPPED) {
        partitionsByReason.merge("a move is handing over", 1, Integer::sum);
      } else if (placement.members().contains(node.id())) {
        for (int peer : placement.members()) {
          String fault = peer == node.id() ? "" : fault(census, node.id(), peer, partition);
          if (!fault.isEmpty()) {
            partitionsByReason.merge(census.name(peer) + " " + fault, 1, Integer::sum);
          }
        }
      }
    }
    return partitionsByReason.entrySet().stream()
        .map(reason -> reason.getKey() + " (" + reason.getValue() + " partitions)")
        .toList();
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
    return report.warming() ? "is filling its cache" : "";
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
