package io.steadytail.sim.cluster;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.map.Slots;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.History.Sight;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Chooses the keys whose history an accepted loss excuses: those whose newest readable copy, on any
 * disk that the command must use, is not what a read could have returned. Every other key keeps all
 * its promises through the loss.
 *
 * <p>It goes by the folders as they were before the first command, and by what clients were told.
 * Unlike {@link Remains}, it takes no node's word for which disks are good.
 */
final class Excuses {
  /** What is only proposed may yet be committed, or be dropped with its record (C7). */
  private record Copy(SimNode node, Item item, boolean onlyProposed) {}

  private record Place(SimNode node, int partition) {}

  private final SimCluster cluster;
  private final History history;
  private final long takenNanos;
  private final Map<String, List<Copy>> copies = new HashMap<>();

  /** The command may use these or not. */
  private final Set<Place> optional = new HashSet<>();

  private final Set<String> judged = new HashSet<>();
  private final Set<String> granted = new TreeSet<>();

  Excuses(SimCluster cluster) {
    this.cluster = cluster;
    history = cluster.history();
    takenNanos = cluster.world().nowNanos();
    Set<SimNode> nodes = new LinkedHashSet<>(cluster.members());
    nodes.addAll(cluster.running());
    for (SimNode node : nodes) {
      DiskAudit.readableItems(cluster, node).forEach(item -> add(new Copy(node, item, false)));
      DiskAudit.openProposals(cluster, node).forEach(item -> add(new Copy(node, item, true)));
    }
  }

  /** The node misses the command, or the operator gives up what it has kept until now. */
  void doWithoutCopyOf(SimNode node, int partition) {
    if (optional.add(new Place(node, partition))) {
      judged.removeIf(key -> partitionOf(key) == partition);
    }
  }

  /** Call it before each check of the history, with the partitions whose loss was accepted. */
  void grantIn(IntPredicate isLost) {
    for (String key : List.copyOf(history.keys())) {
      if (isLost.test(partitionOf(key)) && judged.add(key)) {
        if (survives(key)) {
          cluster.coverage().count("accept-loss: keys that must keep every promise");
        } else {
          cluster.coverage().count("accept-loss: keys excused");
          granted.add(key);
        }
      }
    }
    granted.forEach(history::excuseLoss);
  }

  Set<String> granted() {
    return granted;
  }

  private void add(Copy copy) {
    String key = Values.decode(copy.item().key());
    copies.computeIfAbsent(key, _ -> new ArrayList<>()).add(copy);
    if (!cluster.operator().reaches(copy.node())) {
      optional.add(new Place(copy.node(), partitionOf(key)));
    }
  }

  private boolean survives(String key) {
    return outcomesOf(key).stream().allMatch(one -> history.couldHaveRead(takenNanos, List.of(one)))
        && (!history.isInATransaction(key) || couldBeReadTogether(keptBeside(key), List.of()));
  }

  /** Includes the key itself. */
  private List<String> keptBeside(String key) {
    int slot = Slots.of(Values.encode(key));
    return judged.stream()
        .filter(other -> !granted.contains(other) && Slots.of(Values.encode(other)) == slot)
        .filter(history::isInATransaction)
        .sorted()
        .toList();
  }

  /**
   * An uncertain transaction may explain what is left of one key, while another shows that it never
   * ran. One of them has then lost a write. Any outcomes that fit together spare them all.
   */
  private boolean couldBeReadTogether(List<String> keys, List<Sight> chosen) {
    if (chosen.size() == keys.size()) {
      return keys.size() < 2 || history.couldHaveRead(takenNanos, chosen);
    }
    return outcomesOf(keys.get(chosen.size())).stream()
        .map(next -> Stream.concat(chosen.stream(), Stream.of(next)).toList())
        .anyMatch(more -> couldBeReadTogether(keys, more));
  }

  /** Each state that the command may leave the key in. */
  private List<Sight> outcomesOf(String key) {
    List<Copy> left = copies.getOrDefault(key, List.of());
    Version least =
        left.stream()
            .filter(copy -> !copy.onlyProposed())
            .filter(copy -> !optional.contains(new Place(copy.node(), partitionOf(key))))
            .map(copy -> copy.item().version())
            .reduce(Version.ABSENT, Version::orNewer);
    Map<Version, Content> outcomes = new HashMap<>(Map.of(Version.ABSENT, Content.ABSENT));
    // A pin proposes the version that is held, and leaves out its value.
    left.stream()
        .filter(copy -> !copy.onlyProposed() || !least.isAtLeast(copy.item().version()))
        .forEach(copy -> outcomes.put(copy.item().version(), Content.of(copy.item())));
    outcomes.keySet().removeIf(version -> !version.isAtLeast(least));
    return outcomes.values().stream()
        .map(held -> new Sight(key, held.exists() ? Values.name(held.valueBytes()) : null, held))
        .toList();
  }

  private int partitionOf(String key) {
    return cluster.map().partitionOf(Values.encode(key));
  }
}
