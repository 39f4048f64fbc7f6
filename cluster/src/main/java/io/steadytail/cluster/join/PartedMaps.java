package io.steadytail.cluster.join;

import static java.util.Objects.requireNonNull;

import io.steadytail.protocol.map.ClusterMap;
import java.util.List;
import java.util.Set;

/**
 * Whether a node leaves its map for one from which it has parted (R11). Maps part when the cluster
 * goes on from older folders, and meet when a disk that was given up comes back.
 *
 * <p>Their versions say nothing, and a removal is final. So no one fact decides: a lease shows only
 * that most of a map's nodes run, and a clock may be wrong. If the facts disagree, each node keeps
 * its map and ignores the other's, and {@code status} asks an operator.
 *
 * @param firstLeaseMillis when this process first had a lease, by its wall clock
 */
public record PartedMaps(Side own, Side other, long firstLeaseMillis) {
  /** For a process that has had no lease. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A node's map, and whether it has a lease under that. */
  public record Side(ClusterMap map, boolean serves) {}

  /** For a node that is only starting. */
  static PartedMaps atStart(ClusterMap own, Side other) {
    return new PartedMaps(new Side(own, false), other, NEVER);
  }

  public boolean givesWay() {
    return own.map.clusterId().equals(other.map.clusterId())
        && own.map.hasPartedFrom(other.map)
        && (wasGivenUp() || hasNothingToLose());
  }

  /** A process that served before the other side went on is on no disk that has come back. */
  private boolean wasGivenUp() {
    return other.serves
        && isOtherLater()
        && firstLeaseMillis > other.map.history().last().wallMillis();
  }

  /**
   * The replicas decide between histories, once they meet. An earlier map with other holders could
   * keep them apart, and have old copies serve.
   */
  private boolean hasNothingToLose() {
    return !own.serves
        && other.map.keepsAllOf(own.map)
        && (isOtherLater()
            ? other.serves || firstLeaseMillis == NEVER
            : other.serves && haveOneLayout());
  }

  private boolean haveOneLayout() {
    return own.map.keepsAllOf(other.map)
        && own.map.present().stream()
            .allMatch(node -> node.isPlacedLike(requireNonNull(other.map.member(node.id()))))
        && holders(own.map).equals(holders(other.map));
  }

  private static List<Set<Integer>> holders(ClusterMap map) {
    return map.placements().stream().map(each -> Set.copyOf(each.holders())).toList();
  }

  private boolean isOtherLater() {
    return other.map.history().seemsLaterThan(own.map.history());
  }

  /** For a node that gives way to a map which has no place for it. */
  public static String leftBehindMessage(String name) {
    return name
        + "'s disk was given up, and the cluster has gone on from other folders. Its data is kept."
        + " To use this machine again, give it an empty folder";
  }
}
