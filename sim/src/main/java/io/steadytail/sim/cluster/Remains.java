package io.steadytail.sim.cluster;

import io.steadytail.core.Item;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.history.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What the nodes, members or not, held of one partition just before an operator accepted its loss,
 * and so what must be there afterwards (R11): the newest readable value of every key, unless a good
 * copy shows that it may be a deleted one. Then it must be gone. A node that is no member and that
 * the command can't reach is named as unheard, and need not be used. One that is stopped for the
 * command counts all the same: it must keep its copy until the operator discards it.
 */
final class Remains {
  private final SimCluster cluster;
  private final int partition;
  private final List<Entry> kept = new ArrayList<>();
  private final List<Entry> dropped = new ArrayList<>();

  /** Those of the kept that an older copy holds beside two good disks. R1 drops failed ones. */
  private final Set<Entry> onlyIfAcknowledged = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * @param standings what each member last said of itself
   * @param mayLoseWrites false if the disks that seem good are known to be so
   */
  Remains(
      SimCluster cluster, int partition, Map<Integer, Standing> standings, boolean mayLoseWrites) {
    this.cluster = cluster;
    this.partition = partition;
    List<SimNode> running = cluster.running().stream().filter(SimNode::hasStarted).toList();
    List<SimNode> holders =
        nodes(membersWhileWaiting(standings)).stream()
            .filter(node -> !isRemovedInAMap(node))
            .toList();
    // One that has shown nothing has never caught up, so it gives values and vouches for none.
    List<SimNode> heard =
        holders.stream().filter(node -> standings.containsKey(node.id())).toList();
    List<Standing> shown = heard.stream().map(node -> standings.get(node.id())).toList();
    int purged = shown.stream().mapToInt(each -> each.eras().purged()).max().orElse(0);
    long floor = shown.stream().mapToLong(each -> each.eras().forgotten()).max().orElse(0);
    List<SimNode> clean = new ArrayList<>();
    int good = 0;
    long vouched = -1;
    for (int i = 0; i < heard.size(); i++) {
      if (shown.get(i).eras().clean() >= purged) {
        clean.add(heard.get(i));
        if (!shown.get(i).bad() && !isKnownBad(heard.get(i))) {
          good++;
          // One that purged while it was catching up lacks the keys that it had yet to fetch.
          vouched = Math.max(vouched, Math.min(floor, shown.get(i).stability().completeUpTo()));
        }
      }
    }
    for (SimNode node : running) {
      for (Entry entry : Convergence.entries(node.storeOf(partition), partition)) {
        boolean mayBeDeleted =
            entry.version().counter() <= vouched
                && clean.stream().noneMatch(holder -> knowsKey(holder, entry));
        if (mayBeDeleted) {
          dropped.add(entry);
        } else if ((holders.contains(node) || cluster.operator().reaches(node))
            && !node.storeOf(partition).integrity().isValueLost(partition, entry.key())
            && copies(running, entry).stream().noneMatch(other -> mayEnd(other, entry))) {
          kept.add(entry);
          if (!mayLoseWrites && good >= 2 && hasOlderCopy(node, heard, shown)) {
            onlyIfAcknowledged.add(entry);
          }
          if (!holders.contains(node) && copies(holders, entry).isEmpty()) {
            cluster.coverage().count("accept-loss: values that no member had");
          }
        }
      }
    }
    running.forEach(node -> DiskAudit.openProposals(cluster, node).forEach(this::spareIfEndedBy));
    cluster.intents().openItems(partition, running).forEach(this::spareIfEndedBy);
    cluster.coverage().count("accept-loss: values that must stay", kept.size());
    cluster.coverage().count("accept-loss: deleted keys that must not return", dropped.size());
  }

  /** The operator gives up what this node has kept until now. */
  void discardCopyOf(SimNode node) {
    kept.removeIf(
        entry ->
            copies(List.of(node), entry).stream()
                .anyMatch(copy -> copy.version().isAtLeast(entry.version())));
  }

  /** Call it once the copies have converged. */
  void check() {
    for (Entry entry : kept) {
      if (!isLeftToTheHistory(entry)
          && copies(holders(), entry).stream()
              .noneMatch(c -> c.version().isAtLeast(entry.version()))) {
        throw violation("lost", entry);
      }
    }
    for (Entry entry : dropped) {
      if (copies(holders(), entry).stream().anyMatch(c -> c.version().equals(entry.version()))) {
        throw violation("brought back", entry);
      }
    }
  }

  /** That demands every acknowledged write of a key, unless its loss was excused. */
  private boolean isLeftToTheHistory(Entry entry) {
    return onlyIfAcknowledged.contains(entry)
        && !cluster.history().hasExcused(Values.decode(entry.key()));
  }

  /** Whether it is a former member, or a member whose disk is an old copy. */
  private static boolean hasOlderCopy(SimNode node, List<SimNode> members, List<Standing> shown) {
    return members.contains(node)
        ? shown.get(members.indexOf(node)).eras().isOldCopy()
        : shown.stream().noneMatch(each -> each.placement().holders().contains(node.id()));
  }

  /** Whether one copy of a key may rightly leave nothing of another. A newcomer's counts too. */
  private static boolean mayEnd(Entry other, Entry entry) {
    return other.version().isAtLeast(entry.version()) && (other.isTombstone() || other.hasExpiry());
  }

  /** An uncertain conditional write may yet delete the key, or make it expire. */
  private void spareIfEndedBy(Item proposal) {
    if (proposal.value() == null || proposal.expiresAtMillis() != Item.NEVER) {
      kept.removeIf(
          entry ->
              Arrays.equals(entry.key(), proposal.key())
                  && proposal.version().isAtLeast(entry.version()));
    }
  }

  private static Violation violation(String what, Entry entry) {
    String key = Values.decode(entry.key());
    return new Violation(key, "accept-loss " + what + " " + key + " " + entry.version());
  }

  private List<SimNode> holders() {
    return nodes(cluster.map().placements().get(partition).members());
  }

  /** The replicas that wait know who the members are, and the map may be wrong. */
  private List<Integer> membersWhileWaiting(Map<Integer, Standing> standings) {
    return cluster.members().stream()
        .filter(node -> node.behind().stream().anyMatch(this::waitsForOperator))
        .map(node -> standings.get(node.id()))
        .filter(Objects::nonNull)
        .map(Standing::placement)
        .max(Comparator.comparingInt(Placement::epoch))
        .orElse(cluster.map().placements().get(partition))
        .members();
  }

  /** Its copy then counts as an old one, however good it is. */
  private boolean isRemovedInAMap(SimNode node) {
    return cluster.running().stream()
        .map(SimNode::map)
        .anyMatch(map -> map != null && map.isRemoved(node.id()));
  }

  /** A replica whose peers are all removed has had nobody to show that to. */
  private boolean isKnownBad(SimNode node) {
    return node.behind().stream()
        .anyMatch(copy -> copy.partition() == partition && copy.knownBad());
  }

  private boolean waitsForOperator(ShardStatus.Behind copy) {
    return copy.partition() == partition && copy.stage() == ShardStatus.Stage.WAITING_FOR_OPERATOR;
  }

  private List<SimNode> nodes(List<Integer> members) {
    return cluster.members().stream().filter(node -> members.contains(node.id())).toList();
  }

  private boolean knowsKey(SimNode node, Entry entry) {
    return node.hasStarted()
        ? !copies(List.of(node), entry).isEmpty()
        : DiskAudit.readableItems(cluster, node).stream()
            .anyMatch(item -> Arrays.equals(item.key(), entry.key()));
  }

  private List<Entry> copies(List<SimNode> nodes, Entry entry) {
    List<Entry> copies = new ArrayList<>();
    for (SimNode node : nodes) {
      Entry copy = node.storeOf(partition).get(partition, entry.key());
      if (copy != null) {
        copies.add(copy);
      }
    }
    return copies;
  }
}
