package io.steadytail.cluster.lease;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntPredicate;

/**
 * The nodes that grant leases under a map, and which sets of them are a majority (R13).
 *
 * <p>Nodes weigh the same, unless one of three or more zones has half of them. That zone then
 * weighs just less than the rest, so that no one zone is needed.
 */
public final class Electorate {
  private final List<Member> nodes;
  private final int[] weights;
  private final long totalWeight;
  private final long digest;

  public Electorate(ClusterMap map) {
    nodes = map.present().stream().filter(node -> !node.isStandIn()).toList();
    weights = weigh(nodes);
    totalWeight = Arrays.stream(weights).asLongStream().sum();
    digest = digestOf(map.clusterId() + " " + Generation.lineageOf(map.version()), nodes);
  }

  /** By id. A set of them is a set of places in this list. */
  public List<Member> nodes() {
    return nodes;
  }

  /** Nodes grant each other leases only if theirs are equal. */
  public long digest() {
    return digest;
  }

  public boolean isMajority(IntPredicate hasNode) {
    BitSet places = new BitSet();
    for (int place = 0; place < nodes.size(); place++) {
      places.set(place, hasNode.test(nodes.get(place).id()));
    }
    return isMajority(places);
  }

  boolean isMajority(BitSet places) {
    return 2 * places.get(0, weights.length).stream().mapToLong(place -> weights[place]).sum()
        > totalWeight;
  }

  /** Negative if it is not among them. */
  int placeOf(int node) {
    return nodes.stream().map(Member::id).toList().indexOf(node);
  }

  /**
   * The {@link MapHeader#margin} of a map that follows another. The nodes that it gives up are
   * taken to have missed that, and use up the margin of every electorate that is still open.
   *
   * @param margin that of the earlier map
   */
  public static int marginAfter(int margin, ClusterMap before, ClusterMap after) {
    Electorate old = new Electorate(before);
    if (old.votesLike(new Electorate(after))) {
      return margin;
    }
    int givenUp = (int) old.nodes.stream().filter(node -> isGivenUp(node, after)).count();
    return Math.min(margin, old.largestMinority()) - givenUp;
  }

  /** Whether the same sets of disks are majorities of both, wherever they are. */
  private boolean votesLike(Electorate other) {
    return Arrays.equals(weights, other.weights) && disks().equals(other.disks());
  }

  private List<List<?>> disks() {
    return nodes.stream().<List<?>>map(node -> List.of(node.id(), node.disk())).toList();
  }

  private static boolean isGivenUp(Member node, ClusterMap map) {
    Member listed = map.member(node.id());
    return listed == null
        || map.isRemoved(node.id())
        || (listed.disk() != node.disk() && node.disk() != DiskNumber.AWAITED);
  }

  /** The most nodes that are never a majority. */
  private int largestMinority() {
    int[] sorted = Arrays.stream(weights).sorted().toArray();
    long weight = 0;
    for (int count = 0; count < sorted.length; count++) {
      weight += sorted[sorted.length - 1 - count];
      if (2 * weight > totalWeight) {
        return count;
      }
    }
    return 0;
  }

  private static int[] weigh(List<Member> nodes) {
    Map<String, Long> zones = nodes.stream().collect(groupingBy(Member::zone, counting()));
    int largest = zones.values().stream().mapToInt(Long::intValue).max().orElse(0);
    int rest = nodes.size() - largest;
    boolean capped = zones.size() >= 3 && largest >= rest;
    return nodes.stream()
        .mapToInt(
            node ->
                !capped
                    ? 1
                    : zones.getOrDefault(node.zone(), 0L) == largest ? 2 * rest - 1 : 2 * largest)
        .toArray();
  }

  static long digestOf(String heading, List<Member> nodes) {
    String text =
        nodes.stream()
            .map(
                node ->
                    List.of(node.id(), node.name(), node.disk(), node.zone(), node.address())
                        .toString())
            .collect(joining("", heading, ""));
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits();
  }
}
