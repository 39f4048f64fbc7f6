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
import java.util.function.ToIntFunction;

/**
 * The nodes that grant leases under a map, and which sets of them are a majority (R13).
 *
 * <p>Most of the nodes are a majority, and so is most of their weight. They weigh the same, unless
 * one of three or more zones has half of them. That zone then weighs just less than the rest, so
 * that no one zone is needed. Two majorities need not meet: safety needs only that none can be
 * given up within the margin. So weight counts only once most nodes have saved the zones.
 */
public final class Electorate {
  private final List<Member> nodes;
  private final int[] weights;
  private final long voters;
  private final long totalWeight;
  private final boolean hasNewZones;
  private final long digest;

  public Electorate(ClusterMap map) {
    nodes = map.present().stream().filter(node -> !node.isStandIn()).toList();
    weights = weigh(nodes);
    voters = nodes.stream().filter(Electorate::votes).count();
    totalWeight = Arrays.stream(weights).asLongStream().sum();
    hasNewZones = nodes.stream().anyMatch(Member::hasNewZone);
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

  /** Whether they are a majority whatever the zones are. */
  public boolean areMost(IntPredicate hasNode) {
    return 2 * nodes.stream().filter(node -> votes(node) && hasNode.test(node.id())).count()
        > voters;
  }

  /**
   * Whether these nodes may take a new disk in. A disk that is not listed can't say what its node
   * had saved, which may be that the others were given up. So it counts only if no node is missing.
   *
   * @param isListed whether a node that answers does so from its listed disk
   */
  public boolean mayAdmitDisks(IntPredicate answers, IntPredicate isListed) {
    boolean allAnswer = nodes.stream().allMatch(node -> !votes(node) || answers.test(node.id()));
    return allAnswer || isMajority(answers.and(isListed));
  }

  boolean isMajority(BitSet places) {
    int[] present =
        places.get(0, weights.length).stream().map(at -> weights[at]).filter(w -> w > 0).toArray();
    return 2L * present.length > voters
        || (!hasNewZones && 2 * Arrays.stream(present).asLongStream().sum() > totalWeight);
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
        || (listed.disk() != node.disk()
            && node.disk() != DiskNumber.AWAITED
            && !isAnnouncement(node.disk(), listed.disk()));
  }

  private static boolean isAnnouncement(long disk, long next) {
    return DiskNumber.isReplacement(disk) && disk == DiskNumber.announcing(next);
  }

  /**
   * A newcomer does once it has a number, which it gets only after a majority has saved its name.
   */
  static boolean votes(Member node) {
    return node.disk() != DiskNumber.AWAITED;
  }

  /** The most nodes that are never a majority. The heaviest reach one by weight first. */
  int largestMinority() {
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
    Map<String, Long> zones =
        nodes.stream().filter(Electorate::votes).collect(groupingBy(Member::zone, counting()));
    int largest = zones.values().stream().mapToInt(Long::intValue).max().orElse(0);
    int rest = zones.values().stream().mapToInt(Long::intValue).sum() - largest;
    boolean capped = zones.size() >= 3 && largest >= rest;
    ToIntFunction<Member> weight =
        node -> zones.getOrDefault(node.zone(), 0L) == largest ? 2 * rest - 1 : 2 * largest;
    return nodes.stream()
        .mapToInt(node -> !votes(node) ? 0 : capped ? weight.applyAsInt(node) : 1)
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
