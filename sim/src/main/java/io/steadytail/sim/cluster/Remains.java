package io.steadytail.sim.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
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

  private int recordsToRead;

  /**
   * @param standings what each member last said of itself
   */
  Remains(SimCluster cluster, int partition, Map<Integer, Standing> standings) {
    this.cluster = cluster;
    this.partition = partition;
    List<SimNode> running = cluster.running().stream().filter(SimNode::hasStarted).toList();
    List<SimNode> holders =
        nodes(membersWhileWaiting(standings)).stream()
            .filter(node -> !isRemovedInAMap(node))
            .toList();
    List<Standing> shown = holders.stream().map(node -> standings.get(node.id())).toList();
    if (shown.stream().anyMatch(Objects::isNull)) {
      return;
    }
    int purged = shown.stream().mapToInt(each -> each.eras().purged()).max().orElse(0);
    long floor = shown.stream().mapToLong(each -> each.eras().forgotten()).max().orElse(0);
    List<SimNode> clean = new ArrayList<>();
    int good = 0;
    long vouched = -1;
    for (int i = 0; i < holders.size(); i++) {
      if (shown.get(i).eras().clean() >= purged) {
        clean.add(holders.get(i));
        if (!shown.get(i).bad() && !isKnownBad(holders.get(i))) {
          good++;
          // One that purged while it was catching up lacks the keys that it had yet to fetch.
          vouched = Math.max(vouched, Math.min(floor, shown.get(i).stability().completeUpTo()));
        }
      }
    }
    for (SimNode node : running) {
      for (Entry entry : Convergence.entries(node.storeOf(partition), partition)) {
        boolean mayBeDeleted =
            entry.version().counter() <= vouched && copies(clean, entry).isEmpty();
        if (mayBeDeleted) {
          dropped.add(entry);
        } else if ((holders.contains(node) || cluster.operator().reaches(node))
            && !node.storeOf(partition).integrity().isValueLost(partition, entry.key())
            && copies(running, entry).stream().noneMatch(other -> mayEnd(other, entry))) {
          kept.add(entry);
          if (good >= 2 && hasOlderCopy(node, holders, shown)) {
            onlyIfAcknowledged.add(entry);
          }
          running.forEach(holder -> spareIfProposedToEnd(holder, entry));
          if (!holders.contains(node) && copies(holders, entry).isEmpty()) {
            cluster.coverage().count("accept-loss: values that no member had");
          }
        }
      }
    }
    cluster.coverage().count("accept-loss: values that must stay", kept.size());
    cluster.coverage().count("accept-loss: deleted keys that must not return", dropped.size());
  }

  /** Until then, no node may be stopped. */
  boolean hasReadTheRecords() {
    return recordsToRead == 0;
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
  private void spareIfProposedToEnd(SimNode node, Entry entry) {
    Store store = node.storeOf(partition);
    if (HeldRecords.isOpen(store.get(Records.of(partition), entry.key()))) {
      recordsToRead++;
      store.readValue(
          Records.of(partition),
          entry.key(),
          Work.SCRUB,
          cluster.world().nowNanos() + Duration.ofMinutes(1).toNanos(),
          record -> {
            recordsToRead--;
            if (record != null && mayEnd(proposedBy(entry.key(), record), entry)) {
              kept.remove(entry);
            }
          });
    }
  }

  /** By the layout in {@code docs/internals/conditional-writes.md}. */
  private static Entry proposedBy(byte[] key, byte[] record) {
    ByteBuf in = Unpooled.wrappedBuffer(record).skipBytes(1);
    Version proposed = Wire.readVersion(in);
    Wire.readVersion(in);
    return new Entry(key, proposed, in.readLong(), ValueType.lengthOf(in.readInt()));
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
